package dev.currant.core.estimator;

import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.protocol.Versions;

/**
 * What a {@link RowScorer} knows of the traffic. Immutable: the replica thread publishes a new
 * model about 50 times a second, and reader threads use it without locks.
 */
public final class RiskModel {
  /** The result of {@link RowScorer#scoreRead} for a read that must wait for more replicas. */
  public static final double REFUSED = -1;

  /** The share of 1-p that a read may use: a gate that runs at p breaks half of all windows. */
  static final double BUDGET_SHARE = 0.5;

  /** The exposure cap allows for this many times the measured write rate. */
  private static final double WRITE_RATE_MARGIN = 2;

  /** The gap assumed when a read that needed no estimate is sampled for calibration. */
  static final long MIN_CANDIDATE_GAP_NANOS = 4 * Times.MILLISECOND;

  public static final int SLOT_GROUP_COUNT = 1_024;
  private static final int MAX_SAMPLED_GROUP_COUNT = 64;

  /** Refuses every read. */
  static final RiskModel EMPTY = new RiskModel(new Calibration(1).computeRiskTable(), 0, 0, 0, 0);

  private final float[] calibratedRisk;
  private final double readsPerNano;
  private final double writesPerSecond;
  private final long maxGapNanos;
  private final int sampledGroupCount;

  /** One slot in 16 to 1,024 is sampled: the smallest share that gives {@code samplesPerSecond}. */
  RiskModel(
      float[] calibratedRisk,
      int samplesPerSecond,
      double readsPerSecond,
      double writesPerSecond,
      long maxGapNanos) {
    this.calibratedRisk = calibratedRisk;
    this.readsPerNano = readsPerSecond / Times.SECOND;
    this.writesPerSecond = writesPerSecond;
    this.maxGapNanos = Math.min(maxGapNanos, GapBuckets.MAX_NANOS);
    double groupCount = Math.ceil(SLOT_GROUP_COUNT * samplesPerSecond / readsPerSecond);
    this.sampledGroupCount = Math.clamp((long) groupCount, 1, MAX_SAMPLED_GROUP_COUNT);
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

  /** Without a gap, calibration samples this many of {@link #SLOT_GROUP_COUNT} groups of slots. */
  public int getSampledGroupCount() {
    return sampledGroupCount;
  }

  /** Returns the calibrated risk by class and bucket. The caller must not change it. */
  float[] getRiskTable() {
    return calibratedRisk;
  }

  /** Returns the key's write rate per second, or 0 if it has fewer than two known writes. */
  public static double computeWriteRate(Row row, long watermarkClock) {
    return WriteHistory.computeRate(
        row.writeHistory, WriteHistory.toSeconds(watermarkClock - Versions.getStamp(row.version)));
  }

  /**
   * Returns whether a key is about to be refused for its own history: this read is early for the
   * exposure cap, or its write rate alone uses the budget.
   */
  public boolean isHotKey(Row row, long clock, long gapNanos, double confidence) {
    long usualGapNanos = Math.min(gapNanos, maxGapNanos);
    return ReadMark.getDistanceNanos(row.readMark, clock)
            < computeCapIntervalNanos(usualGapNanos, computeBudgetIntervalNanos(1 - confidence))
        || computeWriteRate(row, clock) * WriteHistory.toSeconds(usualGapNanos)
            > computeRiskLimit(confidence);
  }

  /** Returns the time in which the node answers 1 / {@code budget} reads. */
  double computeBudgetIntervalNanos(double budget) {
    return 1 / (readsPerNano * budget);
  }

  /** Returns one budget interval for each write that fits in the gap. */
  long computeCapIntervalNanos(long gapNanos, double budgetIntervalNanos) {
    float gapSeconds = WriteHistory.toSeconds(Math.max(gapNanos, MIN_CANDIDATE_GAP_NANOS));
    double intervalNanos = countWritesInGap(writesPerSecond, gapSeconds) * budgetIntervalNanos;
    return Math.min((long) intervalNanos, Times.DISTANT_FUTURE);
  }
}
