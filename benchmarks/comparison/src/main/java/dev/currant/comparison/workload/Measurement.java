package dev.currant.comparison.workload;

import org.HdrHistogram.Histogram;

/**
 * The outcome of one timed run.
 *
 * @param itemCount the items that were read and checked, or committed
 * @param latencyMicros per request; a failed request has {@link #FAILED_MICROS}
 */
public record Measurement(
    long itemCount, long errorCount, double seconds, double cpuSeconds, Histogram latencyMicros) {
  public static final long FAILED_MICROS = 60_000_000;

  public static Histogram createHistogram() {
    return new Histogram(FAILED_MICROS, 3);
  }

  public double getItemsPerSecond() {
    return itemCount / seconds;
  }

  public double getItemsPerCpuSecond() {
    return itemCount / cpuSeconds;
  }

  public double getLatencyMillis(double percentile) {
    long micros = latencyMicros.getValueAtPercentile(percentile);
    return micros >= FAILED_MICROS ? Double.POSITIVE_INFINITY : micros / 1e3;
  }

  @Override
  public String toString() {
    return "%,.0f items/s, %,.0f items/CPU-s, %.2f cores, p50 %.2f ms, p99 %.2f ms, %d errors"
        .formatted(
            getItemsPerSecond(),
            getItemsPerCpuSecond(),
            cpuSeconds / seconds,
            getLatencyMillis(50),
            getLatencyMillis(99),
            errorCount);
  }
}
