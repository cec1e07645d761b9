package dev.currant.simulation.scenario;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.core.api.PurgePolicy;
import java.util.Comparator;
import java.util.List;

/**
 * Shortens the retention until purges follow each other without a pause, so that the other faults
 * hit each of their steps, and adds the faults that bring old entries back.
 */
final class PurgeGenerator {
  private final RandomChoices choices;
  private final Scenario scenario;

  PurgeGenerator(RandomChoices choices, Scenario scenario) {
    this.choices = choices;
    this.scenario = scenario;
  }

  void addPurges() {
    scenario.purgePolicy = new PurgePolicy(true, choices.drawLogUniform(MILLISECOND, SECOND));
    scenario.deleteProbability = choices.drawOneOf(0.05, 0.4, 0.4, 0.7);
    scenario.backfillEndNanos = choices.drawBoolean(0.5) ? 0 : choices.drawLong(0, 2 * SECOND);
    if (scenario.replicaCount > 1 && choices.drawBoolean(0.25)) {
      addOrphanedEntries();
    }
    if (scenario.getNodeCount() > scenario.replicaCount && choices.drawBoolean(0.5)) {
      addReadReplicaOutage();
    }
    scenario.faults.sort(Comparator.comparingLong(Fault::startNanos));
  }

  /**
   * A voter stamps entries that reach no other voter, and loses its disk. A copy of that disk, or a
   * read replica that was cut off meanwhile, later brings them back.
   */
  private void addOrphanedEntries() {
    int voterIndex = choices.drawInt(0, scenario.replicaCount - 1);
    long cutNanos = choices.drawLong(SECOND / 2, 3 * SECOND / 2);
    long wipeNanos = cutNanos + choices.drawLong(50 * MILLISECOND, 300 * MILLISECOND);
    long awayNanos = choices.drawLogUniform(100 * MILLISECOND, 2 * SECOND);
    for (int index = 0; index < scenario.replicaCount; index++) {
      if (index != voterIndex) {
        addFault(FaultKind.ONE_WAY_CUT, cutNanos, wipeNanos - cutNanos, voterIndex, index);
      }
      for (int readerIndex = scenario.replicaCount;
          readerIndex < scenario.getNodeCount();
          readerIndex++) {
        addFault(
            FaultKind.ONE_WAY_CUT, cutNanos, wipeNanos - cutNanos + awayNanos, readerIndex, index);
      }
    }
    addFault(FaultKind.EMPTY_DISK, wipeNanos, MILLISECOND, voterIndex, voterIndex);
    if (choices.drawBoolean(0.7)) {
      scenario.faults.add(
          new Fault(
              FaultKind.OLD_DISK,
              wipeNanos + awayNanos,
              MILLISECOND,
              voterIndex,
              voterIndex,
              awayNanos + MILLISECOND));
    }
  }

  private void addReadReplicaOutage() {
    int nodeIndex = choices.drawInt(scenario.replicaCount, scenario.getNodeCount() - 1);
    long startNanos = choices.drawLong(SECOND / 2, 2 * SECOND);
    long durationNanos = choices.drawLogUniform(20 * MILLISECOND, 2 * SECOND);
    if (choices.drawBoolean(0.5)) {
      addFault(
          choices.drawElement(List.of(FaultKind.CRASH, FaultKind.FREEZE)),
          startNanos,
          durationNanos,
          nodeIndex,
          nodeIndex);
      return;
    }
    for (int index = 0; index < scenario.replicaCount; index++) {
      addFault(FaultKind.LINK_CUT, startNanos, durationNanos, nodeIndex, index);
    }
  }

  private void addFault(
      FaultKind kind, long startNanos, long durationNanos, int nodeIndex, int peerIndex) {
    scenario.faults.add(new Fault(kind, startNanos, durationNanos, nodeIndex, peerIndex, 0));
  }
}
