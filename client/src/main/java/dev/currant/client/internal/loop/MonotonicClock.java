package dev.currant.client.internal.loop;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The monotonic clock, anchored once to Unix-epoch nanoseconds as the CLOCK option requires. */
public final class MonotonicClock {
  public static final long NANOS_PER_MILLI = 1_000_000;

  /** A time later than any reading of the clock. */
  public static final long NEVER = Long.MAX_VALUE;

  private final long offsetNanos =
      ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime();

  public long getNanos() {
    return System.nanoTime() + offsetNanos;
  }

  /** Converts a duration to milliseconds, rounded up. */
  public static long convertToMillis(long durationNanos) {
    return (durationNanos + NANOS_PER_MILLI - 1) / NANOS_PER_MILLI;
  }
}
