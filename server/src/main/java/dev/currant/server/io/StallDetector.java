package dev.currant.server.io;

/**
 * Notices that an I/O thread did not run for a while, as after SIGSTOP. A write that waited through
 * a stall must be refused: its sender may have given up on it and written a newer value elsewhere.
 * Owned by that thread.
 */
public final class StallDetector {
  static final long TICK_NANOS = 50_000_000;
  private static final long TOLERATED_WAIT_NANOS = 250_000_000;
  private static final long STALL_NANOS = TOLERATED_WAIT_NANOS + TICK_NANOS;

  /** The thread polls its sockets between two ticks, so it then knows which have a backlog. */
  private static final int SETTLING_TICK_COUNT = 3;

  private static final long MIN_REFUSAL_NANOS = 100_000_000;
  private static final long RECENT_STALL_NANOS = 1_000_000_000;

  /** An idle thread runs at every tick, so only a longer gap shows that it could not run. */
  private static final long MIN_GAP_NANOS = TICK_NANOS + 5_000_000;

  private final Runnable stallListener;
  private long stallEndNanos;
  private long lastActiveNanos;
  private long gapNanos;
  private int gapTickCount;
  private long stallCount;
  private int settlingTickCount;

  StallDetector(long nowNanos, Runnable stallListener) {
    this.lastActiveNanos = nowNanos;
    this.stallListener = stallListener;
  }

  /** Records that the thread is running, and returns the number of stalls up to now. */
  public long countStalls(long nowNanos) {
    if (nowNanos - lastActiveNanos > MIN_GAP_NANOS) {
      gapNanos = Math.max(getRecentGapNanos(), nowNanos - lastActiveNanos);
      gapTickCount = 2;
    }
    if (nowNanos - lastActiveNanos > STALL_NANOS) {
      stallCount++;
      stallEndNanos = nowNanos;
      settlingTickCount = SETTLING_TICK_COUNT;
      stallListener.run();
    }
    lastActiveNanos = Math.max(lastActiveNanos, nowNanos);
    return stallCount;
  }

  /** Returns the longest gap in the thread's activity that unread input may date from, or 0. */
  long getRecentGapNanos() {
    return gapTickCount > 0 ? gapNanos : 0;
  }

  long getStallCount() {
    return stallCount;
  }

  void observeTick(long nowNanos) {
    countStalls(nowNanos);
    settlingTickCount = Math.max(0, settlingTickCount - 1);
    gapTickCount = Math.max(0, gapTickCount - 1);
  }

  /** Returns whether the count exceeds {@code earlierCount}, and rose within the last second. */
  boolean hasRecentStallAfter(long earlierCount) {
    return hasStallAfter(earlierCount) && lastActiveNanos - stallEndNanos < RECENT_STALL_NANOS;
  }

  boolean hasStallAfter(long earlierCount) {
    return stallCount > earlierCount;
  }

  /**
   * Returns whether input from {@code sendNanos} spent too little time in the last stall to count.
   */
  boolean isUnaffectedByStall(long sendNanos) {
    return stallEndNanos - sendNanos < TOLERATED_WAIT_NANOS;
  }

  /** Unlike {@link #isSettling}, this ends on time when the ticks wait behind other tasks. */
  boolean isRefusingAllWrites() {
    return stallCount > 0 && lastActiveNanos - stallEndNanos < MIN_REFUSAL_NANOS;
  }

  /** Returns true while a socket may hold input from the last stall that was not yet reported. */
  boolean isSettling() {
    return settlingTickCount > 0;
  }
}
