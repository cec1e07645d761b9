package dev.currant.core.estimator;

import dev.currant.core.spi.Row;

/**
 * Applies a {@link RiskModel} to the rows of reads that share a time, a gap and a confidence, as
 * those of one batch do. All that does not depend on the row is computed once. Reusable; owned by
 * one thread.
 */
public final class RowScorer {
  /** Within the model's gap margin, 10,000 followers a second stay within this budget. */
  private static final double FULL_MARGIN_BUDGET = 1e-3;

  private float[] riskTable = {};
  private long clock;
  private long watermarkClock;
  private long slackNanos;
  private float exposureSeconds;
  private int exposureBucket;
  private double riskLimit;
  private int level;
  private boolean refusesAllRows;
  private long minMarkAgeNanos;
  private long capIntervalNanos;

  /**
   * Sets what the following reads share, and returns this scorer. Call it before the other methods.
   *
   * @param readClock the shard time of the reads
   * @param gapNanos negative if the watermark is ahead
   * @param exposureNanos for how long within the gap an acknowledged write can have been missing
   */
  public RowScorer prepareReads(
      RiskModel model, long readClock, long gapNanos, long exposureNanos, double confidence) {
    double budget = 1 - confidence;
    long maxGapNanos = model.getMaxGapNanos();
    long cappedGapNanos =
        Math.clamp(
            gapNanos,
            RiskModel.MIN_CANDIDATE_GAP_NANOS,
            Math.max(RiskModel.MIN_CANDIDATE_GAP_NANOS, maxGapNanos));
    riskTable = model.getRiskTable();
    clock = readClock;
    watermarkClock = readClock - gapNanos;
    slackNanos = Math.clamp(-gapNanos, 0, maxGapNanos);
    exposureSeconds = WriteHistory.toSeconds(exposureNanos);
    exposureBucket = GapBuckets.findBucket(Math.min(exposureNanos, GapBuckets.MAX_NANOS));
    riskLimit = RiskModel.computeRiskLimit(confidence);
    level = Audit.findLevel(budget);
    refusesAllRows =
        gapNanos > maxGapNanos - computeMarginCutNanos(budget) || model.isLevelSuspended(level);
    minMarkAgeNanos = 2 * cappedGapNanos;
    capIntervalNanos = model.computeCapIntervalNanos(cappedGapNanos, budget);
    return this;
  }

  /** Returns the confidence of an answer from {@code row}, or {@link RiskModel#REFUSED}. */
  public double scoreRead(Row row) {
    if (refusesAllRows || !passesExposureCap(row)) {
      return RiskModel.REFUSED;
    }
    double risk = computeRisk(row);
    return risk <= riskLimit ? 1 - risk : RiskModel.REFUSED;
  }

  /**
   * Risk is the key's write rate times the exposure, and at least what replay measured for keys of
   * its class. Silence counts only up to the watermark, since a lagging replica sees false calm.
   */
  public double computeRisk(Row row) {
    float silence = WriteHistory.toSeconds(watermarkClock - row.version);
    float rate = WriteHistory.computeRate(row.writeHistory, silence);
    int riskClass = WriteHistory.findClass(row.version, rate, silence);
    float ownRisk = rate * exposureSeconds;
    float classRisk = riskTable[riskClass * GapBuckets.COUNT + exposureBucket];
    return ownRisk > classRisk ? ownRisk : classRisk;
  }

  /**
   * The exposure cap: a key is estimated once in (writes that fit in the gap) / (1-p) reads, and at
   * most once in two gaps. The budget then survives every write in the gap landing on the most-read
   * keys at once, and each write spoils at most one read. As in a token bucket of size 2, one
   * estimate may come early, since the reads of a cold key are random and not evenly spaced.
   */
  public boolean passesExposureCap(Row row) {
    if (row.cacheHandle == Row.NOT_CACHED) {
      return false;
    }
    long markAgeNanos = ReadMark.getDistanceNanos(row.readMark, clock);
    return markAgeNanos >= minMarkAgeNanos
        && (!ReadMark.isBurstUsed(row.readMark) || markAgeNanos >= capIntervalNanos);
  }

  /**
   * Counts an answered read for calibration, and returns the row's new mark. Only reads that pass
   * the exposure cap are counted, since only those are ever estimated.
   */
  public int recordCandidate(Row row, boolean estimated, ReadEvidence evidence) {
    float silence = WriteHistory.toSeconds(clock - row.version);
    float rate = WriteHistory.computeRate(row.writeHistory, silence);
    evidence.countCandidate(level, WriteHistory.findClass(row.version, rate, silence));
    long sinceArrivalNanos =
        clock - WriteHistory.getArrivalClock(row.version, row.writeHistory) - slackNanos;
    if (sinceArrivalNanos <= GapBuckets.MAX_NANOS) {
      // Behind a longer gap this read would have seen the row as it was before the write.
      evidence.countReplay(
          WriteHistory.getPreviousClass(row.writeHistory),
          GapBuckets.findBucket(sinceArrivalNanos));
    }
    long refillNanos = ReadMark.isBurstUsed(row.readMark) ? 2 * capIntervalNanos : capIntervalNanos;
    boolean burstUsed = ReadMark.getDistanceNanos(row.readMark, clock) < refillNanos;
    return ReadMark.createMark(clock, burstUsed, estimated ? level : 0);
  }

  /** No audit arrives during a stall, so the margin shrinks in proportion to a smaller budget. */
  private static long computeMarginCutNanos(double budget) {
    return (long) (RiskModel.GAP_MARGIN_NANOS * Math.max(0, 1 - budget / FULL_MARGIN_BUDGET));
  }
}
