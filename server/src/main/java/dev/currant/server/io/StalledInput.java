package dev.currant.server.io;

/** Tracks whether one socket still holds input from before a stall. Owned by its I/O thread. */
public final class StalledInput {
  private final StallDetector detector;

  /** The thread's stall count when the socket was last known to have no backlog. */
  private long drainedStallCount;

  /** The thread's stall count when a command's send time last showed that older input had ended. */
  private long passedStallCount;

  StalledInput(StallDetector detector, long acceptNanos) {
    this.detector = detector;
    // A connection that is accepted right after a stall may have been opened during it.
    long stallCount = detector.countStalls(acceptNanos);
    drainedStallCount = detector.isSettling() ? stallCount - 1 : stallCount;
  }

  /** Returns a stall count that is below the thread's if the current input predates a stall. */
  public long getDrainedStallCount() {
    return passedStallCount > drainedStallCount && !detector.isRefusingAllWrites()
        ? passedStallCount
        : drainedStallCount;
  }

  /** Returns whether the socket has not been empty since a stall. */
  public boolean hasInputFromStall() {
    return detector.hasStallAfter(drainedStallCount);
  }

  boolean hasInputFromRecentStall() {
    return detector.hasRecentStallAfter(drainedStallCount);
  }

  /** Notes that the current command, and so each later one, is no older than {@code sendNanos}. */
  public void observeSendTime(long sendNanos) {
    if (detector.isUnaffectedByStall(sendNanos)) {
      passedStallCount = detector.getStallCount();
    }
  }

  /** Notes that no input waits, unless the socket is {@code paused} and so is not being read. */
  void markDrained(boolean paused, long nowNanos) {
    long stallCount = detector.countStalls(nowNanos);
    if (!paused && !detector.isSettling()) {
      drainedStallCount = stallCount;
    }
  }
}
