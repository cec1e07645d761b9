package dev.currant.core.estimator;

/**
 * Replay calibration: the measured share of reads that each gap would have made stale, per risk
 * class. A read that returns a version which arrived x ago would have been stale behind a gap
 * longer than x. Owned by the replica thread.
 */
final class Calibration {

  private static final double SHORT_MEMORY_SECONDS = 0.5;

  private final double[] longCounts = new double[ReadEvidence.SIZE];
  private final double[] shortCounts = new double[ReadEvidence.SIZE];

  private final double longMemorySeconds;

  Calibration(double longMemorySeconds) {
    this.longMemorySeconds = longMemorySeconds;
  }

  /** Returns the number of reads in the long memory. */
  double countReads() {
    double readCount = 0;
    for (int riskClass = 0; riskClass < WriteHistory.CLASS_COUNT; riskClass++) {
      readCount += longCounts[ReadEvidence.getClassIndex(riskClass)];
    }
    return readCount;
  }

  /** Forgets all but the short memory, after the traffic has changed. */
  void discardOldEvidence() {
    System.arraycopy(shortCounts, 0, longCounts, 0, longCounts.length);
  }

  void addEvidence(long[] counts, double elapsedSeconds) {
    double longDecay = Math.exp(-elapsedSeconds / longMemorySeconds);
    double shortDecay = Math.exp(-elapsedSeconds / SHORT_MEMORY_SECONDS);
    for (int index = 0; index < counts.length; index++) {
      longCounts[index] = decayCount(longCounts[index], longDecay) + counts[index];
      shortCounts[index] = decayCount(shortCounts[index], shortDecay) + counts[index];
    }
  }

  /**
   * Returns the risk per class and bucket: the upper confidence bound of the long memory, or a
   * lower bound if that is higher, which means that the traffic has changed.
   *
   * <p>A class by write rate that has few reads borrows the other classes' bound as its prior,
   * since its keys' own rates are checked too. It would otherwise never have enough evidence.
   */
  float[] computeRiskTable() {
    float[] table = new float[WriteHistory.CLASS_COUNT * GapBuckets.COUNT];
    double totalReads = countReads();
    double[] totalReplayed = new double[GapBuckets.COUNT];
    for (int riskClass = 0; riskClass < WriteHistory.CLASS_COUNT; riskClass++) {
      double replayed = 0;
      for (int bucket = 0; bucket < GapBuckets.COUNT; bucket++) {
        replayed += longCounts[ReadEvidence.getReplayIndex(riskClass, bucket)];
        totalReplayed[bucket] += replayed;
      }
    }
    for (int riskClass = 0; riskClass < WriteHistory.UNKNOWN_CLASS; riskClass++) {
      fillClassRisk(table, riskClass, totalReads, totalReplayed);
    }
    return table;
  }

  private void fillClassRisk(
      float[] table, int riskClass, double totalReads, double[] totalReplayed) {
    boolean hasRate = riskClass < WriteHistory.FIRST_SILENCE_CLASS;
    // A write to a key that was not cached can belong to any class without a rate.
    double unknownWeight = hasRate ? 0 : 1;
    double longReads = longCounts[ReadEvidence.getClassIndex(riskClass)];
    double shortReads = shortCounts[ReadEvidence.getClassIndex(riskClass)];
    double otherReads = hasRate ? Math.max(0, totalReads - longReads) : 0;
    double audited = longCounts[ReadEvidence.getAuditIndex(riskClass)];
    double longReplayed = 0;
    double shortReplayed = 0;
    for (int bucket = 0; bucket < GapBuckets.COUNT; bucket++) {
      int index = ReadEvidence.getReplayIndex(riskClass, bucket);
      int unknownIndex = ReadEvidence.getReplayIndex(WriteHistory.UNKNOWN_CLASS, bucket);
      longReplayed += longCounts[index] + unknownWeight * longCounts[unknownIndex];
      shortReplayed += shortCounts[index] + unknownWeight * shortCounts[unknownIndex];
      double otherReplayed = Math.max(0, totalReplayed[bucket] - longReplayed);
      double priorReads = otherReads * computeUpperCount(0) / computeUpperCount(otherReplayed);
      // Replay misses a follower that was estimated, since it never saw the write.
      double longStale = Math.max(longReplayed, audited);
      double upperBound = computeUpperCount(longStale) / (longReads + priorReads);
      double lowerBound =
          Math.max(
              computeLowerCount(longStale) / (longReads + 1),
              computeLowerCount(shortReplayed) / (shortReads + 1));
      table[riskClass * GapBuckets.COUNT + bucket] =
          (float) Math.min(1, Math.max(upperBound, lowerBound));
    }
  }

  /** Returns an upper confidence bound on the mean of a Poisson count. */
  private static double computeUpperCount(double count) {
    return count + 2 * Math.sqrt(count) + 3;
  }

  private static double computeLowerCount(double count) {
    return count - 2 * Math.sqrt(count);
  }

  /** Flushes tiny counts to zero, since arithmetic on subnormal numbers is slow. */
  private static double decayCount(double count, double decay) {
    return count < 1e-6 ? 0 : count * decay;
  }
}
