package dev.currant.core.estimator;

import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;

/**
 * Scores reads. Immutable: the replica thread publishes a new model about 50 times a second, and
 * reader threads use it without locks or allocation.
 */
public final class RiskModel {
  /** The result of {@link #scoreRead} for a read that must wait for more replicas. */
  public static final double REFUSED = -1;

  /** The share of 1-p that a read may use: a gate that runs at p breaks half of all windows. */
  static final double BUDGET_SHARE = 0.5;

  /** History is trusted behind at most 1.5 times the usual gap, plus this. */
  static final long GAP_MARGIN_NANOS = 8 * Times.MILLISECOND;

  /** Within the margin, 10,000 followers a second stay within this budget. */
  private static final double FULL_MARGIN_BUDGET = 1e-3;

  /** The exposure cap allows for this many times the measured write rate. */
  private static final double WRITE_RATE_MARGIN = 2;

  /** The gap assumed when a read that needed no estimate is sampled for calibration. */
  private static final long MIN_CANDIDATE_GAP_NANOS = 4 * Times.MILLISECOND;

  private final float[] calibratedRisk;
  private final double readsPerNano;
  private final double writesPerSecond;
  private final long maxGapNanos;
  private final int suspendedLevelMask;

  RiskModel(
      float[] calibratedRisk,
      double readsPerSecond,
      double writesPerSecond,
      long maxGapNanos,
      int suspendedLevelMask) {
    this.calibratedRisk = calibratedRisk;
    this.readsPerNano = readsPerSecond / Times.SECOND;
    this.writesPerSecond = writesPerSecond;
    this.maxGapNanos = Math.min(maxGapNanos, GapBuckets.MAX_NANOS);
    this.suspendedLevelMask = suspendedLevelMask;
  }

  public static double computeRiskLimit(double confidence) {
    return (1 - confidence) * BUDGET_SHARE;
  }

  /** Returns how many writes the exposure cap assumes in a gap. */
  public static double countWritesInGap(double writesPerSecond, double gapSeconds) {
    return Math.max(1, WRITE_RATE_MARGIN * writesPerSecond * gapSeconds);
  }

  /** Returns the longest gap behind which history still says something. */
  public long getMaxGapNanos() {
    return maxGapNanos;
  }

  /**
   * Returns the confidence of an answer from {@code row}, or {@link #REFUSED}.
   *
   * @param clock the shard time of the read
   * @param exposureNanos for how long within the gap an acknowledged write can have been missing
   */
  public double scoreRead(
      Row row, long clock, long gapNanos, long exposureNanos, double confidence) {
    double budget = 1 - confidence;
    if (gapNanos > maxGapNanos - computeMarginCutNanos(budget)
        || !passesExposureCap(row, clock, gapNanos, budget)
        || isSuspended(confidence)) {
      return REFUSED;
    }
    double risk = computeRisk(row, clock - gapNanos, exposureNanos);
    return risk <= computeRiskLimit(confidence) ? 1 - risk : REFUSED;
  }

  /** No audit arrives during a stall, so the margin shrinks in proportion to a smaller budget. */
  private static long computeMarginCutNanos(double budget) {
    return (long) (GAP_MARGIN_NANOS * Math.max(0, 1 - budget / FULL_MARGIN_BUDGET));
  }

  /** Returns the longest gap below {@code gapNanos} behind which the read would pass, or 0. */
  public long findToleratedGap(Row row, long clock, long gapNanos, double confidence) {
    if (!passesExposureCap(row, clock, 0, 1 - confidence)) {
      return 0;
    }
    for (int bucket = GapBuckets.findBucket(Math.min(gapNanos, maxGapNanos)); bucket > 0; ) {
      long shorterNanos = GapBuckets.getUpperEdgeNanos(--bucket);
      if (scoreRead(row, clock, shorterNanos, shorterNanos, confidence) != REFUSED) {
        return shorterNanos;
      }
    }
    return 0;
  }

  /**
   * Risk is the key's write rate times the exposure, and at least what replay measured for keys of
   * its class. Silence counts only up to the watermark, since a lagging replica sees false calm.
   */
  public double computeRisk(Row row, long watermarkClock, long exposureNanos) {
    float silence = WriteHistory.toSeconds(watermarkClock - row.version);
    float rate = WriteHistory.computeRate(row.writeHistory, silence);
    int riskClass = WriteHistory.findClass(row.version, rate, silence);
    int bucket = GapBuckets.findBucket(Math.min(exposureNanos, GapBuckets.MAX_NANOS));
    return Math.max(
        rate * WriteHistory.toSeconds(exposureNanos),
        calibratedRisk[riskClass * GapBuckets.COUNT + bucket]);
  }

  /** Returns the key's write rate per second, or 0 if it has fewer than two known writes. */
  public static double computeWriteRate(Row row, long watermarkClock) {
    return WriteHistory.computeRate(
        row.writeHistory, WriteHistory.toSeconds(watermarkClock - row.version));
  }

  /**
   * Returns whether a key is about to be refused for its own history: this read is early for the
   * exposure cap, or its write rate alone uses the budget.
   */
  public boolean isHotKey(Row row, long clock, long gapNanos, double confidence) {
    long usualGapNanos = Math.min(gapNanos, maxGapNanos);
    return countCapIntervals(row, clock, usualGapNanos, 1 - confidence) < 1
        || computeWriteRate(row, clock) * WriteHistory.toSeconds(usualGapNanos)
            > computeRiskLimit(confidence);
  }

  /** Returns whether the audit has stopped estimates at this confidence, or never allows them. */
  public boolean isSuspended(double confidence) {
    return ((suspendedLevelMask >>> Audit.findLevel(1 - confidence)) & 1) != 0;
  }

  /**
   * The exposure cap: a key is estimated once in (writes that fit in the gap) / (1-p) reads, and at
   * most once in two gaps. The budget then survives every write in the gap landing on the most-read
   * keys at once, and each write spoils at most one read. As in a token bucket of size 2, one
   * estimate may come early, since the reads of a cold key are random and not evenly spaced.
   */
  public boolean passesExposureCap(Row row, long clock, long gapNanos, double budget) {
    if (row.cacheHandle == Row.NOT_CACHED) {
      return false;
    }
    if (row.readMark == 0) {
      return true;
    }
    long markAgeNanos = Math.abs(ReadMark.getAgeNanos(row.readMark, clock));
    return markAgeNanos >= 2 * Math.max(gapNanos, MIN_CANDIDATE_GAP_NANOS)
        && (!ReadMark.isBurstUsed(row.readMark)
            || countCapIntervals(row, clock, gapNanos, budget) >= 1);
  }

  /** Returns how many intervals of the exposure cap have passed since the row's mark. */
  private double countCapIntervals(Row row, long clock, long gapNanos, double budget) {
    if (row.readMark == 0) {
      return Double.POSITIVE_INFINITY;
    }
    float gapSeconds = WriteHistory.toSeconds(Math.max(gapNanos, MIN_CANDIDATE_GAP_NANOS));
    double readsSinceMark = Math.abs(ReadMark.getAgeNanos(row.readMark, clock)) * readsPerNano;
    return readsSinceMark * budget / countWritesInGap(writesPerSecond, gapSeconds);
  }

  /**
   * Counts an answered read for calibration, and returns the row's new mark. Only reads that pass
   * the exposure cap are counted, since only those are ever estimated.
   *
   * @param clock the shard time at which the row was read
   * @param gapNanos the gap at that time; negative if the watermark was ahead
   */
  public int recordCandidate(
      Row row,
      long clock,
      long gapNanos,
      double confidence,
      boolean estimated,
      ReadEvidence evidence) {
    long slackNanos = Math.clamp(-gapNanos, 0, maxGapNanos);
    int level = Audit.findLevel(1 - confidence);
    evidence.incrementCount(ReadEvidence.getLevelIndex(level));
    float silence = WriteHistory.toSeconds(clock - row.version);
    float rate = WriteHistory.computeRate(row.writeHistory, silence);
    evidence.incrementCount(
        ReadEvidence.getClassIndex(WriteHistory.findClass(row.version, rate, silence)));
    long sinceArrivalNanos =
        clock - WriteHistory.getArrivalClock(row.version, row.writeHistory) - slackNanos;
    if (sinceArrivalNanos <= GapBuckets.MAX_NANOS) {
      // Behind a longer gap this read would have seen the row as it was before the write.
      evidence.incrementCount(
          ReadEvidence.getReplayIndex(
              WriteHistory.getPreviousClass(row.writeHistory),
              GapBuckets.findBucket(sinceArrivalNanos)));
    }
    double intervalCount =
        countCapIntervals(row, clock, Math.min(gapNanos, maxGapNanos), 1 - confidence);
    boolean burstUsed = intervalCount < (ReadMark.isBurstUsed(row.readMark) ? 2 : 1);
    return ReadMark.createMark(clock, burstUsed, estimated ? level : 0);
  }
}
