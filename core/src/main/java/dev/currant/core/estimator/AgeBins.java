package dev.currant.core.estimator;

import dev.currant.protocol.Versions;

/**
 * The logarithmic axis of a survival curve: the age of a row's version, from 0 to 834 days. A
 * position on it is a bin index with {@link #FRACTION_BITS} of fraction, taken from a double's
 * bits.
 */
final class AgeBins {
  static final int BINS_PER_OCTAVE = 8;
  static final int OCTAVE_COUNT = 34;
  static final int COUNT = BINS_PER_OCTAVE * OCTAVE_COUNT;

  /** Added to each age, so that the axis starts at 0. */
  static final long OFFSET_NANOS = 1L << 22;

  static final int FRACTION_BITS = 49;

  private static final long FIRST_BITS = Double.doubleToRawLongBits((double) OFFSET_NANOS);
  private static final long MAX_POSITION = ((long) COUNT << FRACTION_BITS) - 1;

  /** Older versions get this age, which leaves the rest of the axis for the gap. */
  private static final long MAX_AGE_NANOS = 1L << 52;

  /**
   * A key without a version has no age. At this one, its prior hazard is one write in 9 minutes.
   */
  private static final long NEVER_WRITTEN_AGE_NANOS = 1L << 39;

  private AgeBins() {}

  /** Returns the age of {@code version} at {@code clock}; a later version has the age 0. */
  static long computeAge(long version, long clock) {
    return Versions.isWritten(version)
        ? Math.clamp(clock - Versions.getStamp(version), 0, MAX_AGE_NANOS)
        : NEVER_WRITTEN_AGE_NANOS;
  }

  /** {@code ageNanos} must not be negative. */
  static long findPosition(long ageNanos) {
    long bits = Double.doubleToRawLongBits((double) (ageNanos + OFFSET_NANOS));
    return Math.min(bits - FIRST_BITS, MAX_POSITION);
  }

  static int getBin(long position) {
    return (int) (position >>> FRACTION_BITS);
  }

  /** Returns the part of its bin, from 0 to 1, that lies below {@code position}. */
  static double getFraction(long position) {
    return (double) (position & ((1L << FRACTION_BITS) - 1)) * 0x1p-49;
  }

  static double getStartAgeNanos(int bin) {
    return Double.longBitsToDouble(FIRST_BITS + ((long) bin << FRACTION_BITS)) - OFFSET_NANOS;
  }
}
