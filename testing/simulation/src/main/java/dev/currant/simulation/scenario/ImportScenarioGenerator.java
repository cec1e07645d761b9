package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.core.api.PurgePolicy;
import dev.currant.simulation.scenario.ImportScenario.InputKind;
import dev.currant.simulation.scenario.ImportScenario.Interruption;
import dev.currant.simulation.storage.JobKeyIndexes;
import dev.currant.transfer.WriteMode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Draws a seed's run with servers and the real importer. */
public final class ImportScenarioGenerator {
  private ImportScenarioGenerator() {}

  public static ImportScenario generateScenario(long seed) {
    SplittableRandom random = new SplittableRandom(~seed).split();
    RandomChoices choices = new RandomChoices(random);
    ServerScenario servers = ServerScenarioGenerator.generateScenario(random.nextLong());
    WriteMode mode =
        choices.drawBoolean(0.7)
            ? WriteMode.REPLACE
            : choices.drawElement(List.of(WriteMode.BACKFILL, WriteMode.DELETE));
    int dataKeyCount = choices.drawInt(8, 60);
    servers.replicas.keyCount =
        JobKeyIndexes.INDEX_COUNT + dataKeyCount + ImportScenario.OTHER_KEY_COUNT;
    servers.replicas.heartbeatNanos = 20 * MILLISECOND;
    // A tombstone does not show who wrote it.
    servers.replicas.deleteProbability = mode == WriteMode.DELETE ? 0 : 0.3;
    if (mode == WriteMode.BACKFILL) {
      // A shard that has purged refuses every backfill.
      servers.replicas.purgePolicy = PurgePolicy.DEFAULT;
    }
    if (choices.drawBoolean(0.3)) {
      addClockLeadOfFirstShard(servers.replicas, choices.drawLogUniform(SECOND, 100 * SECOND));
    }
    InputKind inputKind =
        mode == WriteMode.DELETE && choices.drawBoolean(0.5)
            ? InputKind.CHANGE_EXPORT
            : choices.drawElement(
                List.of(InputKind.CSV_EXPORT, InputKind.JSON_LINES_EXPORT, InputKind.SPREADSHEET));
    int rowCount =
        mode == WriteMode.DELETE || choices.drawBoolean(0.6)
            ? dataKeyCount
            : choices.drawInt(dataKeyCount, 2 * dataKeyCount);
    return new ImportScenario(
        servers,
        mode,
        inputKind,
        rowCount,
        (int) choices.drawLogUniform(2, 100),
        choices.drawBoolean(0.2) ? 0 : choices.drawLogUniform(rowCount / 2, 2L * rowCount),
        drawInterruptions(choices, servers, inputKind));
  }

  /** The shard's versions keep the lead after its wall clocks have stepped back. */
  private static void addClockLeadOfFirstShard(Scenario replicas, long leadNanos) {
    replicas.timingModel = TimingModel.SYMMETRIC_LINKS;
    for (int nodeIndex = 0; nodeIndex < replicas.getNodeCount(); nodeIndex++) {
      replicas.faults.add(
          new Fault(FaultKind.WALL_CLOCK_STEP, 0, SECOND / 2, nodeIndex, nodeIndex, leadNanos));
    }
  }

  private static List<Interruption> drawInterruptions(
      RandomChoices choices, ServerScenario servers, InputKind inputKind) {
    List<Interruption> interruptions = new ArrayList<>();
    if (inputKind != InputKind.SPREADSHEET && choices.drawBoolean(0.3)) {
      interruptions.add(Interruption.TRUNCATED_PIPE);
    }
    // Each kill adds the 20 s for which the next run waits.
    for (int count = (int) choices.drawOneOf(0, 0, 1, 1, 1, 1, 1, 2); count > 0; count--) {
      interruptions.add(
          count == 1 && servers.replicas.moves.isEmpty() && choices.drawBoolean(0.3)
              ? Interruption.KILL_AND_ERASE_SHARD
              : Interruption.KILL);
    }
    return interruptions;
  }
}
