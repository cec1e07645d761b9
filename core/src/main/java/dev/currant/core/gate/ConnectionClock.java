package dev.currant.core.gate;

import dev.currant.core.time.Times;

/**
 * Tracks client time minus local time on one connection. A rise above the baseline is time that the
 * local clock may have lost. A sample joins the baseline only after a later round trip to a peer
 * has confirmed the clock: see {@link ClockConfirmation}. Before the first, any amount of time may
 * be lost: a wall clock that is ahead can hide a stop of the same length. Owned by the reader's
 * thread.
 */
final class ConnectionClock {
  /** Bounds the arithmetic; a larger rise has the same effect. */
  private static final long MAX_SAMPLE_NANOS = 1L << 62;

  private static final long MAX_LOST_NANOS = 3_600 * Times.SECOND;
  private static final long NONE = Long.MIN_VALUE;

  private long baseline = NONE;
  private long confirmingSample = NONE;
  private long confirmingNanos;
  private long nextSample = NONE;

  long measureLostNanos(long clientClockNanos, long nowNanos, long clockConfirmedNanos) {
    long sample = Math.clamp(clientClockNanos, 0, MAX_SAMPLE_NANOS) - nowNanos;

    if (confirmingSample != NONE && clockConfirmedNanos > confirmingNanos) {
      long driftNanos = Times.computeMaxDrift(Math.min(Times.SECOND, nowNanos - confirmingNanos));
      baseline =
          baseline == NONE ? confirmingSample : Math.max(baseline - driftNanos, confirmingSample);
      confirmingSample = NONE;
    }
    nextSample = Math.max(nextSample, sample);
    if (confirmingSample == NONE) {
      confirmingSample = nextSample;
      confirmingNanos = nowNanos;
      nextSample = NONE;
    }
    return baseline == NONE ? MAX_LOST_NANOS : Math.clamp(sample - baseline, 0, MAX_LOST_NANOS);
  }
}
