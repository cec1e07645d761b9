package dev.currant.core.estimator;

import dev.currant.core.time.Times;

/**
 * The write history of one key, packed in the 64 bits that the row cache keeps beside the record.
 *
 * <pre>
 * bits  0-47  mean interval over the last 1, 4 and 16 writes, in seconds, as three 16-bit floats
 * bits 48-52  the key's risk class just before its last write
 * bits 53-63  1 + milliseconds from that write's stamp to its arrival here; 0 if not applicable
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
  private static final int CLASS_SHIFT = 48;
  private static final int LAG_SHIFT = 53;
  private static final long MAX_LAG_CODE = (1 << (Long.SIZE - LAG_SHIFT)) - 1;
  private static final float MIN_INTERVAL_SECONDS = 1e-6f;

  private WriteHistory() {}

  /**
   * Returns the history after a write.
   *
   * @param lagNanos from the stamp to the arrival, or negative for a write coordinated here
   */
  static long appendWrite(long previousVersion, long previousHistory, long version, long lagNanos) {
    long lagCode = lagNanos < 0 ? 0 : 1 + Math.ceilDiv(lagNanos, Times.MILLISECOND);
    long history = (lagCode > MAX_LAG_CODE ? 0 : lagCode) << LAG_SHIFT;
    if (previousVersion == 0) {
      return history | ((long) UNKNOWN_CLASS << CLASS_SHIFT);
    }
    float interval = Math.max(MIN_INTERVAL_SECONDS, toSeconds(version - previousVersion));
    int previousClass =
        findClass(previousVersion, computeRate(previousHistory, interval), interval);
    history |= (long) previousClass << CLASS_SHIFT;
    for (int scale = 0; scale < 3; scale++) {
      float mean = hasRate(previousHistory) ? getMeanInterval(previousHistory, scale) : interval;
      float weight = 1f / (1 << (2 * scale));
      mean = mean * (1 - weight) + interval * weight;
      // Truncation shortens the interval, which errs toward a higher rate.
      history |=
          (long) (Float.floatToRawIntBits(Math.max(MIN_INTERVAL_SECONDS, mean)) >>> 16)
              << (16 * scale);
    }
    return history;
  }

  /**
   * Returns the highest of n / (span of the last n writes + silence) for n = 1, 4 and 16, in writes
   * per second, or 0 for a key with fewer than two known writes.
   */
  static float computeRate(long history, float silenceSeconds) {
    if (!hasRate(history)) {
      return 0;
    }
    float fast = getMeanInterval(history, 0) + silenceSeconds;
    float medium = getMeanInterval(history, 1) + silenceSeconds / 4;
    float slow = getMeanInterval(history, 2) + silenceSeconds / 16;
    return 1 / Math.min(fast, Math.min(medium, slow));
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

  static int getPreviousClass(long history) {
    return (int) (history >>> CLASS_SHIFT) & 31;
  }

  /** Returns the shard time at which the last write arrived from another coordinator, or 0. */
  static long getArrivalClock(long version, long history) {
    long lagCode = history >>> LAG_SHIFT;
    return lagCode == 0 ? 0 : version + (lagCode - 1) * Times.MILLISECOND;
  }

  static float toSeconds(long nanos) {
    return Math.max(0, nanos) * 1e-9f;
  }

  private static boolean hasRate(long history) {
    return (history & 0xffff) != 0;
  }

  private static float getMeanInterval(long history, int scale) {
    return Float.intBitsToFloat((int) (history >>> (16 * scale)) << 16);
  }
}
