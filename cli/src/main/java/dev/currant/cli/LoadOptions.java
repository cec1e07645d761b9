package dev.currant.cli;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.transfer.CheckpointFile;
import dev.currant.transfer.Importer;
import dev.currant.transfer.ProgressDisplay;
import dev.currant.transfer.PurgedKeyPolicy;
import dev.currant.transfer.WriteMode;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code import}, {@code delete} and {@code restore} share. */
final class LoadOptions {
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
          "Where progress is recorded. Default: currant in XDG_STATE_HOME, else in ~/.local/state.")
  private @Nullable Path checkpointDirectory;

  @Option(
      names = "--purged-keys",
      paramLabel = "ACTION",
      description =
          "For a row that may have been sent, if a purge hides whether its key was deleted since: fail (the default), write or skip.")
  private PurgedKeyPolicy purgedKeyPolicy = PurgedKeyPolicy.FAIL;

  CheckpointFile openCheckpoint(CurrantClient client, Path input, String interpretation)
      throws IOException {
    CheckpointFile checkpoint =
        new CheckpointFile(findDirectory(), client.getClusterId(), input, interpretation);
    if (restart) {
      checkpoint.ignoreCheckpoint();
    }
    checkpoint.checkOtherDirectories(
        findDefaultDirectory(), Path.of(System.getProperty("java.io.tmpdir")));
    return checkpoint;
  }

  private static void printCheckpointState(CheckpointFile checkpoint, ProgressDisplay display) {
    if (checkpoint.isResumable()) {
      display.printMessage("resuming the interrupted run; --restart would start at the first row");
    } else if (checkpoint.isOutdated()) {
      display.printMessage(
          "the file or the options changed since the interrupted run; starting at the first row");
    }
    if (checkpoint.hasUnconfirmedRows()) {
      display.printMessage(
          "no row is written for %d s, until the interrupted run's requests have expired"
              .formatted(BulkWriter.WRITE_DEADLINE.toSeconds()));
    }
  }

  Importer.Summary loadRows(
      CurrantClient client,
      WriteMode mode,
      @Nullable CheckpointFile checkpoint,
      RowReader reader,
      ProgressDisplay display)
      throws IOException, InterruptedException {
    if (maxRowsPerSecond < 0) {
      throw new IllegalArgumentException(
          "--rate is " + maxRowsPerSecond + "; it must not be negative");
    }
    if (checkpoint != null) {
      printCheckpointState(checkpoint, display);
    }
    try {
      return new Importer(client, mode, purgedKeyPolicy, checkpoint, maxRowsPerSecond)
          .importRows(reader);
    } catch (IOException exception) {
      throw new IOException(
          exception.getMessage()
              + (checkpoint == null
                  ? ""
                  : ". Run the same command again%s to resume."
                      .formatted(restart ? ", without --restart," : "")),
          exception);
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
