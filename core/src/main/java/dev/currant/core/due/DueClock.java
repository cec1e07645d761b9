package dev.currant.core.due;

import dev.currant.core.time.Times;

/**
 * Compares the lower bounds of due times with the start of a read. If the local clock stops, a
 * bound that was converted before the stop is too late. So bounds are stored in <em>continuous
 * time</em>: local time plus all the time that the clock may have lost. Written by the replica
 * thread; the queries are thread-safe.
 */
public final class DueClock {
  /** See {@link #setVoteCoverage}. */
  static final class VoteCoverage {
    private static final VoteCoverage NONE = new VoteCoverage(new long[0], Long.MAX_VALUE);

    private final long[] safeUntilNanos;
    private final long streamStartClock;

    private VoteCoverage(long[] safeUntilNanos, long streamStartClock) {
      this.safeUntilNanos = safeUntilNanos;
      this.streamStartClock = streamStartClock;
    }

    /** Returns whether the voter's vote for {@code stamp} is applied if it matured before then. */
    boolean coversVote(int voterIndex, long stamp, long nanos) {
      return stamp > streamStartClock && nanos <= safeUntilNanos[voterIndex];
    }
  }

  private volatile VoteCoverage coverage = VoteCoverage.NONE;
  private volatile long lostNanos;
  private long latestBoundNanos = Times.DISTANT_PAST;

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the replica thread writes lostNanos.
  public void addLostTime(long nanos) {
    lostNanos += nanos;
  }

  /**
   * Declares that each vote that this replica has not applied, for an entry that is stamped above
   * {@code streamStartClock}, matures at or after its voter's element of {@code safeUntilNanos}.
   * The caller must not modify the array afterwards.
   */
  public void setVoteCoverage(long[] safeUntilNanos, long streamStartClock) {
    coverage = new VoteCoverage(safeUntilNanos, streamStartClock);
  }

  public void withdrawVoteCoverage() {
    coverage = VoteCoverage.NONE;
  }

  public long convertToContinuous(long localNanos) {
    return localNanos + lostNanos;
  }

  /** Returns the latest local time until which a lower bound has kept an entry from being due. */
  public long getLatestBoundNanos() {
    return latestBoundNanos;
  }

  /** Converts a lower bound that reads will rely on to continuous time. */
  long registerBound(long localNanos) {
    latestBoundNanos = Math.max(latestBoundNanos, localNanos);
    return convertToContinuous(localNanos);
  }

  public long convertToLocal(long continuousNanos) {
    return continuousNanos - lostNanos;
  }

  /** Returns whether {@code continuousNanos} may have passed at the local time {@code nanos}. */
  public boolean mayHavePassed(long continuousNanos, long nanos) {
    return convertToLocal(continuousNanos) <= nanos;
  }

  VoteCoverage getVoteCoverage() {
    return coverage;
  }
}
