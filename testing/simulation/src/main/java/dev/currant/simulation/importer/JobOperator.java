package dev.currant.simulation.importer;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.client.CurrantClient;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ImportScenario;
import dev.currant.simulation.scenario.ImportScenario.Interruption;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.transfer.ImportJob;
import dev.currant.transfer.Importer;
import dev.currant.transfer.JobInput;
import dev.currant.transfer.PeekingRowReader;
import dev.currant.transfer.PurgedKeyPolicy;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a job until it is complete, injects its interruptions, and follows its errors' advice. */
final class JobOperator {
  private static final long MAX_RESTART_DELAY_NANOS = SECOND / 2;

  private final ServerCluster cluster;
  private final SimulationContext context;
  private final ImportScenario scenario;
  private final InputFile input;
  private final ImportCheck check;
  private final ArrayDeque<Interruption> interruptions;

  /** Null between runs, and once a run has saved its last row. */
  private @Nullable BlockingProcess killableProcess;

  private int commitsUntilKill;
  private PurgedKeyPolicy purgedKeyPolicy = PurgedKeyPolicy.FAIL;
  private boolean hasErasedShard;
  private boolean restarts;
  private boolean started;
  private boolean finished;

  JobOperator(ServerCluster cluster, ImportScenario scenario, InputFile input, ImportCheck check) {
    this.cluster = cluster;
    this.context = cluster.getContext();
    this.scenario = scenario;
    this.input = input;
    this.check = check;
    this.interruptions = new ArrayDeque<>(scenario.interruptions());
  }

  void scheduleRun() {
    context.events().scheduleAfter(context.drawUpTo(MAX_RESTART_DELAY_NANOS), this::startRun);
  }

  boolean hasStarted() {
    return started;
  }

  boolean isFinished() {
    return finished;
  }

  /** Call it for each committed row of the input. A kill follows one of them. */
  void observeCommit() {
    BlockingProcess process = killableProcess;
    if (process != null && --commitsUntilKill == 0) {
      context
          .events()
          .scheduleAfter(
              Durations.drawLogUniform(context.random(), MILLISECOND, 200 * MILLISECOND),
              () -> killRun(process));
    }
  }

  private void startRun() {
    started = true;
    BlockingProcess process = new BlockingProcess(cluster);
    boolean isTruncated = interruptions.remove(Interruption.TRUNCATED_PIPE);
    int sizeBytes = isTruncated ? input.drawTruncatedSize() : input.getSizeBytes();
    killableProcess = isTruncated || interruptions.isEmpty() ? null : process;
    commitsUntilKill = 1 + context.random().nextInt(input.expectedRows.size());
    context.trace().logLine("import starts with " + sizeBytes + " bytes");
    process.startMain(
        client -> {
          try {
            runImporter(client, process, sizeBytes);
          } catch (IllegalStateException exception) {
            followAdvice(exception);
          } catch (IOException | InterruptedException exception) {
            // No fault lasts as long as the importer's retries.
            throw new Violation("UNEXPECTED_ERROR", "the import failed: " + exception);
          }
          killableProcess = null;
          if (!finished) {
            scheduleRun();
          }
        });
  }

  private void runImporter(CurrantClient client, BlockingProcess process, int sizeBytes)
      throws IOException, InterruptedException {
    PeekingRowReader reader = new PeekingRowReader(input.openReader(sizeBytes));
    ImportJob job = ImportJob.openJob(client, process, "default", describeInput(reader), restarts);
    context.trace().logLine(job.isResumed() ? "import resumes its job" : "import has a new job");
    Importer.Options options =
        new Importer.Options(
            scenario.mode(),
            purgedKeyPolicy,
            scenario.maxRowsPerSecond(),
            /* trustsRemovedShards= */ true,
            line -> {
              throw new Violation("UNEXPECTED_ERROR", "the import cannot settle the key " + line);
            });
    Importer.Summary summary =
        new Importer(client, process, job, options, scenario.batchRowCount()).importRows(reader);
    context.trace().logLine("import ends with " + summary);
    killableProcess = null;
    if (sizeBytes == input.getSizeBytes()) {
      job.deleteRecord();
      finished = true;
    }
  }

  private JobInput describeInput(PeekingRowReader reader) {
    JobInput pipe = JobInput.describePipe(reader.getFirstKey(), scenario.mode().name());
    return scenario.interruptions().contains(Interruption.TRUNCATED_PIPE)
        ? pipe
        : new JobInput(
            new JobInput.InputFile("host", "/input", /* digest= */ pipe.firstKeyDigest()),
            pipe.firstKeyDigest(),
            pipe.interpretation());
  }

  private void followAdvice(IllegalStateException exception) {
    String message = String.valueOf(exception.getMessage());
    context.trace().logLine("import stops: " + message);
    if (message.contains("--purged-keys") && scenario.servers().replicas.purgesTombstones()) {
      purgedKeyPolicy = PurgedKeyPolicy.SKIP;
      check.allowSkippedKeys();
    } else if (message.contains("--restart") && hasErasedShard && !restarts) {
      restarts = true;
    } else {
      throw exception;
    }
  }

  private void killRun(BlockingProcess process) {
    if (!process.equals(killableProcess)) {
      return;
    }
    killableProcess = null;
    process.killProcess();
    context.trace().logLine("import is killed");
    if (interruptions.remove() == Interruption.KILL) {
      scheduleRun();
    } else {
      context.events().scheduleAt(scenario.servers().trafficEndNanos, this::eraseShard);
    }
  }

  private void eraseShard() {
    Shard shard = context.drawElement(cluster.getReplicas().getShards());
    shard.eraseDisks();
    hasErasedShard = true;
    IntStream.range(0, shard.getScenario().keyCount)
        .filter(keyIndex -> shard.equals(cluster.getReplicas().getOwner(keyIndex)))
        .forEach(check::recordErasure);
    scheduleRun();
  }
}
