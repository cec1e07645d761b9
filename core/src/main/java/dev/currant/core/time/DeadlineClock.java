package dev.currant.core.time;

import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * The Unix time by which keys expire. It is the shard's time, unless the wall clocks of a majority
 * of the voters contradict that: the shard's time never steps back, so it stays wrong after a start
 * with wrong wall clocks, or after a move from such a shard.
 *
 * <p>This clock can step in both directions. So it only decides when a deadline becomes final, and
 * the final row fixes the instant in the shard's time. If the two clocks disagree about a deadline,
 * requests for its key wait: see {@link #getLatestUnixMillis} and {@link #computeExpiryNanos}.
 *
 * <p>Adjusted by the replica thread; the queries are thread-safe. See
 * journal/bug-901-corrected-wall-clocks-shift-expiry.md.
 */
public final class DeadlineClock {
  /**
   * Wall times minus the local monotonic time. A majority of the wall clocks has reached {@code
   * lowestNanos}, and a majority has not passed {@code highestNanos}.
   */
  public record WallOffsets(long lowestNanos, long highestNanos) {
    private long clampOffset(long offsetNanos) {
      return Math.clamp(offsetNanos, lowestNanos, Math.max(lowestNanos, highestNanos));
    }

    /** Returns whether the two offsets are within the lead that counts as none. */
    public boolean isNarrow() {
      return highestNanos - lowestNanos <= HybridClock.MAX_FOLLOWING_LEAD_NANOS;
    }
  }

  /** Exceeds the time for which a deadline is final, at round trips of up to 900 ms. */
  private static final long HISTORY_NANOS = 3 * Times.SECOND;

  private static final long UNKNOWN_OFFSET = Times.DISTANT_PAST;

  private final HybridClock shardClock;
  private final LongUnaryOperator clockAtTime;
  private final SlidingMinimum shardOffsetHistory = new SlidingMinimum(HISTORY_NANOS);
  private final SlidingMinimum negatedUnixOffsetHistory = new SlidingMinimum(HISTORY_NANOS);
  private boolean hasShardOffsetHistory;
  private boolean isResolved;

  // Each offset is a time minus the local monotonic time.

  /** The Unix time, or its lower bound until that is resolved. No step of the shard moves it. */
  private volatile long unixOffsetNanos = UNKNOWN_OFFSET;

  /** Exceeds {@link #unixOffsetNanos} only while the wall clocks leave the time uncertain. */
  private volatile long latestUnixOffsetNanos = UNKNOWN_OFFSET;

  /** An upper bound of the time that a majority of the wall clocks has reached. */
  private volatile long highestWallOffsetNanos = UNKNOWN_OFFSET;

  /** The highest shard time among the other voters. The local one can lag by a link's delay. */
  private volatile long peerShardOffsetNanos = UNKNOWN_OFFSET;

  private volatile long lowestRecentShardOffsetNanos = UNKNOWN_OFFSET;
  private volatile long highestRecentUnixOffsetNanos = UNKNOWN_OFFSET;

  /** {@code clockAtTime} returns the shard's clock at a local monotonic time. */
  public DeadlineClock(HybridClock shardClock, LongUnaryOperator clockAtTime) {
    this.shardClock = shardClock;
    this.clockAtTime = clockAtTime;
  }

  /** Sets the highest shard offset among the other voters, or the distant past if none is known. */
  public void setPeerShardOffset(long offsetNanos) {
    peerShardOffsetNanos = offsetNanos;
  }

  /** Sets the upper bound for {@link #mayHavePassed}. */
  public void setHighestWallOffset(long offsetNanos) {
    highestWallOffsetNanos = offsetNanos;
  }

  /**
   * Keeps the time as far as {@code bounds} allow, so that the loss of a voter steps no clock. A
   * bound can be a link's delay away from the truth, so a clock that must step goes to the nearest
   * of the {@code estimates}.
   */
  public void adjustToWallClocks(WallOffsets bounds, WallOffsets estimates) {
    long shardOffsetNanos = Math.max(shardClock.getShardOffsetNanos(), peerShardOffsetNanos);
    long earlierNanos =
        followsShardTime(shardOffsetNanos, bounds, estimates) ? shardOffsetNanos : unixOffsetNanos;
    long boundedNanos = bounds.clampOffset(earlierNanos);
    boolean mustStep =
        !isResolved || Math.abs(boundedNanos - earlierNanos) > HybridClock.MAX_FOLLOWING_LEAD_NANOS;
    setResolvedOffset(mustStep ? estimates.clampOffset(earlierNanos) : boundedNanos, estimates);
  }

  /**
   * A local wall clock that leads by less than a link's delay seems to agree with the others, and
   * the shard's time then seems to lag. Rows that store such a lag would expire early at all
   * copies, so it counts only if the bounds prove it.
   */
  private boolean followsShardTime(
      long shardOffsetNanos, WallOffsets bounds, WallOffsets estimates) {
    long leadMillis = computeLeadMillis(shardOffsetNanos);
    return leadMillis == 0
        || (leadMillis < 0
            && estimates.isNarrow()
            && bounds.lowestNanos - shardOffsetNanos <= HybridClock.MAX_FOLLOWING_LEAD_NANOS);
  }

  /** Steps to {@code offsetNanos}, as far as {@code estimates} allow. */
  public void stepToward(long offsetNanos, WallOffsets estimates) {
    setResolvedOffset(estimates.clampOffset(offsetNanos), estimates);
  }

  /** Takes the whole range of {@code estimates} as the time. Only until {@link #isResolved}. */
  public void setUnresolvedRange(WallOffsets estimates) {
    unixOffsetNanos = estimates.lowestNanos;
    latestUnixOffsetNanos = Math.max(estimates.lowestNanos, estimates.highestNanos);
  }

  private void setResolvedOffset(long offsetNanos, WallOffsets estimates) {
    isResolved = true;
    unixOffsetNanos = offsetNanos;
    // On an unmeasured or asymmetric link, the bounds allow a time that lags by its delay.
    latestUnixOffsetNanos = Math.max(offsetNanos, estimates.lowestNanos);
  }

  /**
   * Returns whether this process has had the time from a majority that agrees, from all voters or
   * from a peer. For the replica thread.
   */
  public boolean isResolved() {
    return isResolved;
  }

  /** Samples both clocks for {@link #computeExpiryNanos}. Call it after each adjustment. */
  public void recordHistory(long nowNanos) {
    // The shard's time may have stepped just before this process started.
    long shardOffsetNanos =
        hasShardOffsetHistory ? shardClock.getShardOffsetNanos() : UNKNOWN_OFFSET;
    hasShardOffsetHistory = true;
    lowestRecentShardOffsetNanos = shardOffsetHistory.addSample(shardOffsetNanos, nowNanos);
    highestRecentUnixOffsetNanos = -negatedUnixOffsetHistory.addSample(-unixOffsetNanos, nowNanos);
  }

  /**
   * Returns the monotonic time before which no request may find a deadline passed, even if the
   * shard's time has reached it. The shard's time may have stepped since the deadline became final,
   * or have a lead that counts as none. After a step back of the wall clocks, the shard's time
   * decides alone.
   *
   * @param deadlineClock the same deadline as {@code deadlineMillis}, in the shard's time
   */
  public long computeExpiryNanos(long deadlineMillis, long deadlineClock) {
    long unixOffset = highestRecentUnixOffsetNanos;
    if (unixOffset == UNKNOWN_OFFSET) {
      return Times.DISTANT_PAST;
    }
    return Math.min(
        TimeUnit.MILLISECONDS.toNanos(deadlineMillis) - unixOffset,
        deadlineClock + HybridClock.MAX_FOLLOWING_LEAD_NANOS - lowestRecentShardOffsetNanos);
  }

  /**
   * Returns the latest Unix time that a majority of the wall clocks may show at the monotonic time
   * {@code nanos}. No request may return the value of a row whose deadline is at most that, even if
   * the shard's time lags. A relative deadline counts from it, so that it is never too short.
   */
  public long getLatestUnixMillis(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(
        Math.max(getUnixNanos(nanos), nanos + latestUnixOffsetNanos));
  }

  /**
   * Returns whether a read at the monotonic time {@code nanos} must not return a value that has
   * {@code deadlineMillis}. A local wall clock that lags by less than a link's delay seems to agree
   * with the others, so their upper bound counts too.
   */
  public boolean mayHavePassed(long deadlineMillis, long nanos) {
    return deadlineMillis <= getLatestUnixMillis(nanos)
        || deadlineMillis <= TimeUnit.NANOSECONDS.toMillis(nanos + highestWallOffsetNanos);
  }

  /** Returns the shard's time minus the Unix time; 0 while the shard follows its wall clocks. */
  public long getShardLeadMillis(long nowNanos) {
    return computeLeadMillis(getHighestClock(nowNanos) - nowNanos);
  }

  /** Returns the Unix time at the monotonic time {@code nowNanos}. */
  public long getUnixNanos(long nowNanos) {
    long clock = getHighestClock(nowNanos);
    return clock - computeLeadMillis(clock - nowNanos) * Times.MILLISECOND;
  }

  /** As {@link #getUnixNanos}. */
  public long getUnixMillis(long nowNanos) {
    return TimeUnit.NANOSECONDS.toMillis(getUnixNanos(nowNanos));
  }

  /** Every voter's time approaches the highest, so a lead by that makes no key expire early. */
  private long getHighestClock(long nowNanos) {
    return Math.max(clockAtTime.applyAsLong(nowNanos), nowNanos + peerShardOffsetNanos);
  }

  private long computeLeadMillis(long shardOffsetNanos) {
    long offsetNanos = unixOffsetNanos;
    long leadNanos = offsetNanos == UNKNOWN_OFFSET ? 0 : shardOffsetNanos - offsetNanos;
    return Math.abs(leadNanos) <= HybridClock.MAX_FOLLOWING_LEAD_NANOS
        ? 0
        : leadNanos / Times.MILLISECOND;
  }
}
