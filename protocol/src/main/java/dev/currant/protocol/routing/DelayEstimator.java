package dev.currant.protocol.routing;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;

/**
 * Tracks by how much one connection's probes exceed its shortest round trip, because of queues in
 * the network, the node or the client. Owned by one I/O thread. See journal/thousand-nodes.md.
 */
public final class DelayEstimator {
  /** A longer delay is a freeze, which says nothing about the next probe. */
  static final long MAX_DELAY_NANOS = 20 * NANOS_PER_MILLI;

  private static final int SMOOTHING_DIVISOR = 8;
  private static final int STANDING_SAMPLE_COUNT = 3;

  private final long[] recentDelaysNanos = new long[STANDING_SAMPLE_COUNT];
  private long sampleCount;
  private long meanNanos;

  void recordDelay(long delayNanos) {
    long boundedNanos = Math.min(delayNanos, MAX_DELAY_NANOS);
    recentDelaysNanos[(int) (sampleCount++ % STANDING_SAMPLE_COUNT)] = boundedNanos;
    meanNanos += (boundedNanos - meanNanos) / SMOOTHING_DIVISOR;
  }

  public long getMeanNanos() {
    return meanNanos;
  }

  /** Returns the delay that all of the last probes had, which one pause does not raise. */
  public long getStandingNanos() {
    long standingNanos = MAX_DELAY_NANOS;
    for (long delayNanos : recentDelaysNanos) {
      standingNanos = Math.min(standingNanos, delayNanos);
    }
    return standingNanos;
  }
}
