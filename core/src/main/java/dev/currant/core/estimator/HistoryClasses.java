package dev.currant.core.estimator;

import dev.currant.protocol.Versions;

/**
 * Groups rows by the intervals between their last writes. A row's class changes only with a write,
 * so one survival curve per class serves every age and every gap.
 */
final class HistoryClasses {
  /**
   * A row without intervals, as after a restart or an eviction. Its curve is learned from the rows
   * of all classes, since its own class is unknown.
   */
  static final int AGE_ONLY = 0;

  /** A key without a version. */
  static final int NEVER_WRITTEN = 1;

  private static final int FIRST_INTERVAL_CLASS = 2;

  /** Mean intervals are grouped in powers of two, from 2^24 ns (17 ms) to 2^47 ns (39 hours). */
  private static final int MIN_EXPONENT = 24;

  private static final int EXPONENT_COUNT = 24;

  private static final int PATTERN_SHORT_HISTORY = 0;
  private static final int PATTERN_IRREGULAR = 1;
  private static final int PATTERN_ACCELERATING = 2;
  private static final int PATTERN_PERIODIC = 3;
  private static final int PATTERN_COUNT = 4;

  static final int COUNT = FIRST_INTERVAL_CLASS + PATTERN_COUNT * EXPONENT_COUNT;

  /** By pattern, the number of intervals that the prior hazard assumes. */
  private static final int[] PRIOR_INTERVAL_COUNTS = {1, 4, 2, 3};

  private static final int MIN_LONG_HISTORY_COUNT = 3;
  private static final float ACCELERATION_FACTOR = 16;
  private static final float PERIOD_TOLERANCE = 0.07f;

  private HistoryClasses() {}

  static int findClass(long version, long history) {
    int intervalCount = WriteHistory.countIntervals(history);
    if (intervalCount == 0 || !Versions.isWritten(version)) {
      return Versions.isWritten(version) ? AGE_ONLY : NEVER_WRITTEN;
    }
    float lastNanos = WriteHistory.getIntervalNanos(history, 0);
    if (intervalCount < MIN_LONG_HISTORY_COUNT) {
      float oldestNanos = WriteHistory.getIntervalNanos(history, intervalCount - 1);
      return composeClass(PATTERN_SHORT_HISTORY, (lastNanos + oldestNanos) / 2);
    }
    float secondNanos = WriteHistory.getIntervalNanos(history, 1);
    float thirdNanos = WriteHistory.getIntervalNanos(history, 2);
    if (Math.abs(secondNanos - lastNanos) + Math.abs(thirdNanos - lastNanos)
        <= 2 * PERIOD_TOLERANCE * lastNanos) {
      return composeClass(PATTERN_PERIODIC, lastNanos);
    }
    float spanNanos = lastNanos + secondNanos + thirdNanos;
    for (int index = MIN_LONG_HISTORY_COUNT; index < intervalCount; index++) {
      spanNanos += WriteHistory.getIntervalNanos(history, index);
    }
    float meanNanos = spanNanos / intervalCount;
    float recentMeanNanos = (lastNanos + secondNanos) / 2;
    return ACCELERATION_FACTOR * recentMeanNanos < meanNanos
        ? composeClass(PATTERN_ACCELERATING, recentMeanNanos)
        : composeClass(PATTERN_IRREGULAR, meanNanos);
  }

  /** Returns a typical interval of the class, or 0 for a class without intervals. */
  static double getMeanIntervalNanos(int historyClass) {
    return historyClass < FIRST_INTERVAL_CLASS
        ? 0
        : Math.scalb(1.4, MIN_EXPONENT + (historyClass - FIRST_INTERVAL_CLASS) / PATTERN_COUNT);
  }

  /**
   * Returns the expected writes between two ages without any evidence: those of a Poisson process
   * whose rate has a log-uniform prior, given the class's intervals and the age.
   */
  static double integratePriorHazard(int historyClass, double startAgeNanos, double endAgeNanos) {
    int intervalCount =
        historyClass < FIRST_INTERVAL_CLASS
            ? 0
            : PRIOR_INTERVAL_COUNTS[(historyClass - FIRST_INTERVAL_CLASS) % PATTERN_COUNT];
    double spanNanos = intervalCount * getMeanIntervalNanos(historyClass) + AgeBins.OFFSET_NANOS;
    return (intervalCount + 1) * Math.log((spanNanos + endAgeNanos) / (spanNanos + startAgeNanos));
  }

  private static int composeClass(int pattern, float intervalNanos) {
    int exponentIndex =
        Math.clamp(Math.getExponent(intervalNanos) - MIN_EXPONENT, 0, EXPONENT_COUNT - 1);
    return FIRST_INTERVAL_CLASS + exponentIndex * PATTERN_COUNT + pattern;
  }
}
