package dev.currant.history;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Counts the stale reads and the stale budget of the latest reads of one series. */
final class SlidingWindow {
  /** The budget of one read at p = 0. Integer budgets add up without rounding error. */
  static final int FULL_BUDGET = 1_000_000_000;

  private final int windowSize;

  /** A ring of each read's budget, complemented if the read was stale. */
  private int[] entries = new int[0];

  private int nextIndex;
  private long budgetSum;
  private int windowStaleCount;
  private long readCount;
  private long staleCount;
  private int worstStaleCount;
  private double worstBudgetShare;

  /** The worst values since {@link #closeInterval}. The count is -1 until a read is added. */
  private int intervalStaleCount = -1;

  private double intervalBudgetShare;

  SlidingWindow(int windowSize) {
    this.windowSize = windowSize;
  }

  void addRead(int budget, boolean isStale) {
    if (readCount >= windowSize) {
      int evicted = entries[nextIndex];
      budgetSum -= evicted < 0 ? ~evicted : evicted;
      windowStaleCount -= evicted < 0 ? 1 : 0;
    } else if (nextIndex == entries.length) {
      entries = Arrays.copyOf(entries, Math.min(windowSize, 256 + 2 * entries.length));
    }
    entries[nextIndex] = isStale ? ~budget : budget;
    nextIndex = nextIndex + 1 == windowSize ? 0 : nextIndex + 1;
    budgetSum += budget;
    readCount++;
    if (isStale) {
      staleCount++;
      worstStaleCount = Math.max(worstStaleCount, ++windowStaleCount);
    }
    double budgetShare = computeBudgetShare();
    if (readCount >= windowSize) {
      worstBudgetShare = Math.max(worstBudgetShare, budgetShare);
    }
    intervalStaleCount = Math.max(intervalStaleCount, windowStaleCount);
    intervalBudgetShare = Math.max(intervalBudgetShare, budgetShare);
  }

  /** Returns the worst window since the previous call, or null if no read was added since. */
  @Nullable StaleInterval closeInterval(long startNanos, @Nullable Integer regionIndex) {
    StaleInterval interval =
        intervalStaleCount < 0
            ? null
            : new StaleInterval(startNanos, regionIndex, intervalStaleCount, intervalBudgetShare);
    intervalStaleCount = -1;
    intervalBudgetShare = 0;
    return interval;
  }

  /** A series shorter than one window is scored against the budget of a whole window. */
  StaleSeries buildSeries(ReadSelection selection) {
    return selection.buildSeries(
        readCount, staleCount, worstStaleCount, Math.max(worstBudgetShare, computeBudgetShare()));
  }

  private double computeBudgetShare() {
    if (windowStaleCount == 0) {
      return 0;
    }
    double filledShare = Math.min(1, (double) readCount / windowSize);
    return (double) windowStaleCount * FULL_BUDGET / Math.max(1, budgetSum) * filledShare;
  }
}
