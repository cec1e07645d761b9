package dev.currant.core.gate;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.time.Times;

/**
 * Tracks client time minus local time on one connection. A rise above the baseline is time that the
 * local clock may have lost. A sample joins the baseline only after a later round trip to a peer
 * has confirmed the clock: see {@link ClockConfirmation}. Before the first, any amount of time may
 * be lost: a wall clock that is ahead can hide a stop of the same length.
 *
 * <p>A baseline that is too high hides a stop as well. So it falls by the time that the local clock
 * gains, and covers only recent samples, since the client's clock can lose time too. Owned by the
 * reader's thread.
 */
final class ConnectionClock {
  /** Bounds the arithmetic; a larger rise has the same effect. */
  private static final long MAX_SAMPLE_NANOS = 1L << 62;

  private static final long MAX_LOST_NANOS = 3_600 * Times.SECOND;
  private static final long NONE = Long.MIN_VALUE;

  private static final long PERIOD_NANOS = Times.SECOND;

  /** The highest confirmed sample of the current and the previous period that had any. */
  private long baseline = NONE;

  private long periodMaximum = NONE;
  private long periodStartNanos = Times.DISTANT_PAST;
  private long confirmingSample = NONE;
  private long confirmingNanos;
  private long nextSample = NONE;

  void applyClientClock(
      long clientClockNanos, long nowNanos, ClockSnapshot clock, RequestOptions options) {
    long sample =
        Math.clamp(clientClockNanos, 0, MAX_SAMPLE_NANOS) - nowNanos + clock.gainedNanos();
    if (confirmingSample != NONE && clock.confirmedNanos() > confirmingNanos) {
      addToBaseline(confirmingSample, nowNanos);
      confirmingSample = NONE;
    }
    nextSample = Math.max(nextSample, sample);
    if (confirmingSample == NONE) {
      confirmingSample = nextSample;
      confirmingNanos = nowNanos;
      nextSample = NONE;
    }
    options.lostNanos =
        baseline == NONE ? MAX_LOST_NANOS : Math.clamp(sample - baseline, 0, MAX_LOST_NANOS);
    options.provenByEcho =
        clock.echoNanos() > confirmingNanos
            && Math.max(0, sample - confirmingSample) <= clock.echoHorizonNanos() - nowNanos;
  }

  private void addToBaseline(long sample, long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      baseline = periodMaximum;
      periodMaximum = NONE;
      periodStartNanos = nowNanos;
    }
    periodMaximum = Math.max(periodMaximum, sample);
    baseline = Math.max(baseline, sample);
  }
}
