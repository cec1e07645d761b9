package dev.currant.core.estimator;

import dev.currant.core.spi.Row;
import dev.currant.protocol.Versions;

/**
 * Applies a {@link RiskModel} to the rows of reads that share a time, a gap and a confidence, as
 * those of one batch do. All that does not depend on the row is computed once. Reusable; owned by
 * one thread.
 */
public final class RowScorer {
  // These change with the model or the confidence.
  private RiskModel model = RiskModel.EMPTY;
  private double confidence = Double.NaN;
  private float[] riskTable = {};
  private double riskLimit;
  private double budgetIntervalNanos;
  private long minCapIntervalNanos;

  // These change with the time or the gap.
  private long clock;
  private long gapNanos;
  private float exposureSeconds;
  private int exposureBucket;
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
    selectModel(model, confidence);
    selectGap(readClock, gapNanos, exposureNanos);
    return this;
  }

  /**
   * Returns whether the exposure cap refuses {@code row} behind every gap, as it does for most
   * reads of a popular key. Needs no {@link #prepareReads}, and ends the effect of the last one.
   */
  public boolean isCappedAtAnyGap(RiskModel model, Row row, long readClock, double confidence) {
    selectModel(model, confidence);
    return !passesCap(row, readClock, 2 * RiskModel.MIN_CANDIDATE_GAP_NANOS, minCapIntervalNanos);
  }

  /** Returns the confidence of an answer from {@code row}, or {@link RiskModel#REFUSED}. */
  public double scoreRead(Row row) {
    if (gapNanos > model.getMaxGapNanos() || !passesExposureCap(row)) {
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
    float silence = WriteHistory.toSeconds(clock - gapNanos - Versions.getStamp(row.version));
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
    return passesCap(row, clock, minMarkAgeNanos, capIntervalNanos);
  }

  /** Returns the class in which calibration counts a read of {@code row}. */
  public int findRiskClass(Row row) {
    float silence = WriteHistory.toSeconds(clock - Versions.getStamp(row.version));
    return WriteHistory.findClass(
        row.version, WriteHistory.computeRate(row.writeHistory, silence), silence);
  }

  /**
   * Counts an answered read for calibration, and returns the row's new mark. Only reads that pass
   * the exposure cap are counted, since only those are ever estimated.
   */
  public int recordCandidate(Row row, ReadEvidence evidence) {
    evidence.countCandidate(findRiskClass(row));
    long slackNanos = Math.min(Math.max(0, -gapNanos), model.getMaxGapNanos());
    long sinceArrivalNanos =
        clock
            - WriteHistory.getArrivalClock(Versions.getStamp(row.version), row.writeHistory)
            - slackNanos;
    if (sinceArrivalNanos <= GapBuckets.MAX_NANOS) {
      // Behind a longer gap this read would have seen the row as it was before the write.
      evidence.countReplay(
          WriteHistory.findPreviousClass(row.version, row.writeHistory),
          GapBuckets.findBucket(sinceArrivalNanos));
    }
    long refillNanos = ReadMark.isBurstUsed(row.readMark) ? 2 * capIntervalNanos : capIntervalNanos;
    boolean burstUsed = ReadMark.getDistanceNanos(row.readMark, clock) < refillNanos;
    return ReadMark.createMark(clock, burstUsed);
  }

  @SuppressWarnings("ReferenceEquality") // An equal model only repeats the computation.
  private void selectModel(RiskModel newModel, double newConfidence) {
    if (newModel == model && newConfidence == confidence) {
      return;
    }
    model = newModel;
    confidence = newConfidence;
    double budget = 1 - confidence;
    riskTable = model.getRiskTable();
    riskLimit = RiskModel.computeRiskLimit(confidence);
    budgetIntervalNanos = model.computeBudgetIntervalNanos(budget);
    minCapIntervalNanos = model.computeCapIntervalNanos(0, budgetIntervalNanos);
  }

  private void selectGap(long readClock, long newGapNanos, long exposureNanos) {
    long cappedGapNanos =
        Math.max(RiskModel.MIN_CANDIDATE_GAP_NANOS, Math.min(newGapNanos, model.getMaxGapNanos()));
    clock = readClock;
    gapNanos = newGapNanos;
    exposureSeconds = WriteHistory.toSeconds(exposureNanos);
    exposureBucket = GapBuckets.findBucket(Math.min(exposureNanos, GapBuckets.MAX_NANOS));
    minMarkAgeNanos = 2 * cappedGapNanos;
    capIntervalNanos = model.computeCapIntervalNanos(cappedGapNanos, budgetIntervalNanos);
  }

  private static boolean passesCap(
      Row row, long clock, long minMarkAgeNanos, long capIntervalNanos) {
    if (row.cacheHandle == Row.NOT_CACHED) {
      return false;
    }
    long markAgeNanos = ReadMark.getDistanceNanos(row.readMark, clock);
    return markAgeNanos >= minMarkAgeNanos
        && (!ReadMark.isBurstUsed(row.readMark) || markAgeNanos >= capIntervalNanos);
  }
}
