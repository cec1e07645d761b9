package dev.currant.bench.series;

import dev.currant.bench.runtime.Timeline;
import dev.currant.history.StaleInterval;
import java.util.List;

/** All series of a run. The lists of one series are parallel to its {@code timeSeconds}. */
public record TimeSeries(
    double intervalSeconds,
    List<TrafficPhase> phases,
    List<RequestSeries> requests,
    List<StaleWindowSeries> staleWindows,
    List<GapSeries> gaps) {
  public static final double INTERVAL_SECONDS = StaleInterval.DURATION_NANOS / 1e9;

  public static TimeSeries buildSeries(
      List<TrafficPhase> phases,
      List<RequestSeries> requests,
      List<StaleInterval> staleIntervals,
      List<GapSeries> gaps,
      Timeline timeline) {
    return new TimeSeries(
        INTERVAL_SECONDS,
        phases,
        requests,
        StaleWindowSeries.splitByRegion(staleIntervals, timeline),
        gaps);
  }

  /** Rounds to milliseconds, which shortens the result files. */
  static double roundSeconds(double seconds) {
    return Math.round(seconds * 1000) / 1000.0;
  }
}
