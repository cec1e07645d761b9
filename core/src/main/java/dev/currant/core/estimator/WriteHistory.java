package dev.currant.core.estimator;

/**
 * The write history of one key, packed in the 64 bits that the row cache keeps beside the record. A
 * write only shifts an interval in; the few reads that are scored do the arithmetic.
 *
 * <pre>
 * bits  0-49  the last 5 intervals between writes, newest first, as 10-bit floats; 0 if unknown
 * bits 53-63  1 + the lag from the last write's stamp to its arrival here, in 2^20 ns; 0 if none
 * </pre>
 */
final class WriteHistory {
  /** Classes below this are by write rate, in powers of two from 2^-10 per second. */
  static final int FIRST_SILENCE_CLASS = 14;

  /** Classes from {@link #FIRST_SILENCE_CLASS} are by time since the write, in powers of four. */
  static final int NEVER_WRITTEN_CLASS = FIRST_SILENCE_CLASS + 6;

  /** The previous class of a key that was not cached: any of the classes without a rate. */
  static final int UNKNOWN_CLASS = NEVER_WRITTEN_CLASS + 1;

  static final int CLASS_COUNT = UNKNOWN_CLASS + 1;

  private static final int LOWEST_RATE_EXPONENT = -10;
  private static final int LAG_SHIFT = 53;
  private static final int LAG_UNIT_SHIFT = 20;
  private static final long MAX_LAG_CODE = (1 << (Long.SIZE - LAG_SHIFT)) - 1;

  /** One more interval is kept, for the rate before the last write. */
  private static final int RATE_INTERVAL_COUNT = 4;

  static final int MAX_INTERVAL_COUNT = RATE_INTERVAL_COUNT + 1;

  private static final int INTERVAL_BITS = 10;
  private static final int INTERVAL_MASK = (1 << INTERVAL_BITS) - 1;
  private static final long ALL_INTERVALS_MASK = (1L << (INTERVAL_BITS * MAX_INTERVAL_COUNT)) - 1;

  /** An interval keeps 4 of a float's 23 mantissa bits. */
  private static final int DROPPED_MANTISSA_BITS = 19;

  /** The true interval is at most this many times the stored one. */
  static final float MAX_TRUNCATION_FACTOR = 1 + 1f / 16;

  /** Makes the code of 1 ns positive, and that of the longest interval fit 10 bits. */
  private static final int INTERVAL_BIAS = 126 << 4;

  private WriteHistory() {}

  /**
   * Returns the history after a write, whose {@code version} exceeds {@code previousVersion}.
   *
   * @param lagNanos from the stamp to the arrival, or negative for a write coordinated here
   */
  static long appendWrite(long previousVersion, long previousHistory, long version, long lagNanos) {
    // Rounds up. The unsigned shift takes a negative lag past the maximum.
    long lagCode = 2 + (lagNanos >>> LAG_UNIT_SHIFT);
    // Truncation shortens the interval, which errs toward a higher rate.
    int floatBits = Float.floatToRawIntBits((float) (version - previousVersion));
    long intervals =
        (previousHistory << INTERVAL_BITS)
            | ((floatBits >>> DROPPED_MANTISSA_BITS) - INTERVAL_BIAS);
    // Masks instead of branches, which would be mispredicted for a third of all writes.
    long lagMask = (lagCode - MAX_LAG_CODE - 1) >> 63;
    long intervalMask = (-previousVersion >> 63) & ALL_INTERVALS_MASK;
    return ((lagCode & lagMask) << LAG_SHIFT) | (intervals & intervalMask);
  }

  /**
   * Returns the higher of n / (span of the last n writes + silence) for n = 1 and 4, in writes per
   * second, or 0 for a key with fewer than two known writes. The oldest known interval stands for
   * the unknown ones.
   */
  static float computeRate(long history, float silenceSeconds) {
    if (!hasRate(history)) {
      return 0;
    }
    float lastInterval = getLastIntervalSeconds(history);
    float interval = lastInterval;
    float span = lastInterval;
    for (int index = 1; index < RATE_INTERVAL_COUNT; index++) {
      long earlierHistory = history >>> (INTERVAL_BITS * index);
      interval = hasRate(earlierHistory) ? getLastIntervalSeconds(earlierHistory) : interval;
      span += interval;
    }
    float recentMean = lastInterval + silenceSeconds;
    float overallMean = (span + silenceSeconds) / RATE_INTERVAL_COUNT;
    return 1 / Math.min(recentMean, overallMean);
  }

  static int findClass(long version, float rate, float silenceSeconds) {
    if (rate > 0) {
      return Math.clamp(Math.getExponent(rate) - LOWEST_RATE_EXPONENT, 0, FIRST_SILENCE_CLASS - 1);
    }
    if (version == 0) {
      return NEVER_WRITTEN_CLASS;
    }
    int powerOfFour = (Math.getExponent(silenceSeconds) + 2) >> 1;
    return Math.clamp(
        FIRST_SILENCE_CLASS + powerOfFour, FIRST_SILENCE_CLASS, NEVER_WRITTEN_CLASS - 1);
  }

  /** Returns the key's risk class just before its last write, which has {@code version}. */
  static int findPreviousClass(long version, long history) {
    if (!hasRate(history)) {
      return UNKNOWN_CLASS;
    }
    float silence = getLastIntervalSeconds(history);
    return findClass(version, computeRate(history >>> INTERVAL_BITS, silence), silence);
  }

  /** Returns the shard time at which the last write arrived from another coordinator, or 0. */
  static long getArrivalClock(long version, long history) {
    long lagCode = history >>> LAG_SHIFT;
    return lagCode == 0 ? 0 : version + ((lagCode - 1) << LAG_UNIT_SHIFT);
  }

  static int countIntervals(long history) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(history & ALL_INTERVALS_MASK);
    return (bitCount + INTERVAL_BITS - 1) / INTERVAL_BITS;
  }

  /** Returns a known interval. The newest has the index 0. */
  static float getIntervalNanos(long history, int index) {
    int code = (int) (history >>> (INTERVAL_BITS * index)) & INTERVAL_MASK;
    return Float.intBitsToFloat((code + INTERVAL_BIAS) << DROPPED_MANTISSA_BITS);
  }

  /** Returns the time from the oldest known write to the last one. */
  static long sumIntervalNanos(long history) {
    long sumNanos = 0;
    for (int index = countIntervals(history) - 1; index >= 0; index--) {
      sumNanos += (long) getIntervalNanos(history, index);
    }
    return sumNanos;
  }

  static float toSeconds(long nanos) {
    return Math.max(0, nanos) * 1e-9f;
  }

  private static boolean hasRate(long history) {
    return (history & INTERVAL_MASK) != 0;
  }

  private static float getLastIntervalSeconds(long history) {
    return getIntervalNanos(history, 0) * 1e-9f;
  }
}
