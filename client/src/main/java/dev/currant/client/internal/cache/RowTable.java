package dev.currant.client.internal.cache;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Rows by key hash, bounded in bytes. It has segments because resizing one large table would stall
 * the I/O thread (journal/near-cache.md). Thread-safe.
 */
final class RowTable {
  /** Holds a few of the largest rows, and so few small ones that a resize is short. */
  private static final long MIN_SEGMENT_BYTES = 4 << 20;

  private static final int MAX_SEGMENT_COUNT = 1 << 14;

  private final RowSegment[] segments;

  RowTable(long maxBytes, long randomSeed) {
    SplittableRandom random = new SplittableRandom(randomSeed);
    segments =
        new RowSegment
            [(int) Math.max(1, Math.min(MAX_SEGMENT_COUNT, maxBytes / MIN_SEGMENT_BYTES))];
    Arrays.setAll(segments, index -> new RowSegment(maxBytes / segments.length, random.split()));
  }

  /** Takes no lock, and may miss a row that another thread is moving. */
  @Nullable CachedRow peekRow(long hash) {
    return getSegment(hash).peekRow(hash);
  }

  @Nullable CachedRow getRow(long hash) {
    return getSegment(hash).getRow(hash);
  }

  /** Replaces any row with the same hash, even if {@code row} is too large to be kept. */
  void putRow(CachedRow row) {
    getSegment(row.hash).putRow(row);
  }

  void removeRow(long hash) {
    getSegment(hash).removeRow(hash);
  }

  private RowSegment getSegment(long hash) {
    return segments[(int) (((hash >>> Integer.SIZE) * segments.length) >>> Integer.SIZE)];
  }
}
