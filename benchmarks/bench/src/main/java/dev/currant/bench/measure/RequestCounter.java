package dev.currant.bench.measure;

import org.HdrHistogram.Histogram;

/** Accumulates a {@link RequestSummary}. One thread owns it. */
final class RequestCounter {
  private final Histogram successMicros = new Histogram(2);
  private long failedRequestCount;
  private long itemCount;
  private long failedItemCount;
  private long estimateItemCount;
  private long quorumItemCount;
  private long leaseItemCount;

  void addSample(RequestSample sample) {
    if (sample.failedItemCount() == 0) {
      successMicros.recordValue(sample.computeLatencyNanos() / 1000);
    } else {
      failedRequestCount++;
    }
    itemCount += sample.itemCount();
    failedItemCount += sample.failedItemCount();
    estimateItemCount += sample.estimateItemCount();
    quorumItemCount += sample.quorumItemCount();
    leaseItemCount += sample.leaseItemCount();
  }

  RequestCounts.Counter exportCounts() {
    return new RequestCounts.Counter(
        RequestCounts.encodeHistogram(successMicros),
        failedRequestCount,
        itemCount,
        failedItemCount,
        estimateItemCount,
        quorumItemCount,
        leaseItemCount);
  }

  static RequestCounter importCounts(RequestCounts.Counter counts) {
    RequestCounter counter = new RequestCounter();
    counter.successMicros.add(RequestCounts.decodeHistogram(counts.successMicros()));
    counter.failedRequestCount = counts.failedRequestCount();
    counter.itemCount = counts.itemCount();
    counter.failedItemCount = counts.failedItemCount();
    counter.estimateItemCount = counts.estimateItemCount();
    counter.quorumItemCount = counts.quorumItemCount();
    counter.leaseItemCount = counts.leaseItemCount();
    return counter;
  }

  void addCounter(RequestCounter other) {
    successMicros.add(other.successMicros);
    failedRequestCount += other.failedRequestCount;
    itemCount += other.itemCount;
    failedItemCount += other.failedItemCount;
    estimateItemCount += other.estimateItemCount;
    quorumItemCount += other.quorumItemCount;
    leaseItemCount += other.leaseItemCount;
  }

  RequestSummary buildSummary() {
    return new RequestSummary(
        successMicros.getTotalCount() + failedRequestCount,
        failedRequestCount,
        itemCount,
        failedItemCount,
        estimateItemCount,
        quorumItemCount,
        leaseItemCount,
        computePercentileMillis(50),
        computePercentileMillis(99),
        computePercentileMillis(99.9),
        computePercentileMillis(100));
  }

  private double computePercentileMillis(double percentile) {
    long successCount = successMicros.getTotalCount();
    double percentileOfSuccesses = percentile * (successCount + failedRequestCount) / successCount;
    return percentileOfSuccesses > 100
        ? Double.POSITIVE_INFINITY
        : successMicros.getValueAtPercentile(percentileOfSuccesses) / 1000.0;
  }
}
