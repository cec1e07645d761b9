package dev.currant.bench.series;

import dev.currant.bench.measure.RequestSummary;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RequestSummary} of each interval in which a group of requests was sent.
 *
 * @param timeSeconds the start of each such interval
 */
public record RequestSeries(
    Group group,
    List<Double> timeSeconds,
    List<Double> p50Millis,
    List<Double> p99Millis,
    List<Double> maxMillis,
    List<Long> watermarkItemCounts,
    List<Long> estimateItemCounts,
    List<Long> quorumItemCounts,
    List<Long> failedItemCounts,
    List<Long> itemCounts) {

  /** Selects the requests of one traffic name, or of all if {@code trafficName} is null. */
  public record Group(@Nullable String trafficName, boolean isWrite, int regionIndex) {}

  public static RequestSeries buildSeries(
      Group group, SortedMap<Integer, RequestSummary> summariesByInterval) {
    List<RequestSummary> summaries = List.copyOf(summariesByInterval.values());
    List<RequestSummary> readSummaries = group.isWrite() ? List.of() : summaries;
    return new RequestSeries(
        group,
        summariesByInterval.keySet().stream()
            .map(index -> index * TimeSeries.INTERVAL_SECONDS)
            .toList(),
        summaries.stream().map(RequestSummary::p50Millis).toList(),
        summaries.stream().map(RequestSummary::p99Millis).toList(),
        summaries.stream().map(RequestSummary::maxMillis).toList(),
        readSummaries.stream().map(RequestSummary::countWatermarkItems).toList(),
        readSummaries.stream().map(RequestSummary::estimateItemCount).toList(),
        readSummaries.stream().map(RequestSummary::quorumItemCount).toList(),
        summaries.stream().map(RequestSummary::failedItemCount).toList(),
        summaries.stream().map(RequestSummary::itemCount).toList());
  }
}
