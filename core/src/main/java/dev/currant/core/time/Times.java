package dev.currant.core.time;

import java.util.Locale;

/** Units and sentinels for times in nanoseconds. */
public final class Times {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  /** Earlier than any time, and far enough from the limit of {@code long} for arithmetic. */
  public static final long DISTANT_PAST = -(1L << 61);

  /** Later than any monotonic time, and far enough from the limit of {@code long}. */
  public static final long DISTANT_FUTURE = 1L << 61;

  private Times() {}

  /** Formats a duration in milliseconds, or as infinite if it involves a sentinel. */
  public static String formatMillis(long nanos) {
    if (Math.abs(nanos) > DISTANT_FUTURE / 2) {
      return nanos > 0 ? "inf" : "-inf";
    }
    return String.format(Locale.ROOT, "%.2f", (double) nanos / MILLISECOND);
  }

  /** Returns the most that NTP slews one clock in {@code elapsedNanos}: chrony's 83,333 ppm. */
  public static long computeMaxSlew(long elapsedNanos) {
    return elapsedNanos / 12;
  }

  /** As {@link #computeMaxSlew}, for a time that the fast clock itself has measured. */
  public static long computeMaxGain(long measuredNanos) {
    return measuredNanos / 13;
  }

  /** Returns the most that two monotonic clocks drift apart in {@code elapsedNanos}: 100 ppm. */
  public static long computeMaxDrift(long elapsedNanos) {
    return elapsedNanos / 10_000;
  }
}
