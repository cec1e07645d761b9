package dev.currant.history;

import dev.currant.protocol.ReadPath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Promise 3. Tests every sliding window of dynamic reads: overall, per region, per p and per pair
 * of both, each on all answers and on single-replica answers alone.
 */
final class StaleBoundCheck {
  private record Selection(
      @Nullable Integer regionIndex,
      @Nullable Double confidence,
      boolean isSingleReplicaOnly,
      boolean isSaleKeysOnly) {}

  /** The reads of one class belong to the same series. */
  private record ReadClass(
      int regionIndex, double confidence, boolean isSingleReplica, boolean isSaleKey) {}

  private final VerdictBuilder verdict = new VerdictBuilder(Promise.STALE_BOUND);
  private final Map<Selection, SlidingWindow> windows = new LinkedHashMap<>();
  private final Map<ReadClass, List<SlidingWindow>> windowsByClass = new HashMap<>();
  private final int windowSize;
  private final IntPredicate saleKeys;
  private final List<StaleInterval> intervals = new ArrayList<>();
  private long intervalStartNanos = Long.MIN_VALUE;

  StaleBoundCheck(int windowSize, IntPredicate saleKeys) {
    this.windowSize = windowSize;
    this.saleKeys = saleKeys;
  }

  void addDynamicRead(ReadRecord read, boolean isStale) {
    verdict.countCheck();
    if (read.sentNanos() >= intervalStartNanos + StaleInterval.DURATION_NANOS) {
      closeInterval();
      intervalStartNanos =
          read.sentNanos() - Math.floorMod(read.sentNanos(), StaleInterval.DURATION_NANOS);
    }
    var readClass =
        new ReadClass(
            read.regionIndex(),
            read.requestedConfidence(),
            read.path() != ReadPath.QUORUM,
            saleKeys.test(read.keyIndex()));
    int budget = (int) Math.round((1 - read.requestedConfidence()) * SlidingWindow.FULL_BUDGET);
    for (SlidingWindow window : windowsByClass.computeIfAbsent(readClass, this::selectWindows)) {
      window.addRead(budget, isStale);
    }
  }

  List<StaleSeries> buildSeries() {
    List<StaleSeries> series = new ArrayList<>();
    windows.forEach(
        (selection, window) ->
            series.add(
                window.buildSeries(
                    selection.regionIndex(),
                    selection.confidence(),
                    selection.isSingleReplicaOnly(),
                    selection.isSaleKeysOnly())));
    return series;
  }

  Verdict buildVerdict() {
    for (StaleSeries series : buildSeries()) {
      if (!series.isSaleKeysOnly() && series.worstBudgetShare() > 1) {
        verdict.addViolation("a window exceeds its stale budget", series);
      }
    }
    return verdict.buildVerdict();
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
    List<SlidingWindow> selected = new ArrayList<>();
    // Each bit of the mask narrows the selection by one attribute.
    for (int mask = 0; mask < 16; mask++) {
      var selection =
          new Selection(
              (mask & 1) != 0 ? readClass.regionIndex() : null,
              (mask & 2) != 0 ? readClass.confidence() : null,
              (mask & 4) != 0,
              (mask & 8) != 0);
      if ((readClass.isSingleReplica() || !selection.isSingleReplicaOnly())
          && (readClass.isSaleKey() || !selection.isSaleKeysOnly())) {
        selected.add(windows.computeIfAbsent(selection, _ -> new SlidingWindow(windowSize)));
      }
    }
    return selected;
  }
}
