package dev.currant.client.internal.platform;

import dev.currant.protocol.routing.Times;

/** The two clocks of the client's machine. Thread-safe. */
public interface ClientClock {

  /**
   * Returns monotonic time, anchored once to Unix-epoch nanoseconds as the CLOCK option requires.
   */
  long getNanos();

  long getWallMillis();

  /** Converts a duration to milliseconds, rounded up. */
  static long convertToMillis(long durationNanos) {
    return (durationNanos + Times.NANOS_PER_MILLI - 1) / Times.NANOS_PER_MILLI;
  }
}
