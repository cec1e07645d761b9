package dev.currant.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The result of a distributed history, merged from its {@link HistoryPart}s. */
public record MergedHistory(HistoryReport report, List<StaleInterval> staleIntervals) {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /**
   * Sums the parts' verdicts and checks the stale bound on their counts.
   *
   * @param clockErrorNanos bounds the error of every process's conversion to the reference clock
   */
  public static MergedHistory mergeParts(
      List<HistoryReport> reports, List<ReadCounts> counts, long clockErrorNanos) {
    Map<ReadSelection, List<ReadCounts>> countsBySelection = new LinkedHashMap<>();
    for (ReadCounts classCounts : counts) {
      for (ReadSelection selection : classCounts.readClass().listSelections()) {
        countsBySelection.computeIfAbsent(selection, _ -> new ArrayList<>()).add(classCounts);
      }
    }
    int marginMillis = Math.toIntExact(1 + Math.ceilDiv(2 * clockErrorNanos, NANOS_PER_MILLI));
    Map<@Nullable Integer, SortedMap<Long, StaleInterval>> intervalsByRegion =
        new LinkedHashMap<>();
    List<StaleSeries> series = new ArrayList<>();
    countsBySelection.forEach(
        (selection, selected) -> {
          SortedMap<Long, StaleInterval> intervals =
              selection.isSaleKeysOnly()
                  ? new TreeMap<>()
                  : intervalsByRegion.computeIfAbsent(
                      selection.regionIndex(), _ -> new TreeMap<>());
          series.add(buildSeries(selection, selected, marginMillis, intervals));
        });
    CalibrationCounter calibration = new CalibrationCounter();
    reports.forEach(report -> calibration.addBuckets(report.calibration()));
    return new MergedHistory(
        new HistoryReport(
            Arrays.stream(Promise.values())
                .map(
                    promise ->
                        promise == Promise.STALE_BOUND
                            ? StaleBoundCheck.evaluateSeries(series)
                            : sumVerdicts(promise, reports))
                .toList(),
            series,
            calibration.buildBuckets(),
            reports.stream().mapToLong(HistoryReport::unverifiedKeyCount).sum()),
        intervalsByRegion.values().stream().flatMap(map -> map.values().stream()).toList());
  }

  private static StaleSeries buildSeries(
      ReadSelection selection,
      List<ReadCounts> counts,
      int marginMillis,
      SortedMap<Long, StaleInterval> intervals) {
    long firstMillis = counts.stream().mapToLong(ReadCounts::firstMillis).min().orElseThrow();
    long endMillis =
        counts.stream()
            .mapToLong(part -> part.firstMillis() + part.readCounts().length)
            .max()
            .orElseThrow();
    var windows = new MillisecondWindows(Math.toIntExact(endMillis - firstMillis));
    counts.forEach(part -> windows.addCounts(part, (int) (part.firstMillis() - firstMillis)));
    return windows.buildSeries(
        selection,
        HistoryChecker.WINDOW_SIZE,
        marginMillis,
        (index, staleCount, budgetShare) -> {
          long startNanos =
              StaleInterval.computeStartNanos((firstMillis + index) * NANOS_PER_MILLI);
          intervals.merge(
              startNanos,
              new StaleInterval(startNanos, selection.regionIndex(), staleCount, budgetShare),
              StaleInterval::mergeWorst);
        });
  }

  private static Verdict sumVerdicts(Promise promise, List<HistoryReport> reports) {
    VerdictBuilder sum = new VerdictBuilder(promise);
    reports.stream()
        .flatMap(report -> report.verdicts().stream())
        .filter(verdict -> verdict.promise() == promise)
        .forEach(sum::addVerdict);
    return sum.buildVerdict();
  }
}
