package dev.currant.cli;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.protocol.ErrorReason;
import dev.currant.transfer.BackfillCheck;
import dev.currant.transfer.ImportJob;
import dev.currant.transfer.Importer;
import dev.currant.transfer.JobInput;
import dev.currant.transfer.LegacyCheckpoints;
import dev.currant.transfer.ProgressDisplay;
import dev.currant.transfer.PurgedKeyPolicy;
import dev.currant.transfer.TransferRuntime;
import dev.currant.transfer.WriteMode;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code import}, {@code delete} and {@code restore} share. */
final class LoadOptions {
  /** The command has finished, but has listed keys whose rows may never have been applied. */
  static final int UNDECIDED_ROWS_EXIT_CODE = 3;

  @Option(
      names = "--rate",
      paramLabel = "ROWS",
      description =
          "At most this many rows per second, to protect the latency of live traffic. Default: no limit.")
  private long maxRowsPerSecond;

  @Option(
      names = "--restart",
      description = "Starts at the first row, even after an interrupted run.")
  private boolean restart;

  @Option(
      names = "--checkpoint-dir",
      paramLabel = "D",
      description =
          "Where the temporary list of keys, and a marker of the unfinished job, are kept. Default: currant in XDG_STATE_HOME, else in ~/.local/state.")
  private @Nullable Path checkpointDirectory;

  @Option(
      names = "--purged-keys",
      paramLabel = "ACTION",
      description =
          "For a row that may have been sent, if a purge hides whether its key was deleted since: fail (the default), write or skip.")
  private PurgedKeyPolicy purgedKeyPolicy = PurgedKeyPolicy.FAIL;

  @Option(
      names = "--trust-removed-shards",
      description =
          "Below feature level 3, continues although a reshard has removed shards during the job. Pass it only if none of them was erased or recovered by force in that time.")
  private boolean trustsRemovedShards;

  ImportJob openJob(CurrantClient client, String userName, JobInput input)
      throws IOException, InterruptedException {
    List<Path> directories =
        List.of(
            findDirectory(), findDefaultDirectory(), Path.of(System.getProperty("java.io.tmpdir")));
    LegacyCheckpoints legacyCheckpoints =
        LegacyCheckpoints.findFiles(directories, client.getClusterId(), input);
    if (restart) {
      legacyCheckpoints.deleteFiles();
    } else {
      legacyCheckpoints.requireNoFiles();
    }
    return ImportJob.openJob(client, TransferRuntime.SYSTEM, userName, input, restart);
  }

  /** Throws if a backfilled row could undo a write or a delete. */
  void checkClusterForBackfill(CurrantClient client, int featureLevel)
      throws IOException, InterruptedException {
    BackfillCheck.requireWholeHistory(client, purgedKeyPolicy);
    // This level has atomic updates, but stores nothing for skipped ones.
    if (featureLevel == FeatureLevel.RELEASE_0_3 && purgedKeyPolicy != PurgedKeyPolicy.WRITE) {
      throw new IllegalStateException(
          "at feature level 2, a backfill revives the keys that GETDEL, DELIFEQ, HDEL or EXPIRE found missing; no row was sent. Run 'currant cluster finalize-upgrade' and then take a new dump, or pass --purged-keys=write if the application sends no such update");
    }
  }

  private void printJobState(ImportJob job, ProgressDisplay display) {
    if (job.isResumed()) {
      display.printMessage("resuming the interrupted run; --restart would start at the first row");
    } else if (job.replacesOtherInput() && !restart) {
      display.printMessage(
          "the file or the options changed since the interrupted run; starting at the first row");
    }
    if (job.mayHaveAttemptsInFlight()) {
      display.printMessage(
          "no row is written for %d s, until the interrupted run's requests have expired"
              .formatted(BulkWriter.WRITE_DEADLINE.toSeconds()));
    }
  }

  Importer.Options createOptions(WriteMode mode, ProgressDisplay display) {
    if (maxRowsPerSecond < 0) {
      throw new IllegalArgumentException(
          "--rate is " + maxRowsPerSecond + "; it must not be negative");
    }
    return new Importer.Options(
        mode, purgedKeyPolicy, maxRowsPerSecond, trustsRemovedShards, createKeyPrinter(display));
  }

  Importer.Summary loadRows(
      CurrantClient client,
      WriteMode mode,
      ImportJob job,
      RowReader reader,
      ProgressDisplay display)
      throws IOException, InterruptedException {
    Importer.Options options = createOptions(mode, display);
    printJobState(job, display);
    try {
      return new Importer(client, TransferRuntime.SYSTEM, job, options).importRows(reader);
    } catch (IOException exception) {
      if (exception.getCause() instanceof CurrantException refusal
          && refusal.getReason() == ErrorReason.BACKFILL_AFTER_PURGE) {
        throw exception;
      }
      throw addResumeAdvice(exception);
    }
  }

  IOException addResumeAdvice(IOException exception) {
    return new IOException(
        "%s. Run the same command again%s to resume."
            .formatted(exception.getMessage(), restart ? ", without --restart," : ""),
        exception);
  }

  /** Returns a listener for the keys whose rows may never have been applied. */
  static Consumer<String> createKeyPrinter(ProgressDisplay display) {
    return line -> display.printMessage("the key " + line);
  }

  /** A failure is only a warning: after an error, a rerun could find no record and start over. */
  static void finishJob(ImportJob job, ProgressDisplay display) throws InterruptedException {
    try {
      job.deleteRecord();
    } catch (IOException exception) {
      display.printMessage(
          "warning: all rows are saved, but the job's record may remain (%s). To load this input anew, pass --restart"
              .formatted(exception.getMessage()));
    }
  }

  Path findDirectory() {
    return checkpointDirectory == null ? findDefaultDirectory() : checkpointDirectory;
  }

  private static Path findDefaultDirectory() {
    String stateHome = System.getenv("XDG_STATE_HOME");
    return stateHome == null || stateHome.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".local", "state", "currant")
        : Path.of(stateHome, "currant");
  }
}
