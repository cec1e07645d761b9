package dev.currant.bench.measure;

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
    double p50Millis,
    double p99Millis,
    double p999Millis,
    double maxMillis) {

  public long countSuccessfulItems() {
    return itemCount - failedItemCount;
  }

  public long countWatermarkItems() {
    return countSuccessfulItems() - estimateItemCount - quorumItemCount;
  }
}
