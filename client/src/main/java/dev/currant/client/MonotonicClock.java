package dev.currant.client;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The monotonic clock, anchored once to Unix-epoch nanoseconds as the CLOCK option requires. */
final class MonotonicClock {
  static final long NANOS_PER_MILLI = 1_000_000;

  /** A time later than any reading of the clock. */
  static final long NEVER = Long.MAX_VALUE;

  private final long offsetNanos =
      ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime();

  long getNanos() {
    return System.nanoTime() + offsetNanos;
  }

  /** Converts a duration to milliseconds, rounded up. */
  static long convertToMillis(long durationNanos) {
    return (durationNanos + NANOS_PER_MILLI - 1) / NANOS_PER_MILLI;
  }
}
