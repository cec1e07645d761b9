package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.time.Times;

/**
 * The rate of bulk writes. Without reads it stays at the edge of a queue. Beside reads it has a
 * ceiling that falls when a queue recurs, and then rises so slowly that one forms about twice a
 * minute. Owned by the replica thread. See journal/bulk-writes.md.
 */
final class BulkRate {
  static final long INTERVAL_NANOS = 50 * MILLISECOND;

  private static final double MIN_BYTES_PER_SECOND = 2e6;
  private static final double INITIAL_BYTES_PER_SECOND = 8e6;
  private static final long MAX_QUEUE_NANOS = 4 * MILLISECOND;
  private static final long MAX_QUEUE_WITHOUT_READS_NANOS = 20 * MILLISECOND;
  private static final long LONG_QUEUE_EXCESS_NANOS = 11 * MILLISECOND;

  /** The rate grows slowly within this share of the rate that last formed a queue. */
  private static final double NEAR_CAPACITY_SHARE = 0.8;

  private static final long CAPACITY_MEMORY_NANOS = 2 * SECOND;

  /** A busy machine has queues at any rate, and they must not stop a load. */
  private static final double MIN_CEILING_BYTES_PER_SECOND = 6e6;

  private static final double MIN_BYTES_PER_SECOND_WITHOUT_READS = 16e6;

  private static final long CEILING_MEMORY_NANOS = 60 * SECOND;

  /**
   * A single queue may be a stall. It counts if it recurs within this time, or at the same rate.
   */
  private static final long RECURRENCE_NANOS = 2 * SECOND;

  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double ceilingBytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double previousCeilingBytesPerSecond;
  private double capacityBytesPerSecond;
  private long capacityNanos = Times.DISTANT_PAST;
  private long ceilingLoweredNanos = Times.DISTANT_PAST;
  private long previousQueueNanos;
  private boolean queued;
  private boolean besideReads;

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /**
   * Returns the rate of this moment. Beside reads it is the minimum while {@code latestQueueNanos}
   * shows a queue: the intervals react only after reads have waited for 100 ms.
   */
  double getMomentaryBytesPerSecond(long latestQueueNanos) {
    return besideReads && latestQueueNanos > MAX_QUEUE_NANOS
        ? MIN_BYTES_PER_SECOND
        : bytesPerSecond;
  }

  /** Ends an interval. {@code limited} says whether a bulk write waited for the rate in it. */
  void adjustRate(long queueNanos, boolean limited, boolean hasReads, long nowNanos) {
    besideReads = hasReads;
    boolean wasQueued = queued;
    long excessNanos = queueNanos - (hasReads ? MAX_QUEUE_NANOS : MAX_QUEUE_WITHOUT_READS_NANOS);
    queued = excessNanos > 0;
    if (queued) {
      if (!wasQueued && limited) {
        recordCapacity(hasReads, nowNanos);
      }
      lowerRate(queueNanos, excessNanos);
    } else if (limited) {
      raiseRate(hasReads, nowNanos);
    } else {
      bytesPerSecond = Math.max(INITIAL_BYTES_PER_SECOND, 0.95 * bytesPerSecond);
    }
    bytesPerSecond =
        hasReads
            ? Math.min(bytesPerSecond, ceilingBytesPerSecond)
            : Math.max(bytesPerSecond, MIN_BYTES_PER_SECOND_WITHOUT_READS);
    previousQueueNanos = queueNanos;
  }

  private void recordCapacity(boolean hasReads, long nowNanos) {
    long ceilingAgeNanos = nowNanos - ceilingLoweredNanos;
    boolean recurs =
        nowNanos - capacityNanos < RECURRENCE_NANOS
            || (ceilingAgeNanos < CEILING_MEMORY_NANOS
                && bytesPerSecond > 0.95 * previousCeilingBytesPerSecond);
    if (hasReads && recurs && ceilingAgeNanos >= SECOND) {
      ceilingLoweredNanos = nowNanos;
      previousCeilingBytesPerSecond = Math.min(bytesPerSecond, ceilingBytesPerSecond);
      ceilingBytesPerSecond =
          Math.max(MIN_CEILING_BYTES_PER_SECOND, 0.8 * previousCeilingBytesPerSecond);
    }
    capacityBytesPerSecond = bytesPerSecond;
    capacityNanos = nowNanos;
  }

  private void lowerRate(long queueNanos, long excessNanos) {
    // A queue that is already draining needs no further reduction.
    if (queueNanos > 0.8 * previousQueueNanos) {
      double factor = excessNanos > LONG_QUEUE_EXCESS_NANOS ? 0.8 : 0.92;
      bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, factor * bytesPerSecond);
    }
  }

  private void raiseRate(boolean hasReads, long nowNanos) {
    long capacityAgeNanos = nowNanos - capacityNanos;
    if (hasReads && bytesPerSecond >= ceilingBytesPerSecond) {
      ceilingBytesPerSecond *=
          nowNanos - ceilingLoweredNanos < CEILING_MEMORY_NANOS ? 1.0004 : 1.008;
    }
    boolean nearCapacity =
        capacityAgeNanos < CAPACITY_MEMORY_NANOS
            && bytesPerSecond > NEAR_CAPACITY_SHARE * capacityBytesPerSecond;
    bytesPerSecond *= nearCapacity ? 1.02 : 1.08;
  }
}
