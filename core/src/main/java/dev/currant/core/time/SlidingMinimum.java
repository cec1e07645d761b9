package dev.currant.core.time;

import java.util.Arrays;

/** The minimum of the samples of the last window, and of up to a tenth of a window before it. */
public final class SlidingMinimum {
  private static final int PERIODS_PER_WINDOW = 10;

  private final long periodNanos;
  private final long[] minimumByPeriod = new long[PERIODS_PER_WINDOW + 1];
  private long currentPeriod = Times.DISTANT_PAST;
  private long minimum;

  public SlidingMinimum(long windowNanos) {
    this.periodNanos = Math.max(1, Math.ceilDiv(windowNanos, PERIODS_PER_WINDOW));
  }

  /** Adds {@code sample}, and returns the minimum. */
  public long addSample(long sample, long nowNanos) {
    long elapsedCount = Math.floorDiv(nowNanos, periodNanos) - currentPeriod;
    if (elapsedCount > 0) {
      currentPeriod += elapsedCount;
      for (int age = 0; age < Math.min(elapsedCount, minimumByPeriod.length); age++) {
        minimumByPeriod[getIndex(currentPeriod - age)] = Long.MAX_VALUE;
      }
      minimum = Arrays.stream(minimumByPeriod).min().orElseThrow();
    }
    int index = getIndex(currentPeriod);
    minimumByPeriod[index] = Math.min(minimumByPeriod[index], sample);
    minimum = Math.min(minimum, sample);
    return minimum;
  }

  private int getIndex(long period) {
    return Math.floorMod(period, minimumByPeriod.length);
  }
}
