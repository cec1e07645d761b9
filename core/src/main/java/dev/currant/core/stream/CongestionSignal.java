package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.time.Times;

/**
 * Tells bulk transfers over TCP that one link's packets are queued or dropped, early enough to keep
 * the watermarks on time. Owned by the replica thread.
 */
final class CongestionSignal {
  private static final long MAX_QUEUE_NANOS = 4 * MILLISECOND;

  /** The packets that waited for a stalled thread arrive together, and so span less than this. */
  private static final long MIN_QUEUE_DURATION_NANOS = 50 * MILLISECOND;

  /** Longer than the idle heartbeat interval, so that a lasting queue gives a continuous signal. */
  private static final long QUEUE_SIGNAL_NANOS = 30 * MILLISECOND;

  private static final long LOSS_SIGNAL_NANOS = 100 * MILLISECOND;

  // Independent loss at its average rate almost never exceeds both of these.
  private static final int MAX_LOSS_TO_AVERAGE_RATIO = 3;
  private static final int MAX_EXCESS_LOST_COUNT = 4;

  private long queueStartNanos = Times.DISTANT_FUTURE;
  private long endNanos = Times.DISTANT_PAST;

  /** Returns the time until which the link counts as congested. */
  long getEndNanos() {
    return endNanos;
  }

  void recordQueue(long queueNanos, long nowNanos) {
    queueStartNanos =
        queueNanos > MAX_QUEUE_NANOS ? Math.min(queueStartNanos, nowNanos) : Times.DISTANT_FUTURE;
    if (nowNanos - queueStartNanos >= MIN_QUEUE_DURATION_NANOS) {
      recordLastingQueue(nowNanos);
    }
  }

  void recordLastingQueue(long nowNanos) {
    endNanos = Math.max(endNanos, nowNanos + QUEUE_SIGNAL_NANOS);
  }

  /** A rate limit without a queue shows only as a rise of the loss. */
  void recordLoss(long lostCount, double expectedLostCount, long nowNanos) {
    if (lostCount > MAX_LOSS_TO_AVERAGE_RATIO * expectedLostCount + MAX_EXCESS_LOST_COUNT) {
      endNanos = nowNanos + LOSS_SIGNAL_NANOS;
    }
  }
}
