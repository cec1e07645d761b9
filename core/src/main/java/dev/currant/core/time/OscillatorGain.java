package dev.currant.core.time;

/**
 * Adds up the time that the monotonic clock gains on the wall clock. NTP corrects the rate of wall
 * clocks and of clients' clocks, so this is also its gain on a client. Owned by the replica thread.
 */
public final class OscillatorGain {
  /** Much longer than the error of one reading of the wall offset. */
  private static final long PERIOD_NANOS = Times.SECOND;

  private long periodStartNanos;
  private long periodWallOffsetNanos;
  private long totalNanos;

  public OscillatorGain(long wallOffsetNanos, long nowNanos) {
    this.periodStartNanos = nowNanos;
    this.periodWallOffsetNanos = wallOffsetNanos;
  }

  /** Records wall time minus monotonic time, and returns the total gain. */
  public long recordWallOffset(long wallOffsetNanos, long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      // A faster fall is a step or a slew of the wall clock.
      totalNanos +=
          Math.clamp(
              periodWallOffsetNanos - wallOffsetNanos, 0, Times.computeMaxDrift(elapsedNanos));
      periodStartNanos = nowNanos;
      periodWallOffsetNanos = wallOffsetNanos;
    }
    return totalNanos;
  }
}
