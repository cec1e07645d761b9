package dev.currant.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.PurgeState;
import dev.currant.core.spi.RecoveredState;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.log.FileFlusher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RecoveryTest extends SingleNodeFixture {
  @Test
  void emptyDirectoryIsIncomplete() throws IOException {
    node.openStorage();

    assertThat(getState()).isEqualTo(new RecoveredState(0, 0, false, List.of(), PurgeState.NONE));
  }

  @Test
  void crashKeepsCommittedRowsAndPendingEntries() throws IOException {
    node.openStorage();
    Entry resolved = TestNode.createEntry(1, 11, 10);
    Entry pending = TestNode.createEntry(2, 12, 10);
    appendBatch(new LogBatch(20, 5, 20, true, List.of(resolved, pending), List.of()));
    appendBatch(new LogBatch(21, 6, 20, true, List.of(), List.of(resolved)));

    node.restartStorage();

    assertThat(getState().clock()).isEqualTo(21);
    assertThat(getState().visibleThrough()).isEqualTo(6);
    assertThat(getState().diskComplete()).isTrue();
    assertThat(getState().pendingEntries()).extracting(Entry::getVersion).containsExactly(12L);
    assertThat(node.readRow(1).version).isEqualTo(11);
    assertThat(node.readRow(2).version).isZero();
  }

  @Test
  void logWhosePendingEntriesExceedTheHeapKeepsTheOldestAndIsQuarantined() throws IOException {
    node.heapBytes = 1 << 20;
    node.openStorage();
    List<Entry> pending = node.createEntries(0, 2000, 1000);
    List<Entry> committed = node.createEntries(2000, 1, 10);
    appendBatch(new LogBatch(9000, 5, 9000, true, pending, committed));

    for (int start = 0; start < 2; start++) {
      node.restartStorage();
      assertThat(getState().diskComplete()).isFalse();
      assertThat(getState().visibleThrough()).isEqualTo(5);
      assertThat(getState().pendingEntries()).hasSizeBetween(100, 200);
      assertThat(getState().pendingEntries().getFirst().getVersion())
          .isEqualTo(pending.getFirst().getVersion());
      assertThat(node.readRow(2000).valueLength).isEqualTo(10);
    }
    assertThat(DurableFiles.listFiles(node.dataDirectory, ".damaged")).hasSize(1);
  }

  @Test
  void lastBatchDecidesCompleteness() throws IOException {
    node.openStorage();
    appendBatch(new LogBatch(20, 5, 20, false, List.of(), List.of()));

    node.restartStorage();

    assertThat(getState().diskComplete()).isFalse();
  }

  @Test
  void markerOneBatchBehindStillProvesCompleteness() throws IOException {
    node.openStorage();
    node.saveEntries(List.of());
    byte[] earlierMarker = Files.readAllBytes(findMarker());
    node.saveEntries(List.of());
    node.close();
    Files.write(findMarker(), earlierMarker);

    node.openStorage();

    assertThat(getState().diskComplete()).isTrue();
  }

  @Test
  void oldCopyIsIncompleteAndItsClockMovesOn() throws IOException {
    node.openStorage();
    long oldClock = node.saveEntries(List.of());
    node.close();
    TestNode.copyDirectory(node.dataDirectory, root.resolve("copy"));
    node.openStorage();
    long newClock = node.saveEntries(List.of());
    node.close();
    TestNode.copyDirectory(root.resolve("copy"), node.dataDirectory);

    for (int start = 0; start < 2; start++) {
      node.restartStorage();
      assertThat(getState()).isEqualTo(new RecoveredState(newClock, oldClock, false, List.of()));
      assertThat(node.storage.isDiskLost()).isTrue();
    }
  }

  @Test
  void wipedDirectoryIsIncompleteAndRepeatsNoClock() throws IOException {
    node.openStorage();
    long lastClock = node.saveEntries(List.of());
    node.close();
    DurableFiles.deleteDirectory(node.dataDirectory);

    node.openStorage();

    assertThat(getState())
        .isEqualTo(new RecoveredState(lastClock, 0, false, List.of(), PurgeState.NONE));
  }

  @Test
  void isolationClockLastsAsLongAsTheProofOfCompleteness() throws IOException {
    node.openStorage();
    node.saveEntries(List.of());
    node.storage.getLog().setIsolationClock(7);
    node.restartStorage();
    assertThat(getState().isolationClock()).isEqualTo(7);

    node.close();
    invertByte(findMarker(), 0);
    node.openStorage();
    node.saveEntries(List.of());
    node.restartStorage();

    assertThat(getState().diskComplete()).isTrue();
    assertThat(getState().isolationClock()).isZero();
  }

  @Test
  void markerOfAnotherBootProvesNothing() throws IOException {
    node.openStorage();
    long lastClock = node.saveEntries(List.of());
    node.close();
    invertByte(findMarker(), 0);

    for (int start = 0; start < 2; start++) {
      node.restartStorage();
      assertThat(getState()).isEqualTo(new RecoveredState(lastClock, lastClock, false, List.of()));
      assertThat(node.storage.isDiskLost()).isFalse();
    }
  }

  @Test
  void markerThatOtherUsersCanWriteProvesNothing() throws IOException {
    node.openStorage();
    node.saveEntries(List.of());
    Files.setPosixFilePermissions(
        node.markerDirectory, PosixFilePermissions.fromString("rwxrwxrwx"));

    node.restartStorage();

    assertThat(getState().diskComplete()).isFalse();
  }

  @Test
  void tornTailIsNotDamage() throws IOException {
    node.openStorage();
    long lastClock = node.saveEntries(node.createEntries(0, 5, 100));
    byte[] marker = Files.readAllBytes(findMarker());
    appendBatch(new LogBatch(9000, 9000, 9000, true, node.createEntries(5, 5, 100), List.of()));
    TestNode.copyDirectory(node.dataDirectory.resolve("rows"), root.resolve("rows"));
    node.close();
    TestNode.copyDirectory(root.resolve("rows"), node.dataDirectory.resolve("rows"));
    Files.write(findMarker(), marker);
    byte[] segment = Files.readAllBytes(listSegments().getLast());
    Files.write(listSegments().getLast(), Arrays.copyOf(segment, segment.length - 50));

    for (int start = 0; start < 2; start++) {
      node.restartStorage();
      assertThat(getState()).isEqualTo(new RecoveredState(lastClock, lastClock, true, List.of()));
    }
    assertThat(node.readRow(4).valueLength).isEqualTo(100);
  }

  /** Damages a crashed node's log at seeded offsets, in headers, records and the last batch. */
  @Test
  void anyDamagedLogByteWithdrawsTheClaims() throws IOException {
    node.openStorage();
    TestNode.copyDirectory(node.dataDirectory.resolve("rows"), root.resolve("rows"));
    long[] batchClocks = new long[6];
    for (int keyIndex = 0; keyIndex < batchClocks.length; keyIndex++) {
      // 48 + 14 + 6 + 28 bytes leave no padding, so every byte is checksummed.
      batchClocks[keyIndex] = node.saveEntries(node.createEntries(keyIndex, 1, 28));
    }
    node.close();
    TestNode.copyDirectory(root.resolve("rows"), node.dataDirectory.resolve("rows"));
    TestNode.copyDirectory(node.dataDirectory, root.resolve("crashed"));
    byte[] marker = Files.readAllBytes(findMarker());
    Random random = new Random(1);
    for (int batch = -1; batch < batchClocks.length; batch++) {
      TestNode.copyDirectory(root.resolve("crashed"), node.dataDirectory);
      Files.write(findMarker(), marker);
      int offset = batch < 0 ? random.nextInt(32) : 32 + 96 * batch + random.nextInt(96);
      invertByte(listSegments().getFirst(), offset);

      for (int start = 0; start < 2; start++) {
        node.restartStorage();
        assertThat(getState().diskComplete()).as("offset %d", offset).isFalse();
        assertThat(getState().visibleThrough()).isEqualTo(batch <= 0 ? 0 : batchClocks[batch - 1]);
        assertThat(getState().clock()).isGreaterThanOrEqualTo(batchClocks[5]);
      }
      for (int keyIndex = 0; batch >= 0 && keyIndex < batchClocks.length; keyIndex++) {
        assertThat(node.readRow(keyIndex).version > 0).isEqualTo(keyIndex != batch);
      }
      node.close();
    }
  }

  @Test
  void missingSegmentIsDamage() throws IOException {
    for (int keyIndex = 0; keyIndex < 3; keyIndex++) {
      node.openStorage();
      node.saveKeys(keyIndex, 1, 10);
      node.close();
    }
    Files.delete(listSegments().get(1));

    node.openStorage();

    assertThat(getState().diskComplete()).isFalse();
    assertThat(node.dataDirectory.resolve("log-1.damaged")).isNotEmptyDirectory();
  }

  @Test
  void failedFlushAcknowledgesNothingMore() throws IOException {
    AtomicBoolean failsNext = new AtomicBoolean();
    node.flusher =
        channel -> {
          if (failsNext.getAndSet(false)) {
            throw new IOException("Input/output error");
          }
          channel.force(false);
        };
    node.openStorage();
    node.saveKeys(0, 1, 10);
    failsNext.set(true);

    CompletableFuture<Void> durable =
        node.submitBatch(new LogBatch(9000, 5, 9000, true, List.of(), List.of()));

    assertThat(TestNode.awaitResult(node.failure)).hasMessageContaining("Input/output error");
    node.flusher = FileFlusher.FDATASYNC;
    node.restartStorage();
    assertThat(durable).isNotDone();
    assertThat(getState().diskComplete()).isFalse();
    assertThat(node.readRow(0).valueLength).isEqualTo(10);
    node.saveKeys(1, 1, 10);
    node.restartStorage();
    assertThat(getState().diskComplete()).isTrue();
  }

  @Test
  void retentionBoundsTheLogButKeepsPendingEntries() throws IOException {
    writePastRetentionWithAPendingEntry();
    node.restartStorage();
    assertThat(getState().pendingEntries()).hasSize(1);
    String digest = node.computeDigest();

    node.saveEntries(List.of());
    TestNode.waitUntil(() -> node.getFigure("log_bytes") <= 1 << 20);
    node.restartStorage();

    assertThat(getState().diskComplete()).isTrue();
    assertThat(node.computeDigest()).isEqualTo(digest).startsWith("4000:");
  }

  /** Bug 1730. */
  @Test
  void pendingEntryThatIsListedAgainReleasesTheEarlierLog() throws IOException {
    writePastRetentionWithAPendingEntry();
    assertThat(node.getFigure("log_bytes")).isGreaterThan(4_000_000);
    long clock = node.clock.incrementAndGet();
    List<Entry> pending = List.of(TestNode.createEntry(-1, 7, 10));

    appendBatch(new LogBatch(clock, clock, clock, true, pending, List.of()));

    TestNode.waitUntil(
        () -> {
          long nextClock = node.clock.incrementAndGet();
          appendBatch(new LogBatch(nextClock, nextClock, clock, true, List.of(), List.of()));
          return node.getFigure("log_bytes") <= 1 << 20;
        });
    node.restartStorage();
    assertThat(getState().pendingEntries()).hasSize(1);
    assertThat(node.computeDigest()).startsWith("4000:");
  }

  private void writePastRetentionWithAPendingEntry() throws IOException {
    node.logRetentionBytes = 1 << 20;
    node.openStorage();
    long pendingClock = node.clock.incrementAndGet();
    List<Entry> pending = List.of(TestNode.createEntry(-1, 7, 10));
    appendBatch(new LogBatch(pendingClock, 0, pendingClock, true, pending, List.of()));
    for (int batch = 0; batch < 40; batch++) {
      List<Entry> entries = node.createEntries(batch * 100, 100, 1000);
      long clock = node.clock.incrementAndGet();
      appendBatch(new LogBatch(clock, clock, pendingClock, true, List.of(), entries));
      entries.forEach(node::installEntry);
    }
    TestNode.waitUntil(() -> countTableFiles() > 1);
  }

  @Test
  void recycledSegmentsShowNoOldRecords() throws IOException {
    node.logRetentionBytes = 1 << 20;
    node.openStorage();
    for (int round = 0; round < 4; round++) {
      for (int batch = 0; batch < 30; batch++) {
        node.saveEntries(node.createEntries(batch * 50, 50, 1000));
      }
      TestNode.waitUntil(() -> node.getFigure("log_bytes") <= 1 << 20);
    }
    long lastClock = node.saveEntries(List.of());
    String digest = node.computeDigest();

    node.restartStorage();

    assertThat(getState()).isEqualTo(new RecoveredState(lastClock, lastClock, true, List.of()));
    assertThat(node.computeDigest()).isEqualTo(digest);
  }

  @Test
  void databaseWithMissingFilesIsQuarantined() throws IOException {
    int quarantineCount = 0;
    for (String pattern : List.of("CURRENT", "MANIFEST", ".sst")) {
      node.openStorage();
      node.saveKeys(quarantineCount, 1, 10);
      node.close();
      for (Path path : DurableFiles.listFiles(node.dataDirectory.resolve("rows"), "")) {
        if (path.getFileName().toString().contains(pattern)) {
          Files.delete(path);
        }
      }

      node.openStorage();

      assertThat(getState().diskComplete()).as(pattern).isFalse();
      assertThat(getState().visibleThrough()).isZero();
      assertThat(node.readRow(quarantineCount++).valueLength).isEqualTo(10);
      assertThat(node.dataDirectory.resolve("rows-" + quarantineCount + ".damaged")).exists();
      node.close();
    }
  }

  @Test
  void damagedTableBlockTakesTheNodeOutAndReopeningHeals() throws IOException {
    node.openStorage();
    node.saveKeys(0, 5000, 200);
    String digest = node.computeDigest();
    node.close();
    Path table = DurableFiles.listFiles(node.dataDirectory.resolve("rows"), ".sst").getLast();
    invertByte(table, 100_000);

    node.openStorage();
    assertThat(TestNode.awaitResult(node.failure)).hasMessageContaining("checksum");
    node.restartStorage();

    assertThat(getState().diskComplete()).isFalse();
    assertThat(node.dataDirectory.resolve("rows-1.damaged").resolve(table.getFileName())).exists();
    assertThat(node.computeDigest()).isEqualTo(digest);
  }

  private RecoveredState getState() {
    return node.storage.getRecoveredState();
  }

  private void appendBatch(LogBatch batch) {
    TestNode.awaitResult(node.submitBatch(batch));
  }

  private Path findMarker() throws IOException {
    return DurableFiles.listFiles(node.markerDirectory, ".marker").getFirst();
  }

  private List<Path> listSegments() throws IOException {
    return DurableFiles.listFiles(node.dataDirectory.resolve("log"), ".log");
  }

  private int countTableFiles() {
    return node.dataDirectory
        .resolve("rows")
        .toFile()
        .list((_, name) -> name.endsWith(".sst"))
        .length;
  }

  private static void invertByte(Path path, int offset) throws IOException {
    byte[] content = Files.readAllBytes(path);
    content[offset] ^= (byte) 0xff;
    Files.write(path, content);
  }
}
