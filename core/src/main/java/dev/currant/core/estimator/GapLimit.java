package dev.currant.core.estimator;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.time.RecentQuantile;
import dev.currant.core.time.Times;

/**
 * The longest gap behind which a read is estimated: the gap of healthy links, plus a margin. It
 * never grows while the process runs, so no outage can widen it. Owned by the replica thread.
 */
final class GapLimit {
  private static final long MARGIN_NANOS = 8 * Times.MILLISECOND;
  private static final long SAMPLE_INTERVAL_NANOS = 500 * Times.MILLISECOND;
  private static final int SAMPLE_COUNT = 32;

  private final ReplicaConfig config;

  /** A median, because a stopped or slewed clock shortens single measurements. */
  private final RecentQuantile medianRoundTrip = new RecentQuantile(SAMPLE_COUNT, 0.5);

  private long lowestRoundTripNanos = Times.DISTANT_FUTURE;
  private long lastSampleNanos = Times.DISTANT_PAST;

  GapLimit(ReplicaConfig config) {
    this.config = config;
  }

  /** {@code roundTripNanos} is the distant future while too few peers are reachable. */
  void recordRoundTrip(long roundTripNanos, long nowNanos) {
    if (roundTripNanos < Times.DISTANT_FUTURE
        && nowNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
      lastSampleNanos = nowNanos;
      medianRoundTrip.addSample(roundTripNanos);
      lowestRoundTripNanos = Math.min(lowestRoundTripNanos, medianRoundTrip.getQuantile());
    }
  }

  long getMaxGapNanos() {
    if (config.isReadReplica()) {
      return 0; // It can be added while the voters hold all shares of the error budget.
    }
    if (lowestRoundTripNanos == Times.DISTANT_FUTURE) {
      return 0;
    }
    long watermarkAgeNanos =
        lowestRoundTripNanos / 2 + config.clockErrorNanos() + config.heartbeatNanos();
    long holdNanos = config.ackHold() == AckHold.ALWAYS ? config.maxHoldNanos() : 0;
    return Math.min(
        config.maxEstimateGapNanos(), Math.max(0, watermarkAgeNanos - holdNanos) + MARGIN_NANOS);
  }
}
