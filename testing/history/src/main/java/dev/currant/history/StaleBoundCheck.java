package dev.currant.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Promise 3. Tests every sliding window of dynamic reads: overall, per region, per p and per pair
 * of both, each on all answers and on single-replica answers alone.
 */
final class StaleBoundCheck {
  private final Map<ReadSelection, SlidingWindow> windows = new LinkedHashMap<>();
  private final Map<ReadClass, List<SlidingWindow>> windowsByClass = new HashMap<>();
  private final int windowSize;
  private final List<StaleInterval> intervals = new ArrayList<>();
  private long intervalStartNanos = Long.MIN_VALUE;

  StaleBoundCheck(int windowSize) {
    this.windowSize = windowSize;
  }

  static Verdict evaluateSeries(List<StaleSeries> allSeries) {
    VerdictBuilder verdict = new VerdictBuilder(Promise.STALE_BOUND);
    // The longest series is the one over all reads.
    verdict.countChecks(allSeries.stream().mapToLong(StaleSeries::readCount).max().orElse(0));
    for (StaleSeries series : allSeries) {
      if (!series.isSaleKeysOnly() && series.worstBudgetShare() > 1) {
        verdict.addViolation("a window exceeds its stale budget", series);
      }
    }
    return verdict.buildVerdict();
  }

  void addRead(ReadClass readClass, long sentNanos, boolean isStale) {
    if (sentNanos >= intervalStartNanos + StaleInterval.DURATION_NANOS) {
      closeInterval();
      intervalStartNanos = StaleInterval.computeStartNanos(sentNanos);
    }
    int budget = readClass.computeBudget();
    for (SlidingWindow window : windowsByClass.computeIfAbsent(readClass, this::selectWindows)) {
      window.addRead(budget, isStale);
    }
  }

  List<StaleSeries> buildSeries() {
    List<StaleSeries> series = new ArrayList<>();
    windows.forEach((selection, window) -> series.add(window.buildSeries(selection)));
    return series;
  }

  List<StaleInterval> buildIntervals() {
    closeInterval();
    return List.copyOf(intervals);
  }

  private void closeInterval() {
    Map<@Nullable Integer, StaleInterval> worstByRegion = new LinkedHashMap<>();
    windows.forEach(
        (selection, window) -> {
          StaleInterval interval =
              window.closeInterval(intervalStartNanos, selection.regionIndex());
          if (interval != null && !selection.isSaleKeysOnly()) {
            worstByRegion.merge(selection.regionIndex(), interval, StaleInterval::mergeWorst);
          }
        });
    intervals.addAll(worstByRegion.values());
  }

  private List<SlidingWindow> selectWindows(ReadClass readClass) {
    return readClass.listSelections().stream()
        .map(selection -> windows.computeIfAbsent(selection, _ -> new SlidingWindow(windowSize)))
        .toList();
  }
}
