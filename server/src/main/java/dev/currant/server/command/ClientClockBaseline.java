package dev.currant.server.command;

/**
 * Measures how long a request was queued, from the {@code CLOCK} values of one connection: its
 * delay minus the lowest recent delay. The unknown clock offset cancels out.
 */
final class ClientClockBaseline {
  /** The baseline covers one to two windows, so it follows drift and a stepped client clock. */
  private static final long WINDOW_NANOS = 5_000_000_000L;

  private boolean initialized;
  private long windowStartNanos;
  private long currentMinimumNanos;
  private long previousMinimumNanos;

  long measureQueuedNanos(long arrivalNanos, long clientClockNanos) {
    long delayNanos = arrivalNanos - clientClockNanos;
    // One rotation per request, so the first requests after a long pause meet the old baseline.
    if (!initialized || arrivalNanos - windowStartNanos > WINDOW_NANOS) {
      previousMinimumNanos = initialized ? currentMinimumNanos : delayNanos;
      currentMinimumNanos = delayNanos;
      windowStartNanos = arrivalNanos;
      initialized = true;
    }
    if (delayNanos - currentMinimumNanos < 0) {
      currentMinimumNanos = delayNanos;
    }
    return Math.max(delayNanos - currentMinimumNanos, delayNanos - previousMinimumNanos);
  }
}
