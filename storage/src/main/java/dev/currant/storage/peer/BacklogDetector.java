package dev.currant.storage.peer;

import dev.currant.core.time.Times;
import dev.currant.core.time.WindowedMaximum;

/**
 * Tells from the age of a snapshot's frames that they pile up before the link. Socket buffers can
 * hold seconds of them, and would keep the link full long after the donor has slowed down. All
 * connections of one snapshot share it. Thread-safe.
 */
final class BacklogDetector {
  /** Retransmissions rarely delay every connection by this much at once. */
  private static final long MAX_DELAY_NANOS = 150 * Times.MILLISECOND;

  private static final long MIN_BACKLOG_DURATION_NANOS = 50 * Times.MILLISECOND;

  /** A frame that was read faster had waited for this node, and not for the network. */
  private static final long MIN_RECEIVE_NANOS = Times.MILLISECOND;

  /** Short enough for the drift between the two clocks. */
  private final WindowedMaximum clockOffsets = new WindowedMaximum(10 * Times.SECOND);

  private final Runnable listener;
  private long backlogStartNanos = Times.DISTANT_FUTURE;

  /** {@code listener} runs for each frame that shows a backlog. */
  BacklogDetector(Runnable listener) {
    this.listener = listener;
  }

  /** Records a frame that was sent at {@code donorClock}, and took {@code receiveNanos} to read. */
  synchronized void recordFrame(long donorClock, long receiveNanos, long nowNanos) {
    long offsetNanos = donorClock - nowNanos;
    clockOffsets.addSample(offsetNanos, nowNanos);
    if (clockOffsets.getMaximum(nowNanos) - offsetNanos <= MAX_DELAY_NANOS) {
      backlogStartNanos = Times.DISTANT_FUTURE;
    } else if (receiveNanos >= MIN_RECEIVE_NANOS) {
      backlogStartNanos = Math.min(backlogStartNanos, nowNanos);
      if (nowNanos - backlogStartNanos >= MIN_BACKLOG_DURATION_NANOS) {
        listener.run();
      }
    }
  }
}
