package dev.currant.client.internal.platform;

/** The two clocks of the client's machine. Thread-safe. */
public interface ClientClock {
  long NANOS_PER_MILLI = 1_000_000;

  /** A time later than any reading of the clock. */
  long NEVER = Long.MAX_VALUE;

  /**
   * Returns monotonic time, anchored once to Unix-epoch nanoseconds as the CLOCK option requires.
   */
  long getNanos();

  long getWallMillis();

  /** Converts a duration to milliseconds, rounded up. */
  static long convertToMillis(long durationNanos) {
    return (durationNanos + NANOS_PER_MILLI - 1) / NANOS_PER_MILLI;
  }
}
