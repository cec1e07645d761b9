package dev.currant.server.io;

/** Tracks whether one socket still holds input from before a stall. Owned by its I/O thread. */
public final class StalledInput {
  private final StallDetector detector;

  /** The thread's stall count when the socket was last known to have no backlog. */
  private long drainedStallCount;

  /** The thread's stall count when a command's send time last showed that older input had ended. */
  private long passedStallCount;

  /** The thread's stall count when the socket was last empty, whatever was left to execute. */
  private long emptiedStallCount;

  private long countedStallCount;
  private long bytesSinceStall;

  StalledInput(StallDetector detector, long acceptNanos) {
    this.detector = detector;
    // A connection that is accepted right after a stall may have been opened during it.
    long stallCount = detector.countStalls(acceptNanos);
    drainedStallCount = detector.isSettling() ? stallCount - 1 : stallCount;
    emptiedStallCount = drainedStallCount;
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

  /** Counts a socket read, and returns the bytes of those counted since the last stall. */
  long countBytesSinceStall(int byteCount, long nowNanos) {
    long stallCount = detector.countStalls(nowNanos);
    bytesSinceStall = stallCount == countedStallCount ? bytesSinceStall + byteCount : 0;
    countedStallCount = stallCount;
    return bytesSinceStall;
  }

  /** Notes that all input from a stall has left the socket. */
  void markSocketEmptied(long nowNanos) {
    long stallCount = detector.countStalls(nowNanos);
    if (!detector.isSettling()) {
      emptiedStallCount = stallCount;
    }
  }

  /** Notes that every complete command that has left the socket was executed. */
  void markBacklogExecuted() {
    drainedStallCount = emptiedStallCount;
  }
}
