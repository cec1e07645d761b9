package dev.currant.cli;

import dev.currant.client.CurrantClient;
import dev.currant.transfer.CheckpointFile;
import dev.currant.transfer.Importer;
import dev.currant.transfer.ProgressDisplay;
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

  /** Returns whether an unfinished run has loaded part of the unchanged {@code input}. */
  boolean isResumable(CurrantClient client, Path input, String interpretation) throws IOException {
    return new CheckpointFile(findDirectory(), client.getClusterId(), input, interpretation)
        .isResumable();
  }

  CheckpointFile openCheckpoint(
      CurrantClient client, Path input, String interpretation, ProgressDisplay display)
      throws IOException {
    CheckpointFile checkpoint =
        new CheckpointFile(findDirectory(), client.getClusterId(), input, interpretation);
    if (restart) {
      checkpoint.deleteCheckpoint();
    } else if (checkpoint.isResumable()) {
      display.printMessage("resuming the interrupted run; --restart would start at the first row");
    } else if (checkpoint.isPresent()) {
      display.printMessage(
          "the file or the options changed since the interrupted run; starting at the first row");
    }
    return checkpoint;
  }

  Importer.Summary loadRows(
      CurrantClient client, WriteMode mode, @Nullable CheckpointFile checkpoint, RowReader reader)
      throws IOException, InterruptedException {
    if (maxRowsPerSecond < 0) {
      throw new IllegalArgumentException(
          "--rate is " + maxRowsPerSecond + "; it must not be negative");
    }
    try {
      return new Importer(client, mode, checkpoint, maxRowsPerSecond).importRows(reader);
    } catch (IOException exception) {
      throw new IOException(
          exception.getMessage()
              + (checkpoint == null ? "" : ". Run the same command again to resume."),
          exception);
    }
  }

  Path findDirectory() {
    if (checkpointDirectory != null) {
      return checkpointDirectory;
    }
    String stateHome = System.getenv("XDG_STATE_HOME");
    return stateHome == null || stateHome.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".local", "state", "currant")
        : Path.of(stateHome, "currant");
  }
}
