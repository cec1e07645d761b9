package dev.currant.server.metrics;

import java.util.random.RandomGenerator;

/**
 * Selects each command with probability 1/weight, and adapts the weight to take about one sample
 * per millisecond. A command that is not selected costs one decrement. Owned by one I/O thread. See
 * journal/metrics.md.
 */
public final class RequestSampler {
  private static final long SAMPLE_INTERVAL_NANOS = 1_000_000;
  private static final int MAX_WEIGHT = 4096;

  private final RandomGenerator random;
  private long remainingCount = 1;
  private int weight = 1;
  private long lastSampleNanos;

  public RequestSampler(RandomGenerator random, long nowNanos) {
    this.random = random;
    this.lastSampleNanos = nowNanos;
  }

  /** Counts one command. If it returns true, the caller must call {@link #takeSample}. */
  public boolean isSampleDue() {
    return --remainingCount == 0;
  }

  /** Returns how many commands this sample stands for. */
  public int takeSample(long nowNanos) {
    int sampleWeight = weight;
    long elapsedNanos = Math.max(1, nowNanos - lastSampleNanos);
    lastSampleNanos = nowNanos;
    weight =
        Math.clamp(
            weight * SAMPLE_INTERVAL_NANOS / elapsedNanos, 1, Math.min(2 * weight, MAX_WEIGHT));
    // A geometric gap makes the selection independent of the command, so weighted sums are
    // unbiased.
    remainingCount = 1 + (long) (Math.log1p(-random.nextDouble()) / Math.log1p(-1.0 / weight));
    return sampleWeight;
  }
}
