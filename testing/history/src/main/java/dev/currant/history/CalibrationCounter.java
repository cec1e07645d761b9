package dev.currant.history;

import java.util.ArrayList;
import java.util.List;

/**
 * Counts estimated reads and their stale share per tenth of stated confidence, and from 0.9 on per
 * decade of stated risk.
 */
public final class CalibrationCounter {
  private static final double[] MIN_CONFIDENCES = {
    0, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 0.99, 0.999, 0.9999, 0.99999, 0.999999,
    0.9999999
  };
  private static final double Z_95_PERCENT = 1.96;

  private final long[] readCounts = new long[MIN_CONFIDENCES.length];
  private final long[] staleCounts = new long[MIN_CONFIDENCES.length];
  private final double[] riskSums = new double[MIN_CONFIDENCES.length];

  /** Adds the buckets of another history. */
  public void addBuckets(List<CalibrationBucket> buckets) {
    for (CalibrationBucket bucket : buckets) {
      int index = findBucketIndex(bucket.minConfidence());
      readCounts[index] += bucket.readCount();
      staleCounts[index] += bucket.staleCount();
      riskSums[index] += bucket.meanStatedRisk() * (double) bucket.readCount();
    }
  }

  private static int findBucketIndex(double confidence) {
    int index = MIN_CONFIDENCES.length - 1;
    while (index > 0 && confidence < MIN_CONFIDENCES[index]) {
      index--;
    }
    return index;
  }

  void addEstimatedRead(double statedConfidence, boolean isStale) {
    int index = findBucketIndex(statedConfidence);
    readCounts[index]++;
    staleCounts[index] += isStale ? 1 : 0;
    riskSums[index] += 1 - statedConfidence;
  }

  public List<CalibrationBucket> buildBuckets() {
    List<CalibrationBucket> buckets = new ArrayList<>();
    for (int index = 0; index < MIN_CONFIDENCES.length; index++) {
      if (readCounts[index] > 0) {
        buckets.add(buildBucket(index));
      }
    }
    return buckets;
  }

  private CalibrationBucket buildBucket(int index) {
    double readCount = (double) readCounts[index];
    double staleCount = (double) staleCounts[index];
    double zSquared = Z_95_PERCENT * Z_95_PERCENT;
    double center = (staleCount + zSquared / 2) / (readCount + zSquared);
    double variance = staleCount * (readCount - staleCount) / readCount + zSquared / 4;
    double radius = Z_95_PERCENT * Math.sqrt(variance) / (readCount + zSquared);
    return new CalibrationBucket(
        MIN_CONFIDENCES[index],
        readCounts[index],
        staleCounts[index],
        riskSums[index] / readCount,
        Math.max(0, center - radius),
        center + radius);
  }
}
