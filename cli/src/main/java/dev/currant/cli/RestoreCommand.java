package dev.currant.cli;

import dev.currant.client.CurrantClient;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.protocol.JobKeys;
import dev.currant.transfer.Backups;
import dev.currant.transfer.ImportJob;
import dev.currant.transfer.Importer;
import dev.currant.transfer.JobInput;
import dev.currant.transfer.ProgressDisplay;
import dev.currant.transfer.PurgedKeyPolicy;
import dev.currant.transfer.ShardRestore;
import dev.currant.transfer.TransferRuntime;
import dev.currant.transfer.WriteMode;
import dev.currant.transfer.format.BackupReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    description =
        "Checks a backup, loads it into an empty cluster with any number of shards, and compares every key. After an interruption, run it again to resume.")
final class RestoreCommand implements Callable<Integer> {
  private static final String INTERPRETATION = "backup";

  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(paramLabel = "FILE", description = "A file that 'backup' wrote.")
  private Path file = Path.of("");

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--compare-only",
      description = "Writes nothing; only compares every key of the cluster with the backup.")
  private boolean compareOnly;

  @Option(
      names = "--shard",
      paramLabel = "N",
      description =
          "Loads only the rows of this erased shard, into a cluster that is in use. No row replaces what a client has written since.")
  private @Nullable Integer shardIndex;

  @Mixin private LoadOptions load = new LoadOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          file + " must be a regular file: it is read more than once");
    }
    if (shardIndex != null && compareOnly) {
      throw new IllegalArgumentException("--shard excludes --compare-only");
    }
    ProgressDisplay display = ConnectionOptions.createDisplay(command);
    try (CurrantClient client = connection.connectClient()) {
      Backups.checkFile(file, display);
      if (shardIndex != null) {
        return restoreShard(client, shardIndex, display);
      }
      long rowCount =
          compareOnly
              ? Backups.compareCluster(client, file, display)
              : restoreRows(client, display);
      command
          .commandLine()
          .getOut()
          .printf("the cluster holds exactly the %d rows of %s%n", rowCount, file);
    }
    return ExitCode.OK;
  }

  /** A backup is never read from a pipe, so it gets a first key that no pipe has. */
  static JobInput describeInput(Path backup) throws IOException {
    return JobInput.describeInput(backup, JobKeys.createKey(INTERPRETATION), INTERPRETATION);
  }

  private int restoreShard(CurrantClient client, int index, ProgressDisplay display)
      throws IOException, InterruptedException {
    Importer.Options options = load.createOptions(WriteMode.FILL, display);
    ShardRestore restore = new ShardRestore(client, TransferRuntime.SYSTEM, index, options);
    if (options.purgedKeyPolicy() != PurgedKeyPolicy.WRITE
        && connection.fetchFeatureLevel() < FeatureLevel.RELEASE_0_4) {
      requireCurrentVoters(index);
    }
    ShardRestore.Summary summary;
    try {
      try (InputStream input = display.openFileAtStart("restoring", file)) {
        restore.backfillRows(new BackupReader(input));
      }
      try (InputStream input = display.openFileAtStart("comparing", file)) {
        summary = restore.fillRows(new BackupReader(input));
      }
    } catch (IOException exception) {
      throw load.addResumeAdvice(exception);
    }
    command
        .commandLine()
        .getOut()
        .printf(
            "%s has %d rows of shard %d: %d match their keys, %d keys keep a client's change, %d were left out by --purged-keys=skip, and %d are listed above for repair%n",
            file,
            summary.rowCount(),
            index,
            summary.rowCount()
                - summary.supersededRowCount()
                - summary.skippedRowCount()
                - summary.undecidedRowCount(),
            summary.supersededRowCount(),
            summary.skippedRowCount(),
            summary.undecidedRowCount());
    for (int otherIndex : summary.otherIncompleteShards()) {
      display.printMessage(
          "shard %d lacks rows of the backup too. If it was erased, or got slots from an erased shard, run this command with --shard %1$d"
              .formatted(otherIndex));
    }
    for (int otherIndex : summary.otherUnverifiedShards()) {
      display.printMessage(
          "shard %d lacks rows of the backup, but has purged, so clients may have deleted their keys. Only if a reshard gave it slots of shard %d after an erasure, run this command with --shard %1$d"
              .formatted(otherIndex, index));
    }
    return summary.undecidedRowCount() > 0
            || !summary.otherIncompleteShards().isEmpty()
            || !summary.otherUnverifiedShards().isEmpty()
        ? LoadOptions.UNDECIDED_ROWS_EXIT_CODE
        : ExitCode.OK;
  }

  /** Any voter can be the sequencer. One of release 0.3.0 stores nothing for a skipped update. */
  private void requireCurrentVoters(int index) throws IOException {
    for (NodeStatus voter : connection.probeVoters(index)) {
      int level = Integer.parseInt(voter.info().getOrDefault("supported_feature_level", "0"));
      if (level < FeatureLevel.RELEASE_0_4) {
        throw new IllegalStateException(
            "the voter %s %s, so a restore could revive the keys that GETDEL, DELIFEQ, HDEL or EXPIRE found missing; no row was sent. Pass --purged-keys=write to accept that"
                .formatted(
                    voter.nodeId(),
                    voter.info().isEmpty()
                        ? "does not answer, and may run release 0.3.0"
                        : "runs release 0.3.0"));
      }
    }
  }

  private long restoreRows(CurrantClient client, ProgressDisplay display)
      throws IOException, InterruptedException {
    ImportJob job = load.openJob(client, connection.getUserName(), describeInput(file));
    if (!job.isResumed() && !Backups.isClusterEmpty(client)) {
      throw new IllegalStateException(
          "the cluster already holds keys; restore needs an empty one, and wrote nothing. To reload one erased shard, pass --shard");
    }
    try (InputStream input = display.openFileAtStart("restoring", file)) {
      load.loadRows(client, WriteMode.REPLACE, job, new BackupReader(input), display);
    }
    long rowCount = Backups.compareCluster(client, file, display);
    LoadOptions.finishJob(job, display);
    return rowCount;
  }
}
