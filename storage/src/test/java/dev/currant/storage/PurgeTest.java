package dev.currant.storage;

import static dev.currant.storage.TestNode.awaitResult;
import static dev.currant.storage.TestNode.createKey;
import static dev.currant.storage.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Generation;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.PurgeState;
import dev.currant.core.spi.Row;
import dev.currant.protocol.ChangePosition;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The removal of tombstones, and the ways in which a deleted row could return afterwards. */
class PurgeTest {
  @TempDir Path root;
  private TestShard shard;
  private TestNode node;

  @BeforeEach
  void createShard() throws IOException {
    shard = new TestShard(root);
    node = shard.startNode(0);
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void removesOnlyTombstonesUpToTheBound() throws IOException {
    node.saveKeys(0, 20_000, 200);
    long usedBytes = node.getFigure("cache_used_bytes");
    long firstVersion = deleteKeys(20, 17_980);
    deleteKeys(0, 20);
    node.saveKeys(0, 10, 200);
    PurgeState state = createState();
    long laterVersion = deleteKeys(10, 10);
    waitUntil(() -> node.storage.getRowStore().getOldestTombstoneVersion() == firstVersion);

    purgeTombstones(node, state, 17_980);

    waitUntil(() -> node.storage.getRowStore().getOldestTombstoneVersion() == laterVersion);
    assertThat(node.getFigure("cache_rows")).isEqualTo(2020);
    assertThat(node.getFigure("cache_used_bytes")).isLessThan(usedBytes / 8);
    assertThat(node.storage.estimateRowCount()).isBetween(2020L, 2100L);
    assertThat(IntStream.range(18_000, 20_000))
        .allMatch(index -> node.readRow(index).valueLength == 200);
    assertThat(node.getFigure("cache_disk_reads")).isZero();
    node.restartStorage();
    assertThat(node.purgeState).isEqualTo(state);
    assertThat(node.readRow(0).valueLength).isEqualTo(200);
    assertThat(node.readRow(10).version).isEqualTo(laterVersion);
    assertThat(node.readRow(20).version).isZero();
  }

  @Test
  void keepsRowsThatAreWrittenDuringTheirRemoval() throws IOException {
    int keyCount = 30_000;
    deleteKeys(0, keyCount);
    requestPurge(node, createState());
    waitUntil(() -> node.getFigure("purged_tombstones") > 0);

    for (int index = 0; index < keyCount; index += 50) {
      node.createEntries(index, 50, 10).forEach(node::installEntry);
      node.storage.scanRows(0, 0, 1);
    }

    waitUntil(() -> node.getFigure("purge_running") == 0);
    assertThat(node.computeDigest()).startsWith(keyCount + ":");
  }

  @Test
  void recoveryInstallsNoLoggedVersionBelowAPurgedTombstone() throws IOException {
    List<Entry> lateEntries = node.createEntries(0, 1, 10);
    // Enough for a compaction, which makes their removal durable.
    deleteKeys(0, 100);
    node.saveEntries(List.of());
    node.restartStorage();
    PurgeState state = createState();
    List<Entry> pendingEntries = node.createEntries(1, 1, 10);
    long pendingClock = shard.clock.incrementAndGet();
    awaitResult(
        node.submitBatch(
            new LogBatch(
                pendingClock,
                state.voterClock(),
                pendingClock,
                true,
                pendingEntries,
                lateEntries,
                state)));
    lateEntries.forEach(node::installEntry);
    awaitResult(
        node.submitBatch(
            new LogBatch(
                pendingClock + 1, state.voterClock(), pendingClock, true, List.of(), List.of())));
    node.storage.getRowStore().purgeTombstones(state);
    awaitPurge(node, 100);

    Path crashedDirectory = root.resolve("crashed");
    TestNode.copyDirectory(node.dataDirectory, crashedDirectory);
    node.close();
    TestNode.copyDirectory(crashedDirectory, node.dataDirectory);
    node.openStorage();

    assertThat(node.readRow(0).valueLength).isEqualTo(Row.NO_VALUE);
  }

  @Test
  void discardedDiskIsRebuiltFromASnapshotAndPurgesItsTombstones() throws IOException {
    TestNode receiver = startOutdatedNode();
    deleteKeys(0, 50);
    PurgeState state = createState();
    node.purgeState = state;
    node.saveKeys(100, 1, 10);

    receiver.storage.getRowStore().discardDisk(state);
    shard.startNode(1);
    assertThat(receiver.computeDigest()).startsWith("0:");
    assertThat(receiver.storage.getRecoveredState().diskComplete()).isFalse();
    assertThat(receiver.dataDirectory.resolve("outdated/rows")).exists();
    awaitResult(receiver.fetchRows(0));

    // Core ignores replayed entries up to the bound, so the rows must not have come from the log.
    assertThat(receiver.getFigure("catch_up_received_rows")).isEqualTo(101);
    purgeTombstones(receiver, state, 50);
    assertThat(receiver.computeDigest()).isEqualTo(node.computeDigest()).startsWith("51:");
    waitUntil(() -> !Files.exists(receiver.dataDirectory.resolve("outdated")));
  }

  @Test
  void snapshotsDoNotCrossAPurge() throws IOException {
    node.logRetentionBytes = 1 << 20;
    shard.startNode(0);
    TestNode outdated = startOutdatedNode();
    deleteKeys(0, 50);
    PurgeState state = createState();
    purgeTombstones(node, state, 50);
    writeUntilLogIsTrimmed();
    TestNode rebuilt = shard.startNode(2);
    rebuilt.storage.getRowStore().discardDisk(state);
    shard.startNode(2);

    assertThatThrownBy(() -> awaitResult(outdated.fetchRows(0)))
        .hasMessageContaining("a purge lies between");
    assertThatThrownBy(() -> awaitResult(rebuilt.fetchRows(1)))
        .hasMessageContaining("a purge lies between");
    assertThat(rebuilt.computeDigest()).startsWith("0:");
  }

  @Test
  void antiEntropyIgnoresTombstonesThatOnlyOneSideHasRemoved() throws IOException {
    TestNode peer = startOutdatedNode();
    peer.lagging = false;
    List<Entry> tombstones = List.of(new Entry(createKey(0), null, shard.clock.incrementAndGet()));
    node.saveEntries(tombstones);
    peer.purgeState = createState();
    peer.saveEntries(tombstones);
    purgeTombstones(node, peer.purgeState, 1);
    shard.clock.addAndGet(10_000_000_000L);

    for (int index = 0; index < 2; index++) {
      shard.nodes.get(index).saveEntries(List.of());
      shard.nodes.get(index).repairRowsPerSecond = 100_000;
      shard.startNode(index);
    }

    for (TestNode comparer : List.of(node, peer)) {
      waitUntil(() -> comparer.getFigure("repair_passes") > 0);
      assertThat(comparer.getFigure("repair_mismatched_ranges")).isZero();
    }
  }

  @Test
  void databaseRemembersThePurgeWhenTheLogIsDamaged() throws IOException {
    deleteKeys(0, 100);
    PurgeState state = createState();
    purgeTombstones(node, state, 100);
    node.close();
    Files.writeString(node.dataDirectory.resolve("log/purge-state"), "damaged");

    node.openStorage();

    assertThat(node.purgeState).isEqualTo(state);
    assertThat(node.storage.getRecoveredState().diskComplete()).isFalse();
  }

  /** Without the state, the first packet of an intact voter makes the node discard its rows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stateOfTheLogIsForgottenWithRowsFromBeforeThePurge(boolean isDamaged) throws IOException {
    node.purgeState = PurgeState.NONE.replaceIdentity(Generation.UPGRADED_IDENTITY);
    node.saveKeys(0, 100, 10);
    node.close();
    Path olderRows = root.resolve("older");
    TestNode.copyDirectory(node.dataDirectory.resolve("rows"), olderRows);
    // The later log then does not reach back to the older rows.
    DurableFiles.deleteDirectory(node.dataDirectory.resolve("log"));
    node.openStorage();
    deleteKeys(0, 100);
    purgeTombstones(node, createState(), 100);
    node.close();
    if (isDamaged) {
      Files.writeString(node.dataDirectory.resolve("rows/CURRENT"), "damaged");
    } else {
      TestNode.copyDirectory(olderRows, node.dataDirectory.resolve("rows"));
    }

    for (int startCount = 0; startCount < 2; startCount++) {
      node.openStorage();
      assertThat(node.purgeState)
          .isEqualTo(PurgeState.NONE.replaceIdentity(Generation.UPGRADED_IDENTITY));
      node.close();
    }
  }

  @Test
  void stateIsForgottenWithTheBatchThatItReliesOn() throws IOException {
    node.saveKeys(0, 1, 10);
    node.close();
    Path olderDirectory = root.resolve("older");
    TestNode.copyDirectory(node.dataDirectory, olderDirectory);
    node.openStorage();
    node.purgeState = createState();
    deleteKeys(0, 1);
    node.close();
    Files.copy(
        node.dataDirectory.resolve("log/purge-state"), olderDirectory.resolve("log/purge-state"));
    TestNode.copyDirectory(olderDirectory, node.dataDirectory);

    node.openStorage();

    assertThat(node.purgeState)
        .isEqualTo(PurgeState.NONE.replaceIdentity(Generation.UPGRADED_IDENTITY));
  }

  @Test
  void stateFileOfFormat1IsRead() throws IOException {
    node.saveEntries(List.of());
    node.close();
    byte[] content = new byte[45];
    ByteBuffer buffer = ByteBuffer.wrap(content);
    buffer.putLong(4).putLong(3).putLong(2).putLong(1).put((byte) 1).putLong(2);
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, buffer.position());
    buffer.putInt((int) checksum.getValue());
    Files.write(node.dataDirectory.resolve("log/purge-state"), content);

    node.openStorage();

    assertThat(node.purgeState)
        .isEqualTo(new PurgeState(4, 3, 2, 1, true).replaceIdentity(Generation.UPGRADED_IDENTITY));
    assertThat(node.storage.getRecoveredState().diskComplete()).isTrue();
  }

  @Test
  void rowsReplaceNoLogForACursorBeforeTheReaderClock() throws IOException {
    long bound = shard.clock.incrementAndGet();
    long readerClock = shard.clock.addAndGet(10);
    node.purgeState = new PurgeState(bound, readerClock, readerClock, bound, true);
    node.saveKeys(0, 1, 10);
    shard.startNode(1).storage.getRowStore().discardDisk(node.purgeState);
    TestNode rebuilt = shard.startNode(1);
    awaitResult(rebuilt.fetchRows(0));

    var reader = rebuilt.storage.getChangeReader();
    assertThat(reader.wasRebuiltAfter(new ChangePosition(readerClock, 0, 0, 0, 0, 0))).isTrue();
    assertThat(reader.wasRebuiltAfter(new ChangePosition(readerClock - 1, 0, 0, 0, 0, 0)))
        .isFalse();
  }

  /** Starts node 1 with the first 100 rows of node 0. It receives no later write. */
  private TestNode startOutdatedNode() throws IOException {
    TestNode outdated = shard.startNode(1);
    List<Entry> entries = node.createEntries(0, 100, 10);
    node.saveEntries(entries);
    outdated.saveEntries(entries);
    outdated.saveEntries(List.of());
    outdated.lagging = true;
    return outdated;
  }

  private void writeUntilLogIsTrimmed() {
    Path firstSegment = node.dataDirectory.resolve("log/0000000000000001.log");
    waitUntil(
        () -> {
          node.saveKeys(1000, 100, 2000);
          return !Files.exists(firstSegment);
        });
  }

  /** Returns the first version. */
  private long deleteKeys(int firstKeyIndex, int count) {
    List<Entry> tombstones =
        IntStream.range(firstKeyIndex, firstKeyIndex + count)
            .mapToObj(index -> new Entry(createKey(index), null, shard.clock.incrementAndGet()))
            .toList();
    node.saveEntries(tombstones);
    return tombstones.getFirst().getVersion();
  }

  private PurgeState createState() {
    long bound = shard.clock.incrementAndGet();
    return new PurgeState(bound, bound, bound, bound, true)
        .replaceIdentity(Generation.UPGRADED_IDENTITY);
  }

  private static void purgeTombstones(TestNode target, PurgeState state, int expectedCount) {
    requestPurge(target, state);
    awaitPurge(target, expectedCount);
  }

  private static void requestPurge(TestNode target, PurgeState state) {
    target.purgeState = state;
    target.saveEntries(List.of());
    target.storage.getRowStore().purgeTombstones(state);
    target.saveEntries(List.of());
  }

  private static void awaitPurge(TestNode target, int expectedCount) {
    waitUntil(
        () -> target.getFigure("purged_tombstones") > 0 && target.getFigure("purge_running") == 0);
    assertThat(target.getFigure("purged_tombstones")).isEqualTo(expectedCount);
  }
}
