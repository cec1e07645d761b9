package dev.currant.bench.measure;

import dev.currant.bench.series.RequestSeries;
import dev.currant.bench.series.TimeSeries;
import java.util.List;
import java.util.SortedMap;

/**
 * The statistics of a group of requests. Latency runs from the scheduled send, and a request with a
 * failed item counts as infinitely slow. The item counts by path are those of reads.
 */
public record RequestSummary(
    long requestCount,
    long failedRequestCount,
    long itemCount,
    long failedItemCount,
    long estimateItemCount,
    long quorumItemCount,
    long leaseItemCount,
    double p50Millis,
    double p99Millis,
    double p999Millis,
    double maxMillis) {

  public static RequestSeries buildSeries(
      RequestSeries.Group group, SortedMap<Integer, RequestSummary> summariesByInterval) {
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
        readSummaries.stream().map(RequestSummary::leaseItemCount).toList(),
        summaries.stream().map(RequestSummary::failedItemCount).toList(),
        summaries.stream().map(RequestSummary::itemCount).toList());
  }

  public long countSuccessfulItems() {
    return itemCount - failedItemCount;
  }

  public long countWatermarkItems() {
    return countSuccessfulItems() - estimateItemCount - quorumItemCount - leaseItemCount;
  }
}
