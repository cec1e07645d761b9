package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.time.Times;

/**
 * The highest rate of bulk writes beside reads. A link's pacer probes for a queue every few
 * seconds, which would delay 5% of the reads. This limit falls when a queue recurs, and then rises
 * so slowly that one forms about twice a minute. Owned by the replica thread.
 */
final class BulkCeiling {
  static final long INTERVAL_NANOS = 50 * MILLISECOND;

  /** A busy machine has queues at any rate, and they must not stop a load. */
  private static final double MIN_BYTES_PER_SECOND = 6e6;

  private static final double INITIAL_BYTES_PER_SECOND = 8e6;
  private static final long MEMORY_NANOS = 60 * SECOND;

  /**
   * A single queue may be a stall. It counts if it recurs within this time, or at the same rate.
   */
  private static final long RECURRENCE_NANOS = 2 * SECOND;

  /** A queue that lasts this long has recurred. */
  private static final long MAX_STALL_NANOS = 200 * MILLISECOND;

  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double previousBytesPerSecond;
  private long queueStartNanos = Times.DISTANT_PAST;
  private long loweredNanos = Times.DISTANT_PAST;

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Ends an interval in which bulk writes waited. */
  void adjustCeiling(boolean queued, long nowNanos) {
    boolean recentlyLowered = nowNanos - loweredNanos < MEMORY_NANOS;
    if (!queued) {
      bytesPerSecond *= recentlyLowered ? 1.0004 : 1.008;
    } else if (nowNanos - queueStartNanos >= MAX_STALL_NANOS) {
      boolean recurs =
          nowNanos - queueStartNanos < RECURRENCE_NANOS
              || (recentlyLowered && bytesPerSecond > 0.95 * previousBytesPerSecond);
      if (recurs && nowNanos - loweredNanos >= SECOND) {
        loweredNanos = nowNanos;
        previousBytesPerSecond = bytesPerSecond;
        bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, 0.8 * bytesPerSecond);
      }
      queueStartNanos = nowNanos;
    }
  }
}
