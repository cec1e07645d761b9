package dev.currant.server.command;

import dev.currant.core.time.Times;
import java.util.OptionalLong;

/**
 * Measures how long a request was queued, from the {@code CLOCK} values of one connection: its
 * delay minus the lowest recent delay. The unknown clock offset cancels out.
 */
final class ClientClockBaseline {
  /** The baseline covers one to two windows, so it follows drift and a stepped client clock. */
  private static final long WINDOW_NANOS = 5_000_000_000L;

  private static final long NO_REFERENCE = -1;

  private boolean initialized;
  private long windowStartNanos;
  private long currentMinimumNanos;
  private long previousMinimumNanos;
  private long referenceLocalNanos;
  private long referenceClientNanos = NO_REFERENCE;

  /** Keeps a pair of equal times from before a stall, whose old input distorts the windows. */
  void setReference(long localNanos, long clientClockNanos) {
    referenceLocalNanos = localNanos;
    referenceClientNanos = clientClockNanos;
  }

  /** Returns the earliest time at which a request would have arrived without a queue. */
  OptionalLong convertToLocalNanos(long clientClockNanos) {
    long elapsedNanos = clientClockNanos - referenceClientNanos;
    return referenceClientNanos == NO_REFERENCE || elapsedNanos < 0
        ? OptionalLong.empty()
        : OptionalLong.of(referenceLocalNanos + elapsedNanos - Times.computeMaxDrift(elapsedNanos));
  }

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
