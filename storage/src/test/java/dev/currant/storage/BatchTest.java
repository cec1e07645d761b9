package dev.currant.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.spi.RowBatchTransport;
import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import dev.currant.storage.peer.PeerNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchTest {
  private static final int KEY_COUNT = 30_000;

  @TempDir Path root;

  /** 60 MB pass through a 1 MiB cache, so most reads meet a buffer or a sorted file. */
  @Test
  void loadKeepsEachKeysHighestVersionBeforeAndAfterACrash() throws IOException {
    Random random = new Random(1);
    Entry[] expectedRows = new Entry[KEY_COUNT];
    try (TestNode node = new TestNode(root, "a0", new AtomicLong(1L << 40));
        TestNode crashed = new TestNode(root.resolve("crashed"), "a0", node.clock)) {
      node.cacheBytes = 1 << 20;
      node.openStorage();
      for (int round = 0; round < 10; round++) {
        List<EntryBatch> batches = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
          // Versions do not follow the order of arrival.
          long version = ((long) random.nextInt(1 << 16) * 500 + round * 50L + index) << 12;
          batches.add(createBatch(random, version, expectedRows));
        }
        saveBatches(node, batches);
      }
      assertRows(node, expectedRows);
      node.computeDigest();
      node.restartStorage();
      assertRows(node, expectedRows);

      saveBatches(node, List.of(createBatch(random, 1L << 39, expectedRows)));
      Files.createDirectories(crashed.dataDirectory.getParent());
      TestNode.copyDirectory(node.dataDirectory, crashed.dataDirectory);
      Path leftover = Files.writeString(crashed.dataDirectory.resolve("rows/0.sorted"), "torn");
      crashed.openStorage();
      assertRows(crashed, expectedRows);
      assertThat(leftover).doesNotExist();
    }
  }

  @Test
  void batchesReachAPeerAgainAfterItRestarts() throws IOException {
    try (TestShard shard = new TestShard(root)) {
      RowBatchTransport transport =
          shard
              .startNode(0)
              .storage
              .createBatchTransport(
                  new PeerNetwork(0, shard.addresses, TestShard.FINGERPRINT, shard));
      RowBatch rows = new RowBatch(0);
      rows.tryAddRow(TestNode.createKey(7), new byte[Limits.MAX_VALUE_BYTES], 0);

      for (long stagingId : List.of(1L, 2L)) {
        TestNode receiver = shard.startNode(1);
        TestNode.waitUntil(
            () -> {
              transport.sendBatch(1, stagingId, rows);
              return receiver.stagedBatches.containsKey(stagingId);
            });
        Entry row = receiver.stagedBatches.get(stagingId).createEntry(0, 1);
        assertThat(row.getKey()).isEqualTo(TestNode.createKey(7));
        assertThat(row.getValue()).hasSize(Limits.MAX_VALUE_BYTES);
      }
    }
  }

  private static EntryBatch createBatch(Random random, long version, Entry[] expectedRows) {
    RowBatch rows = new RowBatch(0);
    while (true) {
      int keyIndex = random.nextInt(random.nextInt(10) == 0 ? 3 : KEY_COUNT);
      byte[] key = TestNode.createKey(keyIndex);
      byte[] value = null;
      if (random.nextInt(20) != 0) {
        value = new byte[random.nextInt(random.nextInt(2_000) == 0 ? 200_000 : 1_000)];
        random.nextBytes(value);
      }
      long rowVersion = EntryBatch.computeRowVersion(version, rows.getRowCount());
      if (!rows.tryAddRow(key, value, Slots.computeSlot(key))) {
        return new EntryBatch(rows, 0, version);
      }
      if (expectedRows[keyIndex] == null || rowVersion > expectedRows[keyIndex].getVersion()) {
        expectedRows[keyIndex] = new Entry(key, value, rowVersion);
      }
    }
  }

  private static void saveBatches(TestNode node, List<EntryBatch> batches) {
    long clock = node.clock.incrementAndGet();
    TestNode.awaitResult(
        node.submitBatch(new LogBatch(clock, clock, clock, true, List.of(), batches)));
    batches.forEach(batch -> node.storage.getRowStore().installRows(batch, (_, _, _) -> 0));
  }

  private static void assertRows(TestNode node, Entry[] expectedRows) {
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex += keyIndex < 3 ? 1 : 3) {
      Entry expected = expectedRows[keyIndex];
      Row row = node.readRow(keyIndex);
      assertThat(row.version).isEqualTo(expected == null ? 0 : expected.getVersion());
      assertThat(row.copyValue()).isEqualTo(expected == null ? null : expected.getValue());
    }
  }
}
