package dev.currant.server.forward;

/**
 * Tells from the probes of one link that its requests wait in a lasting queue. Owned by the link's
 * event loop.
 */
final class QueueDetector {
  /** A busy target delays a probe by about this, and lost packets by up to two round trips. */
  private static final long MAX_EXTRA_DELAY_NANOS = 20_000_000;

  private boolean wasLastProbeLate;

  /** Returns for how long the link counts as queued, which outlasts the next probe, or else 0. */
  long recordProbe(long roundTripNanos, long shortestRoundTripNanos) {
    boolean isLate = roundTripNanos > 3 * shortestRoundTripNanos + MAX_EXTRA_DELAY_NANOS;
    boolean isQueued = isLate && wasLastProbeLate;
    wasLastProbeLate = isLate;
    return isQueued ? roundTripNanos + roundTripNanos / 2 : 0;
  }
}
