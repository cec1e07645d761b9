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

  /**
   * Returns the most that NTP slews a wall clock or a client's clock in {@code elapsedNanos}:
   * chrony's 83,333 ppm. It never slews a node's {@link IntervalClock}.
   */
  public static long computeMaxSlew(long elapsedNanos) {
    return elapsedNanos / 12;
  }

  /**
   * Returns the most that two monotonic clocks drift apart in {@code elapsedNanos}: 500 ppm, for
   * two undisciplined oscillators that are each within 250 ppm of the true rate.
   */
  public static long computeMaxDrift(long elapsedNanos) {
    return elapsedNanos / 2_000;
  }
}
