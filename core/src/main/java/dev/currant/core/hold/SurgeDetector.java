package dev.currant.core.hold;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.time.Times;

/**
 * Notices a sudden rise in the rate of writes, which the far replica's history cannot know of yet.
 * Owned by the replica thread.
 */
final class SurgeDetector {
  private static final long INTERVAL_NANOS = 10 * MILLISECOND;
  private static final double MEMORY_NANOS = 5 * SECOND;
  private static final long SURGE_DURATION_NANOS = SECOND;
  private static final double SURGE_FACTOR = 1.5;
  private static final double SURGE_STANDARD_DEVIATIONS = 5;

  private long intervalStartNanos = Times.DISTANT_PAST;
  private int intervalWriteCount;
  private double usualWritesPerInterval;
  private double surgeThreshold;
  private long surgeUntilNanos = Times.DISTANT_PAST;

  void countWrites(int writeCount, long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      usualWritesPerInterval =
          (usualWritesPerInterval + intervalWriteCount * INTERVAL_NANOS / MEMORY_NANOS)
              * Math.exp(-elapsedNanos / MEMORY_NANOS);
      surgeThreshold =
          SURGE_FACTOR * usualWritesPerInterval
              + SURGE_STANDARD_DEVIATIONS * Math.sqrt(1 + usualWritesPerInterval);
      intervalStartNanos = nowNanos;
      intervalWriteCount = 0;
    }
    intervalWriteCount += writeCount;
    if (intervalWriteCount > surgeThreshold) {
      surgeUntilNanos = nowNanos + SURGE_DURATION_NANOS;
    }
  }

  boolean isSurging(long nowNanos) {
    return nowNanos < surgeUntilNanos;
  }
}
