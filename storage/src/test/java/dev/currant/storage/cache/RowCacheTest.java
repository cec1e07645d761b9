package dev.currant.storage.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RowCacheTest {
  private static final int CACHE_BYTES = 2 << 20;
  private static final long DISK_VERSION = 100;

  private final RowCache cache = new RowCache(CACHE_BYTES, true, DISK_VERSION);
  private final Row row = new Row();
  private long lastVersion = DISK_VERSION;

  @AfterEach
  void closeCache() {
    cache.close();
  }

  @Test
  void installBelowTheDiskBoundIsWrittenButNotCached() {
    List<Entry> written = new ArrayList<>();
    cache.installRow(createEntry(1, DISK_VERSION - 1, 10), (_, _, _) -> 0, written::add);

    assertThat(written).hasSize(1);
    assertThat(readRow(1, row)).isFalse();
  }

  @Test
  void bulkRowUpdatesAFullCacheButDoesNotEnterIt() {
    writeKeys(0, 20_000, 200);
    long sequence = cache.getChangeSequence();
    List<Entry> entries =
        List.of(createEntry(0, ++lastVersion, 200), createEntry(-1, lastVersion + 1, 200));
    List<Entry> written = new ArrayList<>();

    entries.forEach(entry -> cache.installBulkRow(entry, (_, _, _) -> 0, written::add));
    cache.fillRow(createEntry(-1, DISK_VERSION, 200), sequence);

    assertThat(written).isEqualTo(entries);
    assertThat(readRow(0, row)).isTrue();
    assertThat(row.version).isEqualTo(lastVersion);
    assertThat(readRow(-1, row)).isFalse();
  }

  @Test
  void fillIsRefusedAfterAnInstallThatItMayHaveMissed() {
    long sequence = cache.getChangeSequence();
    installRow(createEntry(1, 50, 10));

    cache.fillRow(createEntry(1, 40, 10), sequence);
    assertThat(readRow(1, row)).isFalse();

    cache.fillRow(createEntry(1, 50, 10), cache.getChangeSequence());
    assertThat(readRow(1, row)).isTrue();
  }

  @Test
  void importEvictsItsSlotsAndRefusesOverlappingFills() {
    writeKeys(0, 2000, 100);
    BitSet slots = new BitSet();
    slots.set(0, 8000);
    long sequenceBefore = cache.getChangeSequence();

    cache.beginImport(1_000_000);
    cache.fillRow(createEntry(-1, 5, 10), cache.getChangeSequence());
    installRow(createEntry(-2, 999_999, 10));
    cache.endImport(slots);
    cache.fillRow(createEntry(-3, 5, 10), sequenceBefore);

    assertThat(countCachedKeys(-3, 3)).isZero();
    for (int keyIndex = 0; keyIndex < 2000; keyIndex++) {
      assertThat(readRow(keyIndex, row)).isEqualTo(createEntry(keyIndex, 1, 0).getSlot() >= 8000);
    }
  }

  @Test
  void updatesKeepTheMarkAndPassTheHistory() {
    writeKeys(1, 1, 10);
    readRow(1, row);
    cache.writeReadMark(row, -7);
    for (int valueBytes : new int[] {10, 5000, 1}) {
      long previousVersion = lastVersion;
      cache.installRow(
          createEntry(1, ++lastVersion, valueBytes),
          (version, history, _) -> version == previousVersion ? history + 1 : -9,
          _ -> {});
    }

    cache.writeReadMark(row, 8);

    assertThat(readRow(1, row)).isTrue();
    assertThat(row.readMark).isEqualTo(-7);
    assertThat(row.writeHistory).isEqualTo(3);
  }

  @Test
  void hotRowsSurviveABulkLoadWithinTheBudget() {
    writeKeys(0, 20_000, 200);
    writeKeys(-200, 200, 200);
    for (int round = 1; round <= 100; round++) {
      assertThat(countCachedKeys(-200, 200)).isEqualTo(200);
      writeKeys(round * 20_000, 1000, 200);
    }

    assertThat(cache.getUsedBytes()).isBetween(CACHE_BYTES * 3L / 4, (long) CACHE_BYTES);
  }

  @Test
  void rowsThatFitStayCachedWhileTheirSizesChange() {
    Random random = new Random(1);
    writeKeys(0, 2000, 100);
    for (int step = 0; step < 200_000; step++) {
      writeKeys(random.nextInt(1000), 1, random.nextInt(1000));
    }

    assertThat(countCachedKeys(0, 2000)).isGreaterThan(1900);
  }

  @Test
  void populatingPagesKeepsEveryRowUpToTheEndOfTheMemory() {
    for (int keyIndex = 0; keyIndex < CACHE_BYTES / 50; keyIndex += 100) {
      writeKeys(keyIndex, 100, 100);
      cache.populateUpcomingPages();
      assertThat(countCachedKeys(keyIndex, 100)).isEqualTo(100);
    }
  }

  @Test
  void tinyRowsAreBoundedByTheIndex() {
    writeKeys(0, 100_000, 0);

    assertThat(cache.getRowCount()).isBetween(10_000L, CACHE_BYTES / 128L);
    assertThat((long) countCachedKeys(0, 100_000)).isEqualTo(cache.getRowCount());
  }

  @Test
  void lockFreeReadsAreConsistentWhileMemoryIsReusedAndReleased() {
    int keyCount = 5000;
    AtomicLongArray installedVersions = new AtomicLongArray(keyCount);
    AtomicBoolean finished = new AtomicBoolean();
    List<CompletableFuture<Long>> readers = new ArrayList<>();
    for (int seed = 0; seed < 6; seed++) {
      Random random = new Random(seed);
      readers.add(
          CompletableFuture.supplyAsync(
              () -> checkReads(random, installedVersions, finished), Thread.ofPlatform()::start));
    }
    Random random = new Random(99);
    for (int step = 0; step < 1_000_000; step++) {
      int keyIndex = pickSkewedKey(random, keyCount);
      long version = ++lastVersion;
      installRow(createEntry(keyIndex, version, computeValueBytes(version)));
      installedVersions.set(keyIndex, version);
    }
    cache.close();
    finished.set(true);

    assertThat(readers.stream().mapToLong(CompletableFuture::join).sum()).isPositive();
    assertThat(countCachedKeys(0, keyCount)).isZero();
  }

  /** Returns the number of hits. */
  private long checkReads(Random random, AtomicLongArray versions, AtomicBoolean finished) {
    Row copy = new Row();
    RowPrefetcher prefetcher = cache.createPrefetcher();
    long hitCount = 0;
    while (!finished.get()) {
      int keyIndex = pickSkewedKey(random, versions.length());
      byte[] key = createKey(keyIndex);
      prefetcher.addKey(key, 0, key.length);
      long minimumVersion = versions.get(keyIndex);
      if (readRow(keyIndex, copy)) {
        hitCount++;
        Entry expected = createEntry(keyIndex, copy.version, computeValueBytes(copy.version));
        assertThat(copy.version).isGreaterThanOrEqualTo(minimumVersion);
        assertThat(Arrays.mismatch(copy.copyValue(), expected.getValue())).isEqualTo(-1);
        cache.writeReadMark(copy, -1);
      }
    }
    return hitCount;
  }

  private static int pickSkewedKey(Random random, int keyCount) {
    return (int) Math.pow(keyCount, random.nextDouble()) - 1;
  }

  private static int computeValueBytes(long version) {
    return version % 997 == 0 ? 100_000 : (int) (version * 31 % 2000);
  }

  private static byte[] createKey(int keyIndex) {
    return ("catalog:" + keyIndex).getBytes(UTF_8);
  }

  private static Entry createEntry(int keyIndex, long version, int valueBytes) {
    byte[] value = new byte[valueBytes];
    Arrays.fill(value, (byte) (version + keyIndex));
    return new Entry(createKey(keyIndex), value, version);
  }

  private void installRow(Entry entry) {
    cache.installRow(entry, (_, _, _) -> 0, _ -> {});
  }

  private void writeKeys(int firstKeyIndex, int count, int valueBytes) {
    for (int index = 0; index < count; index++) {
      installRow(createEntry(firstKeyIndex + index, ++lastVersion, valueBytes));
    }
  }

  private boolean readRow(int keyIndex, Row target) {
    byte[] key = createKey(keyIndex);
    return cache.readRow(key, 0, key.length, target);
  }

  private int countCachedKeys(int firstKeyIndex, int count) {
    return (int)
        IntStream.range(firstKeyIndex, firstKeyIndex + count)
            .filter(keyIndex -> readRow(keyIndex, row))
            .count();
  }
}
