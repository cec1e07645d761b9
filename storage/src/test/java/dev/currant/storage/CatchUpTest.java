package dev.currant.storage;

import static dev.currant.storage.TestNode.awaitResult;
import static dev.currant.storage.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.Row;
import dev.currant.protocol.Limits;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.peer.PeerNetwork;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatchUpTest {
  private static final int SHORT_RETENTION_BYTES = 1 << 20;
  private static final long SETTLING_NANOS = 10_000_000_000L;

  @TempDir Path root;
  private TestShard shard;
  private TestNode donor;
  private TestNode receiver;

  @BeforeEach
  void createShard() throws IOException {
    shard = new TestShard(root);
    donor = shard.nodes.get(0);
    receiver = shard.nodes.get(1);
    receiver.lagging = true;
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void replayDeliversOnlyCommittedEntriesAfterTheClock() throws IOException {
    startDonorAndReceiver();
    donor.saveKeys(0, 1000, 200);
    assertThat(awaitResult(receiver.fetchRows(0))).isEqualTo(donor.getVisibleThrough());
    donor.saveKeys(0, 2, Limits.MAX_VALUE_BYTES);
    List<Entry> pending = donor.createEntries(5000, 1, 10);
    long clock = shard.clock.incrementAndGet();
    awaitResult(donor.submitBatch(new LogBatch(clock, clock, clock, true, pending, List.of())));
    shard.startNode(0);

    assertThat(awaitResult(receiver.fetchRows(0))).isEqualTo(clock);

    assertThat(receiver.getFigure("catch_up_received_rows")).isEqualTo(1002);
    assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest()).startsWith("1000:");
  }

  @Test
  void rowsSurviveACatchUpAndARestartWithDirectIo() throws IOException {
    donor.directIo = true;
    receiver.directIo = true;
    donor.logRetentionBytes = SHORT_RETENTION_BYTES;
    startDonorAndReceiver();
    donor.saveKeys(0, 25_000, 200);
    shard.startNode(0);
    awaitResult(receiver.fetchRows(0));
    shard.startNode(1);

    assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest()).startsWith("25000:");
    assertThat(receiver.dataDirectory.resolve("rows/LOG"))
        .content()
        .contains("use_direct_reads: 1");
  }

  @Test
  void restartedNodeWithSmallCacheLoadsTheKeysThatTheDonorReads() throws IOException {
    receiver.cacheBytes = 2 << 20;
    startDonorAndReceiver();
    donor.saveKeys(0, 25_000, 200);
    awaitResult(receiver.fetchRows(0));
    List<Integer> hotKeyIndexes = IntStream.range(0, 100).mapToObj(index -> 250 * index).toList();
    hotKeyIndexes.forEach(donor::readRow);
    shard.startNode(1);
    TestNode.waitUntil(() -> receiver.getFigure("cache_warming") == 0);
    assertThat(receiver.getFigure("cache_rows")).isLessThan(10_000);

    awaitResult(receiver.fetchRows(0));
    TestNode.waitUntil(() -> receiver.getFigure("cache_warming") == 0);

    long diskReadCount = receiver.getFigure("cache_disk_reads");
    for (int keyIndex : hotKeyIndexes) {
      assertThat(receiver.readRow(keyIndex).version).isEqualTo(donor.readRow(keyIndex).version);
    }
    // An eviction during a load may keep its row out. Filling in key order alone misses two thirds.
    assertThat(receiver.getFigure("cache_disk_reads") - diskReadCount).isLessThan(20);
  }

  @Test
  void interruptedReplayResumes() throws IOException {
    startDonorAndReceiver();
    donor.saveKeys(0, 20_000, 200);
    failFetchAfter(3_000_000);

    awaitResult(receiver.fetchRows(0));

    assertThat(receiver.getFigure("catch_up_received_rows")).isBetween(20_000L, 21_000L);
    assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest());
  }

  @Test
  void snapshotUpdatesCachedRowsKeepsNewerOnesAndRevivesNoDelete() throws IOException {
    donor.logRetentionBytes = SHORT_RETENTION_BYTES;
    startDonorAndReceiver();
    List<Entry> common = donor.createEntries(-3, 3, 10);
    donor.saveEntries(common);
    receiver.saveEntries(common);
    assertThat(receiver.readRow(0).version).isZero();
    Entry delete = new Entry(TestNode.createKey(-1), null, shard.clock.incrementAndGet());
    donor.saveEntries(List.of(delete));
    donor.saveKeys(-2, 1, 20);
    writePastRetention(20_000);
    List<Entry> newer = receiver.createEntries(7, 1, 30);
    receiver.saveEntries(newer);

    awaitResult(receiver.fetchRows(0));

    assertThat(receiver.getFigure("log_bytes")).isLessThan(SHORT_RETENTION_BYTES);
    donor.saveEntries(newer);
    for (int start = 0; start < 2; start++) {
      assertThat(receiver.readRow(-1).valueLength).isEqualTo(Row.NO_VALUE);
      assertThat(receiver.readRow(-2).valueLength).isEqualTo(20);
      assertThat(receiver.readRow(0).valueLength).isEqualTo(200);
      assertThat(receiver.readRow(7).valueLength).isEqualTo(30);
      assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest());
      shard.startNode(1);
    }
  }

  @Test
  void importedRowsReachAThirdReplicaAlthoughTheyAreNotInTheLog() throws IOException {
    donor.logRetentionBytes = SHORT_RETENTION_BYTES;
    startDonorAndReceiver();
    writePastRetention(10_000);
    awaitResult(receiver.fetchRows(0));
    shard.startNode(1);
    TestNode third = shard.startNode(2);
    third.lagging = true;

    awaitResult(third.fetchRows(1));

    assertThat(third.computeDigest()).isEqualTo(donor.computeDigest());
  }

  @Test
  void donorThatImportedButHasNotFinishedItsReplayPassesTheRowsOn() throws IOException {
    donor.logRetentionBytes = SHORT_RETENTION_BYTES;
    startDonorAndReceiver();
    writePastRetention(10_000);
    receiver.appliesFetchResult = false;
    awaitResult(receiver.fetchRows(0));
    TestNode third = shard.startNode(2);
    third.lagging = true;

    assertThat(awaitResult(third.fetchRows(1))).isZero();

    assertThat(third.computeDigest()).isEqualTo(donor.computeDigest());
  }

  @Test
  void donorWithAReplacedLogClaimsNothingThatItLost() throws IOException {
    startDonorAndReceiver();
    donor.saveKeys(0, 100, 100);
    TestNode third = shard.startNode(2);
    awaitResult(third.fetchRows(0));
    donor.close();
    DurableFiles.deleteDirectory(donor.dataDirectory.resolve("rows"));
    shard.startNode(0);

    assertThat(awaitResult(receiver.fetchRows(0))).isZero();
    awaitResult(receiver.fetchRows(2));

    assertThat(receiver.computeDigest()).isEqualTo(third.computeDigest()).startsWith("100:");
  }

  @Test
  void interruptedSnapshotResumesAfterBothSidesRestart() throws IOException {
    donor.logRetentionBytes = SHORT_RETENTION_BYTES;
    startDonorAndReceiver();
    writePastRetention(100_000);
    failFetchAfter(18_000_000);
    startDonorAndReceiver();

    awaitResult(receiver.fetchRows(0));

    assertThat(receiver.getFigure("catch_up_received_rows")).isBetween(1L, 70_000L);
    assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest());
  }

  /** Bug 1461. Each round of writes exceeds the size above which a donor prefers a snapshot. */
  @Test
  void interruptedSnapshotKeepsItsSlotsAfterManyWrites() throws IOException {
    int valueBytes = 64 << 10;
    int keyCount = 2100;
    startDonorAndReceiver();
    for (int firstKey = 0; firstKey < keyCount; firstKey += 100) {
      donor.saveKeys(firstKey, 100, valueBytes);
    }
    failFetchAfter(100_000_000);
    for (int round = 0; round < keyCount / 100; round++) {
      donor.saveKeys(0, 100, valueBytes);
    }

    long earlierRowCount = receiver.getFigure("catch_up_received_rows");

    awaitResult(receiver.fetchRows(0));

    // The missing slots, and a replay of the second round. A new snapshot has keyCount rows.
    assertThat(receiver.getFigure("catch_up_received_rows") - earlierRowCount)
        .isBetween(keyCount + 100L, 2L * keyCount - 100);
    assertThat(receiver.computeDigest()).isEqualTo(donor.computeDigest());
  }

  @Test
  void readsNeverGoBackwardsDuringImportsWhileTheDonorIsWritten() throws IOException {
    donor.logRetentionBytes = SHORT_RETENTION_BYTES;
    startDonorAndReceiver();
    writePastRetention(20_000);
    CompletableFuture<Long> fetch = receiver.fetchRows(0);
    long[] versions = new long[2000];
    Random random = new Random(1);
    for (int step = 0; !fetch.isDone(); step++) {
      int keyIndex = random.nextInt(versions.length);
      long version = receiver.readRow(keyIndex).version;
      assertThat(version).isGreaterThanOrEqualTo(versions[keyIndex]);
      versions[keyIndex] = version;
      if (step % 50 == 0) {
        donor.saveKeys(keyIndex, 1, 100);
      }
    }
    awaitResult(fetch);
    awaitResult(receiver.fetchRows(0));

    for (int keyIndex = 0; keyIndex < versions.length; keyIndex++) {
      assertThat(receiver.readRow(keyIndex).version).isEqualTo(donor.readRow(keyIndex).version);
    }
  }

  @Test
  void frozenDonorTimesOut() throws IOException {
    shard.startNode(1);
    try (ServerSocket silent = new ServerSocket()) {
      silent.bind(shard.addresses.get(0));

      assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0)))
          .hasMessageContaining("timed out");
    }
  }

  @Test
  void donorOfAnotherShardIsRefused() throws IOException {
    shard.startNode(1);
    donor.openStorage();
    donor.joinNetwork(new PeerNetwork(0, shard.addresses, TestShard.FINGERPRINT + 1, shard));

    assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0)))
        .hasMessageContaining("fingerprint");
  }

  @Test
  void rowsOfALaterFeatureLevelAreRefused() throws IOException {
    shard.startNode(1);
    donor.featureLevel = FeatureLevel.createFixed(FeatureLevel.NEWEST + 1);
    shard.startNode(0);

    assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0)))
        .hasMessageContaining("has feature level " + (FeatureLevel.NEWEST + 1));
  }

  @Test
  void readReplicaRefusesToBeADonor() throws IOException {
    shard.startNode(1);
    donor.openStorage();
    donor.joinNetwork(
        new PeerNetwork(0, /* voterCount= */ 0, shard.addresses, TestShard.FINGERPRINT, shard));

    assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0)))
        .hasMessageContaining("a read replica is not a donor");
  }

  @Test
  void damageFoundDuringAReplayFailsTheFetchAndTheDonor() throws IOException {
    startDonorAndReceiver();
    donor.saveKeys(0, 10, 100);
    Path segment = DurableFiles.listFiles(donor.dataDirectory.resolve("log"), ".log").getFirst();
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(200);
      file.writeLong(0x0102030405060708L);
    }

    assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0))).hasMessageContaining("damaged");
    assertThat(awaitResult(donor.failure)).hasMessageContaining("damaged record");
  }

  /** Every read of a directory fails, as that of a bad block does. */
  @Test
  void unreadableSegmentFailsTheDonorAndIsQuarantined() throws IOException {
    startDonorAndReceiver();
    donor.saveKeys(0, 10, 100);
    Path segment = DurableFiles.listFiles(donor.dataDirectory.resolve("log"), ".log").getFirst();
    Files.delete(segment);
    Files.createDirectory(segment);

    assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0))).hasMessageContaining("damaged");

    assertThat(awaitResult(donor.failure)).hasMessageContaining("damaged record");
    shard.startNode(0);
    assertThat(donor.dataDirectory.resolve("log-1.damaged")).exists();
  }

  @Test
  void divergenceIsRepairedInBothDirectionsWithoutReads() throws IOException {
    startRepairingPair();
    donor.saveKeys(5, 3, 50);
    donor.saveKeys(90_000, 1, 50);
    receiver.saveEntries(
        List.of(new Entry(TestNode.createKey(100), null, shard.clock.incrementAndGet())));
    settleRows();

    waitUntil(() -> donor.computeDigest().equals(receiver.computeDigest()));

    assertThat(receiver.getFigure("repair_repaired_rows")).isEqualTo(4);
    assertThat(donor.getFigure("repair_repaired_rows")).isEqualTo(1);
  }

  @Test
  void recentWritesOnEitherSideAreNoMismatch() throws IOException {
    startRepairingPair();
    settleRows();
    donor.saveKeys(0, 100, 50);
    receiver.saveKeys(50, 100, 50);
    shard.startNode(1);

    waitUntil(() -> receiver.getFigure("repair_passes") > 0);

    assertThat(receiver.getFigure("repair_compared_rows")).isGreaterThanOrEqualTo(20_000);
    assertThat(receiver.getFigure("repair_mismatched_ranges")).isZero();
  }

  private void startDonorAndReceiver() throws IOException {
    shard.startNode(0);
    shard.startNode(1);
  }

  private void startRepairingPair() throws IOException {
    receiver.lagging = false;
    donor.repairRowsPerSecond = 1_000_000;
    receiver.repairRowsPerSecond = 1_000_000;
    startDonorAndReceiver();
    List<Entry> entries = donor.createEntries(0, 20_000, 50);
    donor.saveEntries(entries);
    receiver.saveEntries(entries);
  }

  private void settleRows() {
    shard.clock.addAndGet(SETTLING_NANOS);
    for (TestNode node : List.of(donor, receiver, donor, receiver)) {
      node.saveEntries(List.of());
    }
  }

  private void writePastRetention(int keyCount) {
    donor.saveKeys(0, keyCount, 200);
    waitUntil(
        () -> {
          donor.saveEntries(List.of());
          return donor.getFigure("log_bytes") <= SHORT_RETENTION_BYTES;
        });
  }

  private void failFetchAfter(long sizeBytes) {
    shard.receivableBytes.set(sizeBytes);
    assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0))).hasMessageContaining("was cut");
    shard.receivableBytes.set(Long.MAX_VALUE);
  }
}
