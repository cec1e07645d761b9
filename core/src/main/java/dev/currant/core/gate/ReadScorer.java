package dev.currant.core.gate;

import dev.currant.core.api.ReadResult;
import dev.currant.core.estimator.ReadEvidence;
import dev.currant.core.estimator.RiskModel;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowStore;
import dev.currant.protocol.ReadPath;

/**
 * Gives a row that was read its path and confidence, and feeds the estimator. Owned by one reader
 * thread.
 */
final class ReadScorer {
  /** Without a gap, calibration samples one slot in this many, in rotation. */
  private static final int SAMPLING_MASK = 63;

  /** The sampled slots change about once a minute. */
  private static final int SAMPLING_PERIOD_SHIFT = 36;

  private final RowStore rowStore;
  private final ReadEvidence evidence;
  private final ReadCounters counters;

  ReadScorer(RowStore rowStore, ReadEvidence evidence, ReadCounters counters) {
    this.rowStore = rowStore;
    this.evidence = evidence;
    this.counters = counters;
  }

  /** Accepts a row that a quorum or the watermarks prove current. */
  void acceptProven(ReadResult result, ReadPath path) {
    acceptRead(result, path, 1);
  }

  /** Accepts a row at confidence 0, which claims nothing. */
  void acceptUnscored(ReadResult result) {
    result.path = ReadPath.ESTIMATE;
    result.confidence = 0;
    counters.countAnswer(ReadPath.ESTIMATE);
  }

  /** Accepts a row behind {@code gapNanos} if the estimator gives it {@code confidence}. */
  boolean tryEstimate(
      ReadResult result, GateSnapshot gate, long nowNanos, long gapNanos, double confidence) {
    long clock = nowNanos + gate.shardOffsetNanos();
    Row row = result.row;
    double score =
        gate.model().scoreRead(row, clock, gapNanos, gate.computeExposure(gapNanos), confidence);
    if (score == RiskModel.REFUSED) {
      return false;
    }
    rowStore.writeReadMark(
        row, RiskModel.recordCandidate(row, clock, 0, confidence, true, evidence));
    acceptRead(result, ReadPath.ESTIMATE, score);
    return true;
  }

  static boolean isSampled(int slot, long nowNanos) {
    return ((slot ^ (int) (nowNanos >> SAMPLING_PERIOD_SHIFT)) & SAMPLING_MASK) == 0;
  }

  /** Replays a proven read for calibration, if it could have been estimated behind a gap. */
  void replayRead(Row row, GateSnapshot gate, long nowNanos, double confidence) {
    long clock = nowNanos + gate.shardOffsetNanos();
    long gapNanos = nowNanos - gate.horizonNanos();
    RiskModel model = gate.model();
    long cappedGapNanos = Math.min(gapNanos, model.getMaxGapNanos());
    if (confidence > 0
        && confidence < 1
        && model.passesExposureCap(row, clock, cappedGapNanos, 1 - confidence)) {
      long slackNanos = Math.clamp(-gapNanos, 0, model.getMaxGapNanos());
      rowStore.writeReadMark(
          row, RiskModel.recordCandidate(row, clock, slackNanos, confidence, false, evidence));
    }
  }

  private void acceptRead(ReadResult result, ReadPath path, double confidence) {
    result.path = path;
    result.confidence = confidence;
    counters.countAnswer(path);
    evidence.countRead();
  }
}
