package dev.currant.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.Row;
import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import dev.currant.storage.rows.RowCodec;
import dev.currant.storage.rows.ScanPage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.Test;

class RowStoreTest extends SingleNodeFixture {
  @Test
  void highestVersionWinsInEveryOrderAcrossRestarts() throws IOException {
    node.cacheBytes = 1 << 20;
    node.openStorage();
    List<Entry> entries = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < 2000; keyIndex++) {
      // The versions differ in the sign bit of a byte, and the lowest has the greatest value.
      entries.add(TestNode.createEntry(keyIndex, 0x7f, 900));
      entries.add(TestNode.createEntry(keyIndex, keyIndex % 2 == 0 ? 0x80 : 0x101, 0));
      entries.add(new Entry(TestNode.createKey(keyIndex), null, 0x100));
    }
    Collections.shuffle(entries, new Random(1));
    for (int part = 0; part < 3; part++) {
      node.restartStorage();
      node.saveEntries(entries.subList(part * 2000, part * 2000 + 2000));
    }

    for (int start = 0; start < 2; start++) {
      for (int keyIndex = 0; keyIndex < 2000; keyIndex++) {
        Row row = node.readRow(keyIndex);
        assertThat(row.version).isEqualTo(keyIndex % 2 == 0 ? 0x100 : 0x101);
        assertThat(row.valueLength).isEqualTo(keyIndex % 2 == 0 ? Row.NO_VALUE : 0);
      }
      node.restartStorage();
    }
  }

  @Test
  void writtenAndMissingRowsAreCacheHits() throws IOException {
    node.openStorage();
    node.saveKeys(0, 10_000, 200);
    for (int keyIndex = 0; keyIndex < 10_000; keyIndex++) {
      assertThat(node.readRow(keyIndex).writeHistory).isEqualTo(1);
    }
    assertThat(node.getFigure("cache_disk_reads")).isZero();

    assertThat(node.readRow(-1).version).isZero();
    assertThat(node.readRow(-1).valueLength).isEqualTo(Row.NO_VALUE);
    assertThat(node.getFigure("cache_disk_reads")).isEqualTo(1);

    node.restartStorage();
    TestNode.waitUntil(() -> node.getFigure("cache_warming") == 0);
    assertThat(node.getFigure("cache_rows")).isEqualTo(10_000);
  }

  @Test
  void largestKeyAndValueAreReadableWithAnyCacheSize() throws IOException {
    for (long cacheBytes : new long[] {1 << 20, 64 << 20}) {
      node.cacheBytes = cacheBytes;
      node.openStorage();
      node.saveKeys(0, 1, 10);
      Entry large = node.createEntries(0, 1, Limits.MAX_VALUE_BYTES).getFirst();
      byte[] longKey = new byte[Limits.MAX_KEY_BYTES];
      node.saveEntries(List.of(large, new Entry(longKey, large.getValue(), large.getVersion())));

      assertThat(node.readRow(0).copyValue()).isEqualTo(large.getValue());
      CompletableFuture<Row> loaded = new CompletableFuture<>();
      node.storage.getRowStore().loadRow(longKey, loaded::complete);
      assertThat(TestNode.awaitResult(loaded).copyValue()).isEqualTo(large.getValue());
      node.restartStorage();
      assertThat(node.readRow(0).copyValue()).isEqualTo(large.getValue());
      node.close();
    }
  }

  /** The cache holds a small part of the keys, so misses, evictions and installs race. */
  @Test
  void concurrentReadsNeverSeeOldOrMixedRows() throws IOException {
    node.cacheBytes = 1 << 20;
    node.openStorage();
    int keyCount = 3000;
    AtomicLongArray minimumVersions = new AtomicLongArray(keyCount);
    AtomicBoolean finished = new AtomicBoolean();
    List<CompletableFuture<Void>> readers = new ArrayList<>();
    for (int seed = 0; seed < 4; seed++) {
      Random random = new Random(seed);
      readers.add(
          CompletableFuture.runAsync(
              () -> {
                while (!finished.get()) {
                  checkRead(random.nextInt(1 + random.nextInt(keyCount)), minimumVersions);
                }
              },
              Thread.ofPlatform()::start));
    }
    Random random = new Random(9);
    for (long step = 1; step <= 300_000; step++) {
      int keyIndex = random.nextInt(1 + random.nextInt(keyCount));
      // Versions arrive out of order, often below those of evicted rows.
      long version = (step + random.nextInt(20_000)) << 20 | step;
      node.installEntry(TestNode.createEntry(keyIndex, version, computeValueBytes(version)));
      minimumVersions.accumulateAndGet(keyIndex, version, Math::max);
    }
    finished.set(true);
    readers.forEach(TestNode::awaitResult);

    assertThat(node.getFigure("cache_disk_reads")).isPositive();
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      assertThat(node.readRow(keyIndex).version).isEqualTo(minimumVersions.get(keyIndex));
    }
  }

  @Test
  void scanReturnsEachLiveRowOnceDespiteWrites() throws IOException {
    node.openStorage();
    List<String> expectedKeys = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      String key = index % 2 == 0 ? "{tag}" + index : "key" + index;
      byte[] value = index % 3 == 0 ? null : new byte[0];
      node.installEntry(new Entry(key.getBytes(UTF_8), value, 5));
      if (value != null) {
        expectedKeys.add(key);
      }
    }

    List<String> keys = new ArrayList<>();
    for (long cursor = 0; cursor != RowCodec.END_POSITION; ) {
      ScanPage page = node.storage.scanRows(cursor, Slots.SLOT_COUNT, 25);
      assertThat(page.rows().size()).isLessThanOrEqualTo(25);
      page.rows().forEach(row -> keys.add(new String(row.getKey(), UTF_8)));
      cursor = page.nextCursor();
      node.installEntry(new Entry(("{tag}new" + cursor).getBytes(UTF_8), new byte[0], 6));
    }

    keys.removeIf(key -> key.contains("new"));
    assertThat(keys).containsExactlyInAnyOrderElementsOf(expectedKeys);
    assertThatThrownBy(() -> node.storage.scanRows(-1, 1, 1)).hasMessageContaining("cursor -1");
  }

  @Test
  void readsContinueWhileTheLogIsStalled() throws IOException {
    Semaphore flushPermits = new Semaphore(2);
    node.flusher = channel -> flushPermits.acquireUninterruptibly();
    node.openStorage();
    node.saveKeys(0, 1, 10);

    CompletableFuture<Void> durable =
        node.submitBatch(new LogBatch(9000, 9000, 9000, true, List.of(), List.of()));
    node.installEntry(TestNode.createEntry(1, 8000, 20));

    assertThat(node.readRow(1).valueLength).isEqualTo(20);
    assertThat(node.readRow(2).version).isZero();
    assertThat(durable).isNotDone();
    flushPermits.release();
    TestNode.awaitResult(durable);
  }

  @Test
  void closingDuringScansAndLoadsEndsThemAndLeaksNoFiles() throws Exception {
    node.cacheBytes = 1 << 20;
    node.openStorage();
    node.saveKeys(0, 20_000, 200);
    node.close();
    int fileCount = countOpenFiles();
    for (int round = 0; round < 10; round++) {
      node.openStorage();
      NodeStorage storage = node.storage;
      CountDownLatch started = new CountDownLatch(1);
      CompletableFuture<IOException> scanFailure =
          CompletableFuture.supplyAsync(() -> scanUntilFailure(storage, started));
      started.await();
      AtomicInteger callbackCount = new AtomicInteger();
      for (int keyIndex = 0; keyIndex < 2000; keyIndex++) {
        storage
            .getRowStore()
            .loadRow(TestNode.createKey(keyIndex), _ -> callbackCount.addAndGet(1));
      }

      storage.close();

      assertThat(TestNode.awaitResult(scanFailure)).isNotNull();
      TestNode.waitUntil(() -> callbackCount.get() == 2000);
      assertThat(node.readRow(0)).isNull();
      assertThat(node.failure).isNotDone();
    }
    assertThat(countOpenFiles()).isLessThan(fileCount + 10);
  }

  private static IOException scanUntilFailure(NodeStorage storage, CountDownLatch started) {
    try {
      while (true) {
        started.countDown();
        storage.computeDigest();
      }
    } catch (IOException error) {
      return error;
    }
  }

  private static int countOpenFiles() {
    return Path.of("/dev/fd").toFile().list().length;
  }

  private static int computeValueBytes(long version) {
    return (int) (version % 1999);
  }

  private void checkRead(int keyIndex, AtomicLongArray minimumVersions) {
    long minimumVersion = minimumVersions.get(keyIndex);
    Row row = node.readRow(keyIndex);
    node.storage.getRowStore().writeReadMark(row, keyIndex);
    assertThat(row.version).isGreaterThanOrEqualTo(minimumVersion);
    assertThat(row.readMark).isIn(0, keyIndex);
    if (row.version > 0) {
      Entry expected = TestNode.createEntry(keyIndex, row.version, computeValueBytes(row.version));
      assertThat(row.copyValue()).isEqualTo(expected.getValue());
    }
    minimumVersions.accumulateAndGet(keyIndex, row.version, Math::max);
  }
}
