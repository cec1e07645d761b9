package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.time.Times;

/**
 * Tells bulk transfers over TCP that one link's packets are queued, early enough to keep the
 * watermarks on time. Owned by the replica thread.
 */
final class CongestionSignal {
  private static final long MAX_QUEUE_NANOS = 4 * MILLISECOND;

  /** The packets that waited for a stalled thread arrive together, and so span less than this. */
  private static final long MIN_QUEUE_DURATION_NANOS = 50 * MILLISECOND;

  /** Longer than the idle heartbeat interval, so that a lasting queue gives a continuous signal. */
  private static final long QUEUE_SIGNAL_NANOS = 30 * MILLISECOND;

  /** Jitter changes the delay from packet to packet, whereas a queue changes it slowly. */
  private static final int JITTER_FACTOR = 4;

  private static final int JITTER_SAMPLE_COUNT = 64;

  private long lastQueueNanos;
  private long jitterNanos;
  private long queueStartNanos = Times.DISTANT_FUTURE;
  private long endNanos = Times.DISTANT_PAST;

  /** Returns the time until which the link counts as congested. */
  long getEndNanos() {
    return endNanos;
  }

  void recordQueue(long queueNanos, long nowNanos) {
    jitterNanos += (Math.abs(queueNanos - lastQueueNanos) - jitterNanos) / JITTER_SAMPLE_COUNT;
    lastQueueNanos = queueNanos;
    queueStartNanos =
        queueNanos > MAX_QUEUE_NANOS + JITTER_FACTOR * jitterNanos
            ? Math.min(queueStartNanos, nowNanos)
            : Times.DISTANT_FUTURE;
    if (nowNanos - queueStartNanos >= MIN_QUEUE_DURATION_NANOS) {
      recordLastingQueue(nowNanos);
    }
  }

  void recordLastingQueue(long nowNanos) {
    endNanos = Math.max(endNanos, nowNanos + QUEUE_SIGNAL_NANOS);
  }
}
