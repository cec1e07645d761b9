package dev.currant.core.hold;

import dev.currant.core.api.ReplicaConfig;

/**
 * How late a watermark may be before reads wait. A waiting read costs three times a direct one, so
 * at a high read rate a short stall would overload the node. A longer hold delays a write at most
 * until all replicas have voted. See journal/latency-spikes.md.
 */
public final class HoldMargin {
  private static final double MIN_BUSY_READS_PER_SECOND = 150_000;
  private static final double FULLY_BUSY_READS_PER_SECOND = 450_000;

  private HoldMargin() {}

  public static long computeMarginNanos(ReplicaConfig config, double readsPerSecond) {
    if (config.isReadReplica()) {
      return config.holdMarginNanos(); // The votes of all N do not end a hold for it.
    }
    double busyShare =
        (readsPerSecond - MIN_BUSY_READS_PER_SECOND)
            / (FULLY_BUSY_READS_PER_SECOND - MIN_BUSY_READS_PER_SECOND);
    return config.holdMarginNanos()
        + (long) (Math.clamp(busyShare, 0, 1) * config.busyHoldMarginNanos());
  }
}
