package dev.currant.core.estimator;

/**
 * When a row was last a candidate for an estimate, packed in 32 bits. Zero means no mark.
 *
 * <pre>
 * bits 5-31  shard time in units of 2^20 ns
 * bit  4     whether the key has used the one early estimate that the exposure cap allows
 * bit  3     always set
 * bits 0-2   the budget level if the read was in fact estimated, else 0
 * </pre>
 */
final class ReadMark {
  private static final int TIME_SHIFT = 20;
  private static final int FLAG_BITS = 5;
  private static final int BURST_USED = 16;
  private static final int PRESENT = 8;

  private ReadMark() {}

  static int createMark(long clock, boolean burstUsed, int estimatedLevel) {
    int flags = (burstUsed ? BURST_USED : 0) | PRESENT | estimatedLevel;
    return (int) (clock >>> TIME_SHIFT) << FLAG_BITS | flags;
  }

  /** Returns {@code clock} minus the mark's time, to within 2^20 ns and modulo about 39 hours. */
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

  static int getEstimatedLevel(int mark) {
    return mark & (PRESENT - 1);
  }
}
