package dev.currant.history;

/**
 * Bounds the sliding windows of one series from counts per millisecond. The order of the reads
 * within a millisecond is unknown, and clock error can move a read to a nearby one. A window
 * therefore covers a range of milliseconds with at most {@code windowSize} reads, and is charged
 * with the stale reads of that range and of a margin on both sides.
 */
final class MillisecondWindows {
  /** Receives the bounds of the window whose range ends with millisecond {@code index}. */
  @FunctionalInterface
  interface WindowListener {
    void addWindow(int index, int staleCount, double budgetShare);
  }

  private final int[] readCounts;
  private final int[] staleCounts;
  private final long[] budgets;
  private int minBudget = SlidingWindow.FULL_BUDGET;

  MillisecondWindows(int millisecondCount) {
    readCounts = new int[millisecondCount];
    staleCounts = new int[millisecondCount];
    budgets = new long[millisecondCount];
  }

  void addCounts(ReadCounts counts, int firstIndex) {
    int budget = counts.readClass().computeBudget();
    minBudget = Math.min(minBudget, budget);
    for (int index = 0; index < counts.readCounts().length; index++) {
      readCounts[firstIndex + index] += counts.readCounts()[index];
      staleCounts[firstIndex + index] += counts.staleCounts()[index];
      budgets[firstIndex + index] += (long) budget * counts.readCounts()[index];
    }
  }

  StaleSeries buildSeries(
      ReadSelection selection, int windowSize, int marginMillis, WindowListener listener) {
    long[] staleSums = new long[staleCounts.length + 1];
    for (int index = 0; index < staleCounts.length; index++) {
      staleSums[index + 1] = staleSums[index] + staleCounts[index];
    }
    long totalReadCount = 0;
    long rangeReadCount = 0;
    long rangeBudget = 0;
    int worstStaleCount = 0;
    double worstBudgetShare = 0;
    int first = 0;
    for (int last = 0; last < readCounts.length; last++) {
      totalReadCount += readCounts[last];
      rangeReadCount += readCounts[last];
      rangeBudget += budgets[last];
      for (; rangeReadCount > windowSize; first++) {
        rangeReadCount -= readCounts[first];
        rangeBudget -= budgets[first];
      }
      long coveredStaleCount =
          staleSums[Math.min(staleCounts.length, last + 1 + marginMillis)]
              - staleSums[Math.max(0, first - marginMillis)];
      int staleCount = (int) Math.min(windowSize, coveredStaleCount);
      // The window's reads outside the range get the series' smallest budget.
      long budget = rangeBudget + (windowSize - rangeReadCount) * minBudget;
      double budgetShare = (double) staleCount * SlidingWindow.FULL_BUDGET / Math.max(1, budget);
      worstStaleCount = Math.max(worstStaleCount, staleCount);
      worstBudgetShare = Math.max(worstBudgetShare, budgetShare);
      listener.addWindow(last, staleCount, budgetShare);
    }
    return selection.buildSeries(
        totalReadCount, staleSums[staleCounts.length], worstStaleCount, worstBudgetShare);
  }
}
