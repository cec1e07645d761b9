package dev.currant.bench.series;

import dev.currant.bench.runtime.Timeline;
import dev.currant.history.StaleInterval;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StaleInterval}s of one region, warm-up included.
 *
 * @param regionIndex null for the windows over all regions
 * @param timeSeconds the start of each interval
 */
public record StaleWindowSeries(
    @Nullable Integer regionIndex,
    List<Double> timeSeconds,
    List<Integer> worstStaleCounts,
    List<Double> worstBudgetShares) {

  public static List<StaleWindowSeries> splitByRegion(
      List<StaleInterval> intervals, Timeline timeline) {
    return intervals.stream()
        .map(StaleInterval::regionIndex)
        .distinct()
        .map(regionIndex -> selectRegion(regionIndex, intervals, timeline))
        .toList();
  }

  private static StaleWindowSeries selectRegion(
      @Nullable Integer regionIndex, List<StaleInterval> intervals, Timeline timeline) {
    List<StaleInterval> selected =
        intervals.stream()
            .filter(interval -> Objects.equals(interval.regionIndex(), regionIndex))
            .toList();
    return new StaleWindowSeries(
        regionIndex,
        selected.stream()
            .map(interval -> timeline.convertToSeconds(interval.startNanos()))
            .map(TimeSeries::roundSeconds)
            .toList(),
        selected.stream().map(StaleInterval::worstStaleCount).toList(),
        selected.stream().map(StaleInterval::worstBudgetShare).toList());
  }
}
