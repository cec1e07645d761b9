package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.time.Times;

/**
 * Tells bulk transfers over TCP that one link's packets are queued, early enough to keep the
 * watermarks on time. Transfers nearly stop during the signal, so a delay that outlasts 10 s of it
 * has another cause. {@link Pacer} then adopts it as the link's base delay. Owned by the replica
 * thread.
 */
final class CongestionSignal {
  private static final long MAX_QUEUE_NANOS = 3 * MILLISECOND;

  /** The packets that waited for a stalled thread arrive together, and so span less than this. */
  private static final long MIN_QUEUE_DURATION_NANOS = 50 * MILLISECOND;

  /** Longer than the idle heartbeat interval, so that a lasting queue gives a continuous signal. */
  private static final long QUEUE_SIGNAL_NANOS = 30 * MILLISECOND;

  /** Jitter changes the delay from packet to packet, whereas a queue changes it slowly. */
  private static final int JITTER_FACTOR = 3;

  private static final int JITTER_SAMPLE_COUNT = 64;

  /** A queue must drain to this fraction of its limit, or its rest would enter the base delay. */
  private static final int DRAINED_QUEUE_DIVISOR = 2;

  private final ReportedCongestion notices = new ReportedCongestion(QUEUE_SIGNAL_NANOS);
  private long lastQueueNanos;
  private long jitterNanos;
  private long queueStartNanos = Times.DISTANT_FUTURE;
  private long endNanos = Times.DISTANT_PAST;

  /** Returns the time until which the link counts as congested. */
  long getEndNanos() {
    return Math.max(endNanos, notices.getEndNanos());
  }

  void recordQueue(long queueNanos, long nowNanos) {
    jitterNanos += (Math.abs(queueNanos - lastQueueNanos) - jitterNanos) / JITTER_SAMPLE_COUNT;
    lastQueueNanos = queueNanos;
    long limitNanos =
        (MAX_QUEUE_NANOS + JITTER_FACTOR * jitterNanos)
            / (hasLastingQueue(nowNanos) ? DRAINED_QUEUE_DIVISOR : 1);
    queueStartNanos =
        queueNanos > limitNanos ? Math.min(queueStartNanos, nowNanos) : Times.DISTANT_FUTURE;
    if (hasLastingQueue(nowNanos)) {
      endNanos = nowNanos + QUEUE_SIGNAL_NANOS;
    }
  }

  private boolean hasLastingQueue(long nowNanos) {
    return nowNanos - queueStartNanos >= MIN_QUEUE_DURATION_NANOS;
  }

  void recordNotice(long nowNanos) {
    notices.recordReport(nowNanos);
  }
}
