package dev.currant.history;

import org.jspecify.annotations.Nullable;

/**
 * The worst of the enforced sliding windows whose last read was sent in one interval of time.
 *
 * @param regionIndex the clients' region, or null for the windows over all regions
 * @param worstBudgetShare as in {@link StaleSeries}
 */
public record StaleInterval(
    long startNanos, @Nullable Integer regionIndex, int worstStaleCount, double worstBudgetShare) {
  public static final long DURATION_NANOS = 500_000_000;

  static long computeStartNanos(long timeNanos) {
    return timeNanos - Math.floorMod(timeNanos, DURATION_NANOS);
  }

  StaleInterval mergeWorst(StaleInterval other) {
    return new StaleInterval(
        startNanos,
        regionIndex,
        Math.max(worstStaleCount, other.worstStaleCount),
        Math.max(worstBudgetShare, other.worstBudgetShare));
  }
}
