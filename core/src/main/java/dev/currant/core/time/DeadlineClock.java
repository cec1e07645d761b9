package dev.currant.core.time;

import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * The Unix time by which keys expire. It is the shard's time, unless the wall clocks of a majority
 * of the voters contradict that: the shard's time never steps back, so it stays wrong after a start
 * with wrong wall clocks, or after a move from such a shard.
 *
 * <p>This clock can step in both directions. So it only decides when a deadline becomes final, and
 * the final row fixes the instant in the shard's time. See
 * journal/bug-901-corrected-wall-clocks-shift-expiry.md. Thread-safe.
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
  }

  private static final long UNKNOWN_OFFSET = Long.MIN_VALUE;

  private final HybridClock shardClock;
  private final LongUnaryOperator clockAtTime;

  /** The Unix time minus the local monotonic time. A step of the shard's time does not move it. */
  private volatile long unixOffsetNanos = UNKNOWN_OFFSET;

  /** {@code clockAtTime} returns the shard's clock at a local monotonic time. */
  public DeadlineClock(HybridClock shardClock, LongUnaryOperator clockAtTime) {
    this.shardClock = shardClock;
    this.clockAtTime = clockAtTime;
  }

  /**
   * Keeps the time as far as {@code bounds} allow, so that the loss of a voter steps no clock. A
   * bound can be a link's delay away from the truth, so a clock that must step goes to the nearest
   * of the {@code estimates}. Only the replica thread may call it.
   */
  public void adjustToWallClocks(WallOffsets bounds, WallOffsets estimates) {
    long shardOffsetNanos = shardClock.getShardOffsetNanos();
    long earlierNanos =
        computeLeadMillis(shardOffsetNanos) == 0 ? shardOffsetNanos : unixOffsetNanos;
    long boundedNanos = bounds.clampOffset(earlierNanos);
    boolean mustStep =
        unixOffsetNanos == UNKNOWN_OFFSET
            || Math.abs(boundedNanos - earlierNanos) > HybridClock.MAX_FOLLOWING_LEAD_NANOS;
    unixOffsetNanos = mustStep ? estimates.clampOffset(earlierNanos) : boundedNanos;
  }

  /** Steps to {@code offsetNanos}, as far as {@code estimates} allow. For the replica thread. */
  public void stepToward(long offsetNanos, WallOffsets estimates) {
    unixOffsetNanos = estimates.clampOffset(offsetNanos);
  }

  /** Returns the shard's time minus the Unix time; 0 while the shard follows its wall clocks. */
  public long getShardLeadMillis(long nowNanos) {
    return computeLeadMillis(clockAtTime.applyAsLong(nowNanos) - nowNanos);
  }

  /** Returns the Unix time at the monotonic time {@code nowNanos}. */
  public long getUnixNanos(long nowNanos) {
    long clock = clockAtTime.applyAsLong(nowNanos);
    return clock - computeLeadMillis(clock - nowNanos) * Times.MILLISECOND;
  }

  /** As {@link #getUnixNanos}. */
  public long getUnixMillis(long nowNanos) {
    return TimeUnit.NANOSECONDS.toMillis(getUnixNanos(nowNanos));
  }

  private long computeLeadMillis(long shardOffsetNanos) {
    long offsetNanos = unixOffsetNanos;
    long leadNanos = offsetNanos == UNKNOWN_OFFSET ? 0 : shardOffsetNanos - offsetNanos;
    return Math.abs(leadNanos) <= HybridClock.MAX_FOLLOWING_LEAD_NANOS
        ? 0
        : leadNanos / Times.MILLISECOND;
  }
}
