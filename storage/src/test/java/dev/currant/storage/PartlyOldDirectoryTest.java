package dev.currant.storage;

import static dev.currant.storage.TestNode.awaitResult;
import static dev.currant.storage.TestNode.copyDirectory;
import static dev.currant.storage.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.LogBatch;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data directories of which one part is older than the others. */
class PartlyOldDirectoryTest {
  @TempDir Path root;
  private TestShard shard;
  private TestNode donor;
  private TestNode node;
  private Path rowsDirectory;
  private Path logDirectory;

  @BeforeEach
  void createShard() throws IOException {
    shard = new TestShard(root);
    shard.nodes.getFirst().logRetentionBytes = 1 << 20;
    donor = shard.startNode(0);
    node = shard.startNode(1);
    node.saveEntries(List.of());
    rowsDirectory = node.dataDirectory.resolve("rows");
    logDirectory = node.dataDirectory.resolve("log");
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void rowsFromBeforeAnImportAreFetchedAgain() throws IOException {
    node.close();
    copyDirectory(rowsDirectory, root.resolve("copy"));
    shard.startNode(1);
    importSnapshot();

    copyDirectory(root.resolve("copy"), rowsDirectory);

    assertRowsAreFetchedAgain();
  }

  @Test
  void importThatTheManifestLostIsFetchedAgain() throws IOException {
    Path manifest =
        rowsDirectory.resolve(Files.readString(rowsDirectory.resolve("CURRENT")).strip());
    int sizeBytes = (int) Files.size(manifest);
    copyDirectory(rowsDirectory, root.resolve("copy"));
    importSnapshot();

    Files.write(manifest, Arrays.copyOf(Files.readAllBytes(manifest), sizeBytes));
    // RocksDB itself notices the truncation if a compaction has deleted the earlier files.
    for (Path table : DurableFiles.listFiles(root.resolve("copy"), ".sst")) {
      Files.write(rowsDirectory.resolve(table.getFileName()), Files.readAllBytes(table));
    }

    assertRowsAreFetchedAgain();
  }

  @Test
  void crashBetweenTheTwoWritesOfATokenIsNoDamage() throws IOException {
    node.close();
    Files.delete(logDirectory.resolve("rows-token"));

    shard.startNode(1);

    assertThat(node.storage.getRecoveredState().diskComplete()).isTrue();
    assertThat(logDirectory.resolve("rows-token")).exists();
  }

  @Test
  void missingFirstSegmentWithAVoteIsDamage() throws IOException {
    long pendingClock = shard.clock.get() + 1;
    for (int batchIndex = 0; batchIndex < 4; batchIndex++) {
      long clock = shard.clock.incrementAndGet();
      var votes = node.createEntries(0, batchIndex == 0 ? 1 : 0, 10);
      awaitResult(
          node.submitBatch(new LogBatch(clock, clock, pendingClock, true, votes, List.of())));
      shard.startNode(1);
    }
    node.close();
    Files.delete(DurableFiles.listFiles(logDirectory, ".log").getFirst());

    shard.startNode(1);

    assertThat(node.storage.getRecoveredState().diskComplete()).isFalse();
  }

  @Test
  void markerThatMissedAStartProvesNoOldCopy() throws IOException {
    node.close();
    copyDirectory(node.dataDirectory, root.resolve("copy"));
    Files.setPosixFilePermissions(
        node.markerDirectory, PosixFilePermissions.fromString("rwxrwx---"));
    shard.startNode(1).saveKeys(0, 1, 10);
    node.close();
    Files.setPosixFilePermissions(
        node.markerDirectory, PosixFilePermissions.fromString("rwx------"));
    copyDirectory(root.resolve("copy"), node.dataDirectory);

    shard.startNode(1);

    assertThat(node.storage.getRecoveredState().diskComplete()).isFalse();
  }

  private void importSnapshot() {
    node.lagging = true;
    donor.saveKeys(0, 10_000, 200);
    waitUntil(
        () -> {
          donor.saveEntries(List.of());
          return donor.getFigure("log_bytes") <= 1 << 20;
        });
    awaitResult(node.fetchRows(0));
    node.close();
  }

  private void assertRowsAreFetchedAgain() throws IOException {
    for (int startIndex = 0; startIndex < 2; startIndex++) {
      shard.startNode(1);
      assertThat(node.storage.getRecoveredState().diskComplete()).isFalse();
    }
    awaitResult(node.fetchRows(0));
    assertThat(node.computeDigest()).isEqualTo(donor.computeDigest());
    assertThat(DurableFiles.listFiles(node.dataDirectory, ".damaged")).hasSize(1);
  }
}
