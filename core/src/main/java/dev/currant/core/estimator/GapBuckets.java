package dev.currant.core.estimator;

import dev.currant.core.time.Times;

/** Rounds a gap up to one of a few lengths, for which the model is computed in advance. */
final class GapBuckets {
  private static final int[] UPPER_EDGE_MILLIS = {
    1, 2, 4, 8, 12, 16, 20, 24, 32, 40, 48, 64, 80, 128, 192, 256
  };

  static final int COUNT = UPPER_EDGE_MILLIS.length;
  static final long MAX_NANOS = UPPER_EDGE_MILLIS[COUNT - 1] * Times.MILLISECOND;

  private static final byte[] BUCKET_BY_MILLIS = buildLookupTable();

  private GapBuckets() {}

  /** {@code gapNanos} must not exceed {@link #MAX_NANOS}; a negative gap is in the first bucket. */
  static int findBucket(long gapNanos) {
    return BUCKET_BY_MILLIS[(int) (Math.max(0, gapNanos - 1) / Times.MILLISECOND)];
  }

  private static byte[] buildLookupTable() {
    byte[] table = new byte[UPPER_EDGE_MILLIS[COUNT - 1]];
    byte bucket = 0;
    for (int millis = 0; millis < table.length; millis++) {
      if (millis >= UPPER_EDGE_MILLIS[bucket]) {
        bucket++;
      }
      table[millis] = bucket;
    }
    return table;
  }
}
