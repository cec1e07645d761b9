package dev.currant.server.io;

/**
 * Notices that an I/O thread hardly ever waits for input. Owned by that thread, except {@link
 * #isSaturated}.
 */
final class SaturationDetector {
  /** A poll that does not block counts as idle too, so a saturated thread measures above 0. */
  private static final double MAX_IDLE_SHARE = 0.15;

  /** With this weight, one garbage collection or burst does not saturate an idle thread. */
  private static final double TICK_WEIGHT = 0.5;

  private boolean waiting;
  private long waitStartNanos;
  private long idleNanos;
  private double idleShare = 1;
  private volatile boolean saturated;

  boolean isWaiting() {
    return waiting;
  }

  void beginWait(long nowNanos) {
    waiting = true;
    waitStartNanos = nowNanos;
  }

  void endWait(long nowNanos) {
    waiting = false;
    idleNanos += nowNanos - waitStartNanos;
  }

  /** {@code elapsedNanos} is the time since the last call. */
  void observeTick(long elapsedNanos) {
    double tickIdleShare = Math.min(1, (double) idleNanos / Math.max(1, elapsedNanos));
    idleNanos = 0;
    idleShare += TICK_WEIGHT * (tickIdleShare - idleShare);
    saturated = waitStartNanos != 0 && idleShare < MAX_IDLE_SHARE;
  }

  /** Returns false where no wait is reported, as without epoll. Thread-safe. */
  boolean isSaturated() {
    return saturated;
  }
}
