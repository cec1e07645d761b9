package dev.currant.core.estimator;

/**
 * When a row was last a candidate for an estimate, packed in 32 bits: shard time in units of 2^20
 * ns in the high 28, then a bit that is always set, then the budget level if the read was in fact
 * estimated, else 0. Zero means no mark.
 */
final class ReadMark {
  private static final int TIME_SHIFT = 20;
  private static final int FLAG_BITS = 4;
  private static final int PRESENT = 8;

  private ReadMark() {}

  static int createMark(long clock, int estimatedLevel) {
    return (int) (clock >>> TIME_SHIFT) << FLAG_BITS | PRESENT | estimatedLevel;
  }

  /** Returns {@code clock} minus the mark's time, to within 2^20 ns and modulo about 78 hours. */
  static long getAgeNanos(int mark, long clock) {
    int difference = ((int) (clock >>> TIME_SHIFT) - (mark >>> FLAG_BITS)) << FLAG_BITS;
    return (long) (difference >> FLAG_BITS) << TIME_SHIFT;
  }

  static int getEstimatedLevel(int mark) {
    return mark & (PRESENT - 1);
  }
}
