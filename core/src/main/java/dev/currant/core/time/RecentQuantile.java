package dev.currant.core.time;

import java.util.Arrays;

/** A quantile of the most recent samples, recomputed after every eighth of the window. */
public final class RecentQuantile {
  private final long[] samples;
  private final double fraction;
  private long sampleCount;
  private long quantile;

  public RecentQuantile(int windowSize, double fraction) {
    this.samples = new long[windowSize];
    this.fraction = fraction;
  }

  public void addSample(long sample) {
    samples[(int) (sampleCount++ % samples.length)] = sample;
    if (sampleCount == 1 || sampleCount % (samples.length / 8) == 0) {
      long[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, samples.length));
      Arrays.sort(sorted);
      quantile = sorted[(int) (fraction * (sorted.length - 1))];
    }
  }

  /** Returns the quantile, or 0 before the first sample. */
  public long getQuantile() {
    return quantile;
  }
}
