package dev.currant.core.estimator;

/**
 * When a row was last a candidate for an estimate, packed in 32 bits. Zero means no mark.
 *
 * <pre>
 * bits 2-31  shard time in units of 2^20 ns
 * bit  1     whether the key has used the one early estimate that the exposure cap allows
 * bit  0     always set
 * </pre>
 */
final class ReadMark {
  private static final int TIME_SHIFT = 20;
  private static final int FLAG_BITS = 2;
  private static final int BURST_USED = 2;
  private static final int PRESENT = 1;

  private ReadMark() {}

  static int createMark(long clock, boolean burstUsed) {
    int flags = (burstUsed ? BURST_USED : 0) | PRESENT;
    return (int) (clock >>> TIME_SHIFT) << FLAG_BITS | flags;
  }

  /** Returns {@code clock} minus the mark's time, to within 2^20 ns and modulo about 13 days. */
  static long getAgeNanos(int mark, long clock) {
    int difference = ((int) (clock >>> TIME_SHIFT) - (mark >>> FLAG_BITS)) << FLAG_BITS;
    return (long) (difference >> FLAG_BITS) << TIME_SHIFT;
  }

  /** Returns the absolute age, or {@link Long#MAX_VALUE} without a mark. */
  static long getDistanceNanos(int mark, long clock) {
    return mark == 0 ? Long.MAX_VALUE : Math.abs(getAgeNanos(mark, clock));
  }

  static boolean isBurstUsed(int mark) {
    return (mark & BURST_USED) != 0;
  }
}
