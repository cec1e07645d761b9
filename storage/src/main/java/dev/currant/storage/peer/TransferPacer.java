package dev.currant.storage.peer;

/**
 * Keeps the sum of one donor's bulk transfers below the rate at which its links congest. TCP alone
 * would fill their queues, in which watermarks and forwarded requests wait too. It is handed the
 * time. See journal/bug-1461-rebuild-overloads-its-shard.md. Thread-safe.
 */
final class TransferPacer {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double INITIAL_BYTES_PER_SECOND = 8e6;

  private static final double MIN_BYTES_PER_SECOND = 1e6;

  /**
   * Congestion that lasts down to the lowest rate has another cause, and must not keep a shard from
   * regaining its redundancy. It is then ignored for this long.
   */
  private static final long IGNORING_NANOS = 30_000_000_000L;

  private static final double REDUCTION_FACTOR = 0.85;

  /** A reduction shows in the signal after about this long. */
  private static final long REDUCTION_INTERVAL_NANOS = 200_000_000;

  /** The share of the rate that is used during congestion, so that the queue drains. */
  private static final double DRAINING_SHARE = 0.3;

  // The growth is slow after congestion, since the queue that ends it is in proportion to it.
  private static final double MIN_GROWTH_PER_SECOND = 0.05;
  private static final double GROWTH_PER_CUBIC_SECOND = 0.1;
  private static final double MAX_GROWTH_PER_SECOND = 2;

  /** A sender that wakes this late loses none of its allowance. */
  private static final long BURST_NANOS = 2_000_000;

  /** The rate of an earlier transfer says nothing about the next one's link. */
  private static final long IDLE_TIMEOUT_NANOS = 10_000_000_000L;

  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private long nextSendNanos;
  private long lastReservationNanos;
  private long lastCongestionNanos;
  private long lastReductionNanos;
  private long ignoringEndNanos;

  TransferPacer(long nowNanos) {
    resetRate(nowNanos);
  }

  private void resetRate(long nowNanos) {
    bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    nextSendNanos = nowNanos;
    lastReservationNanos = nowNanos;
    lastCongestionNanos = nowNanos - IDLE_TIMEOUT_NANOS;
    lastReductionNanos = lastCongestionNanos;
    ignoringEndNanos = nowNanos;
  }

  /** Returns the size of a frame that delays other packets only briefly at the current rate. */
  synchronized long getBurstBytes() {
    return (long) (bytesPerSecond * BURST_NANOS / NANOS_PER_SECOND);
  }

  /** Returns how many nanoseconds the caller must wait before it sends {@code byteCount}. */
  synchronized long reserveBytes(int byteCount, boolean reportsCongestion, long nowNanos) {
    if (nowNanos - nextSendNanos > IDLE_TIMEOUT_NANOS) {
      resetRate(nowNanos);
    }
    long elapsedNanos = Math.max(0, nowNanos - lastReservationNanos);
    lastReservationNanos += elapsedNanos;
    if (bytesPerSecond < MIN_BYTES_PER_SECOND) {
      resetRate(nowNanos);
      ignoringEndNanos = nowNanos + IGNORING_NANOS;
    }
    boolean isCongested = reportsCongestion && nowNanos - ignoringEndNanos >= 0;
    if (isCongested) {
      lastCongestionNanos = nowNanos;
      if (nowNanos - lastReductionNanos >= REDUCTION_INTERVAL_NANOS) {
        lastReductionNanos = nowNanos;
        bytesPerSecond *= REDUCTION_FACTOR;
      }
    } else if (nextSendNanos - nowNanos > 0) {
      // Only a rate that limits the senders has been tested against the link.
      double calmSeconds = (nowNanos - lastCongestionNanos) / NANOS_PER_SECOND;
      double growthPerSecond =
          Math.min(
              MAX_GROWTH_PER_SECOND,
              MIN_GROWTH_PER_SECOND + GROWTH_PER_CUBIC_SECOND * calmSeconds * calmSeconds);
      bytesPerSecond *= 1 + growthPerSecond * elapsedNanos / NANOS_PER_SECOND;
    }
    double currentBytesPerSecond =
        isCongested
            ? Math.max(MIN_BYTES_PER_SECOND, DRAINING_SHARE * bytesPerSecond)
            : bytesPerSecond;
    long waitNanos = Math.max(-BURST_NANOS, nextSendNanos - nowNanos);
    nextSendNanos =
        nowNanos + waitNanos + (long) (byteCount * NANOS_PER_SECOND / currentBytesPerSecond);
    return waitNanos;
  }
}
