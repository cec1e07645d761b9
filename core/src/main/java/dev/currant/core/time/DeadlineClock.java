package dev.currant.core.time;

import java.util.concurrent.TimeUnit;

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
   * Bounds of the majority's wall time minus the local monotonic time. Within them, the shard keeps
   * its earlier lead, so that the loss of a voter steps no clock.
   */
  private record WallOffsets(long lowestNanos, long highestNanos, long earlierLeadNanos) {}

  private final HybridClock shardClock;
  private volatile WallOffsets wallOffsets = new WallOffsets(Long.MIN_VALUE, Long.MAX_VALUE, 0);

  public DeadlineClock(HybridClock shardClock) {
    this.shardClock = shardClock;
  }

  /** A majority of the wall clocks has reached the first offset, and not passed the second. */
  public void setWallOffsets(long lowestNanos, long highestNanos) {
    long leadNanos = computeLeadMillis(shardClock.getShardOffsetNanos()) * Times.MILLISECOND;
    wallOffsets = new WallOffsets(lowestNanos, Math.max(lowestNanos, highestNanos), leadNanos);
  }

  /** Returns the shard's time minus the Unix time; 0 while the shard follows its wall clocks. */
  public long getShardLeadMillis(long nowNanos) {
    return computeLeadMillis(shardClock.getClockAt(nowNanos) - nowNanos);
  }

  /** Returns the Unix time at the monotonic time {@code nowNanos}. */
  public long getUnixNanos(long nowNanos) {
    long clock = shardClock.getClockAt(nowNanos);
    return clock - computeLeadMillis(clock - nowNanos) * Times.MILLISECOND;
  }

  /** As {@link #getUnixNanos}. */
  public long getUnixMillis(long nowNanos) {
    return TimeUnit.NANOSECONDS.toMillis(getUnixNanos(nowNanos));
  }

  private long computeLeadMillis(long shardOffsetNanos) {
    WallOffsets offsets = wallOffsets;
    long leadNanos =
        shardOffsetNanos
            - Math.clamp(
                shardOffsetNanos - offsets.earlierLeadNanos,
                offsets.lowestNanos,
                offsets.highestNanos);
    return Math.abs(leadNanos) <= HybridClock.MAX_FOLLOWING_LEAD_NANOS
        ? 0
        : leadNanos / Times.MILLISECOND;
  }
}
