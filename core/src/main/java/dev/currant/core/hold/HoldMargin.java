package dev.currant.core.hold;

import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;

/**
 * How late a watermark may be before reads wait. A waiting read costs three times a direct one, so
 * at a high read rate a short stall would overload the node. A longer hold delays a write at most
 * until all replicas have voted. See journal/latency-spikes.md.
 */
public final class HoldMargin {

  /** Every write with a due time waits this much longer on a busy shard, even with all N votes. */
  private static final long MAX_BASE_BUSY_MARGIN_NANOS = 14 * Times.MILLISECOND;

  private static final int READS_PER_VOTE = 6;
  private static final int VOTED_BYTES_PER_READ = 100;

  private HoldMargin() {}

  /**
   * Heavy writes make watermarks irregular, so they count as reads do: the margin starts to grow at
   * about 17,000 small writes per second, or at 15 MB/s.
   */
  static int computeEquivalentReadCount(Payload payload) {
    return READS_PER_VOTE + payload.getSizeBytes() / VOTED_BYTES_PER_READ;
  }

  /** Returns the part of the margin that only reads with a token rely on. */
  public static long computeExcessNanos(ReplicaConfig config, double readsPerSecond) {
    long busyNanos = computeMarginNanos(config, readsPerSecond) - config.holdMarginNanos();
    return config.usesDueTimes() ? Math.max(0, busyNanos - MAX_BASE_BUSY_MARGIN_NANOS) : 0;
  }

  public static long computeMarginNanos(ReplicaConfig config, double readsPerSecond) {
    if (config.isReadReplica()) {
      return config.holdMarginNanos(); // The votes of all N do not end a hold for it.
    }
    double busyShare = (readsPerSecond / config.busyReadsPerSecond() - 1) / 2;
    return config.holdMarginNanos()
        + (long) (Math.clamp(busyShare, 0, 1) * config.busyHoldMarginNanos());
  }
}
