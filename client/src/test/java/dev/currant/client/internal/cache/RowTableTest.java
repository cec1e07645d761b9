package dev.currant.client.internal.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.SessionToken;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowTableTest {
  private static final VersionTracker TRACKER =
      new VersionTracker(new SessionToken("test", 3), null, 0);
  private static final int MAX_BYTES = 1 << 18;

  private final RowTable table = new RowTable(MAX_BYTES, /* randomSeed= */ 1);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void behavesLikeAMapBelowItsLimit() {
    CachedRow[] expectedRows = new CachedRow[500];
    for (int step = 0; step < 100_000; step++) {
      int hash = random.nextInt(expectedRows.length);
      assertThat(table.peekRow(hash)).isSameAs(expectedRows[hash]);
      boolean isGrowing = step / 5_000 % 2 == 0;
      if (random.nextDouble() < (isGrowing ? 0.9 : 0.05)) {
        expectedRows[hash] = putRow(hash, 10);
      } else {
        expectedRows[hash] = null;
        table.removeRow(hash);
      }
    }
  }

  @Test
  void sizeStaysNearTheLimitWhileRowSizesChange() {
    for (int maxValueBytes : new int[] {100, 50_000, 100}) {
      for (int step = 0; step < 20_000; step++) {
        putRow(random.nextInt(5_000), random.nextInt(maxValueBytes));
      }
      assertThat(listRows(0, 5_000).mapToInt(row -> row.sizeBytes).sum())
          .isBetween(MAX_BYTES * 3 / 4, MAX_BYTES);
    }
  }

  @Test
  void segmentMovesNoMoreThanAFewHundredRowsWhileItFills() {
    RowSegment segment = new RowSegment(4 << 20, random);
    int earlySlotCount = 0;
    for (int rowIndex = 0; rowIndex < 40_000; rowIndex++) {
      segment.putRow(createRow(random.nextLong(), random.nextInt(100, 500)));
      earlySlotCount = rowIndex == 300 ? segment.getSlotCount() : earlySlotCount;
    }
    assertThat(segment.getSlotCount()).isEqualTo(earlySlotCount);
  }

  @Test
  void oversizedRowRemovesOnlyItsOlderVersion() {
    putRow(0, 10);
    CachedRow otherRow = putRow(1, 10);
    putRow(0, MAX_BYTES);
    assertThat(listRows(0, 2)).containsExactly(otherRow);
  }

  @Test
  void usedRowsSurviveAScanAndAreEvictedOnceUnused() {
    LongStream.range(0, 100).forEach(hash -> putRow(hash, 100));
    for (long hash = 100; hash < 20_000; hash++) {
      putRow(hash, 100);
      putRow(hash, 100);
      listRows(hash % 100, hash % 100 + 1).forEach(CachedRow::countUse);
    }
    assertThat(listRows(0, 100).count()).isGreaterThan(90);
    LongStream.range(40_000, 2_000_000).forEach(index -> putRow(index / 2, 100));
    assertThat(listRows(0, 100)).isEmpty();
  }

  @Test
  void fullTableAdmitsAKeyAtItsSecondOffer() {
    LongStream.range(0, 2_000).forEach(hash -> putRow(2 * hash + 1, 100));
    putRow(2, 100);
    assertThat(table.getRow(2)).isNull();
    CachedRow row = putRow(2, 100);
    assertThat(table.getRow(2)).isSameAs(row);
  }

  @Test
  void getRowFindsEveryRowWhileAnotherThreadMovesIt() {
    CompletableFuture<Void> otherThread = CompletableFuture.runAsync(() -> cycleRows(0));
    cycleRows(1_000);
    otherThread.join();
  }

  private void cycleRows(long firstHash) {
    for (int round = 0; round < 20_000; round++) {
      LongStream.range(firstHash, firstHash + 8).forEach(hash -> putRow(hash, 0));
      for (long hash = firstHash; hash < firstHash + 8; hash++) {
        assertThat(table.getRow(hash)).isNotNull();
        table.removeRow(hash);
      }
    }
  }

  private Stream<CachedRow> listRows(long startHash, long endHash) {
    return LongStream.range(startHash, endHash).mapToObj(table::getRow).filter(Objects::nonNull);
  }

  private CachedRow putRow(long hash, int valueBytes) {
    CachedRow row = createRow(hash, valueBytes);
    table.putRow(row);
    return row;
  }

  private static CachedRow createRow(long hash, int valueBytes) {
    return new CachedRow(
        TRACKER, new byte[0], hash, new byte[valueBytes], 8, new Renewal(new Lease(0, 0, 0, 0)));
  }
}
