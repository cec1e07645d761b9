package dev.currant.core.estimator;

import java.util.Arrays;

/**
 * Replay calibration: the measured share of reads that each gap would have made stale, per risk
 * class. A read that returns a version which arrived x ago would have been stale behind a gap
 * longer than x. Owned by the replica thread.
 */
final class Calibration {
  private static final double LONG_MEMORY_SECONDS = 30;
  private static final double SHORT_MEMORY_SECONDS = 0.5;

  private final double[] longCounts = new double[ReadEvidence.SIZE];
  private final double[] shortCounts = new double[ReadEvidence.SIZE];

  void addEvidence(long[] counts, double elapsedSeconds) {
    double longDecay = Math.exp(-elapsedSeconds / LONG_MEMORY_SECONDS);
    double shortDecay = Math.exp(-elapsedSeconds / SHORT_MEMORY_SECONDS);
    for (int index = 0; index < counts.length; index++) {
      longCounts[index] = decayCount(longCounts[index], longDecay) + counts[index];
      shortCounts[index] = decayCount(shortCounts[index], shortDecay) + counts[index];
    }
  }

  void discardEvidence() {
    Arrays.fill(longCounts, 0);
  }

  /**
   * Returns the risk per class and bucket: the upper confidence bound of the long memory, or the
   * lower bound of the short memory if that is higher, which means that the traffic has changed.
   */
  float[] computeRiskTable() {
    float[] table = new float[WriteHistory.CLASS_COUNT * GapBuckets.COUNT];
    for (int riskClass = 0; riskClass < WriteHistory.UNKNOWN_CLASS; riskClass++) {
      double longReads = longCounts[ReadEvidence.getClassIndex(riskClass)];
      double shortReads = shortCounts[ReadEvidence.getClassIndex(riskClass)];
      double longStale = 0;
      double shortStale = 0;
      for (int bucket = 0; bucket < GapBuckets.COUNT; bucket++) {
        longStale += countStale(longCounts, riskClass, bucket);
        shortStale += countStale(shortCounts, riskClass, bucket);
        double upperBound = (longStale + 2 * Math.sqrt(longStale) + 3) / longReads;
        double lowerBound = (shortStale - 2 * Math.sqrt(shortStale)) / (shortReads + 1);
        table[riskClass * GapBuckets.COUNT + bucket] =
            (float) Math.min(1, Math.max(upperBound, lowerBound));
      }
    }
    return table;
  }

  private static double countStale(double[] counts, int riskClass, int bucket) {
    double count = counts[ReadEvidence.getReplayIndex(riskClass, bucket)];
    return riskClass < WriteHistory.FIRST_SILENCE_CLASS
        ? count
        : count + counts[ReadEvidence.getReplayIndex(WriteHistory.UNKNOWN_CLASS, bucket)];
  }

  /** Flushes tiny counts to zero, since arithmetic on subnormal numbers is slow. */
  private static double decayCount(double count, double decay) {
    return count < 1e-6 ? 0 : count * decay;
  }
}
