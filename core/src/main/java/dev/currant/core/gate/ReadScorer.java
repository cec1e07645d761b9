package dev.currant.core.gate;

import dev.currant.core.api.ReadResult;
import dev.currant.core.estimator.ReadEvidence;
import dev.currant.core.estimator.RiskModel;
import dev.currant.core.hold.HeldKeys;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowStore;
import dev.currant.protocol.ReadPath;

/**
 * Gives a row that was read its path and confidence, and feeds the estimator. Owned by one reader
 * thread.
 */
final class ReadScorer {
  /** Without a gap, calibration samples one slot in this many, in rotation. */
  private static final int SAMPLING_MASK = 15;

  /** The sampled slots change about once a minute. */
  private static final int SAMPLING_PERIOD_SHIFT = 36;

  private final RowStore rowStore;
  private final HeldKeys heldKeys;
  private final ReadEvidence evidence;
  private final ReadCounters counters;

  ReadScorer(RowStore rowStore, HeldKeys heldKeys, ReadEvidence evidence, ReadCounters counters) {
    this.rowStore = rowStore;
    this.heldKeys = heldKeys;
    this.evidence = evidence;
    this.counters = counters;
  }

  /** Accepts the row if the watermarks prove it current or the estimator gives it confidence. */
  boolean tryAccept(ReadResult result, GateCheck check) {
    if (check.gapNanos <= 0) {
      boolean sampled =
          ((check.slot ^ (int) (check.nowNanos >> SAMPLING_PERIOD_SHIFT)) & SAMPLING_MASK) == 0;
      if (sampled || check.unheldBucket != GateCheck.NO_BUCKET) {
        replayRead(result.row, check);
      }
      acceptRead(result, ReadPath.WATERMARK, 1);
      return true;
    }
    if (check.confidence == 0) {
      acceptRead(result, ReadPath.ESTIMATE, 0);
      return true;
    }
    double score = scoreRead(result.row, check, check.gapNanos);
    if (score == RiskModel.REFUSED) {
      return false;
    }
    requestHoldIfHot(result.row, check);
    recordCandidate(result.row, check, check.gapNanos, true);
    acceptRead(result, ReadPath.ESTIMATE, score);
    return true;
  }

  /** As {@link #tryAccept}. A read that had to wait for a shorter gap counts as refused. */
  boolean tryAcceptAfterWait(ReadResult result, GateCheck check) {
    boolean accepted = tryAccept(result, check);
    if (accepted && check.unheldBucket != GateCheck.NO_BUCKET) {
      counters.countRefusal();
    }
    return accepted;
  }

  /** Accepts a row that was proven current after a wait. */
  void acceptAfterWait(ReadResult result, GateCheck check, ReadPath path) {
    replayRead(result.row, check);
    acceptRead(result, path, 1);
  }

  static double scoreRead(Row row, GateCheck check, long gapNanos) {
    return check
        .snapshot
        .model()
        .scoreRead(
            row,
            check.getShardClock(),
            gapNanos,
            check.computeExposure(gapNanos),
            check.confidence);
  }

  /** Treats a proven read as if it had to be estimated, for calibration and the adaptive hold. */
  private void replayRead(Row row, GateCheck check) {
    if (check.keyHeld) {
      return;
    }
    RiskModel model = check.snapshot.model();
    long gapNanos = check.getUnheldGapNanos();
    if (check.unheldBucket != GateCheck.NO_BUCKET
        && gapNanos > 0
        && scoreRead(row, check, gapNanos) == RiskModel.REFUSED) {
      counters.countRefusal();
    }
    requestHoldIfHot(row, check);
    long cappedGapNanos = Math.min(gapNanos, model.getMaxGapNanos());
    if (check.confidence > 0
        && check.confidence < 1
        && model.passesExposureCap(
            row, check.getShardClock(), cappedGapNanos, 1 - check.confidence)) {
      recordCandidate(row, check, gapNanos, false);
    }
  }

  private void requestHoldIfHot(Row row, GateCheck check) {
    if (check.unheldBucket != GateCheck.NO_BUCKET
        && check
            .snapshot
            .model()
            .isHotKey(row, check.getShardClock(), check.getUnheldGapNanos(), check.confidence)) {
      heldKeys.requestHold(check.unheldBucket);
    }
  }

  private void recordCandidate(Row row, GateCheck check, long gapNanos, boolean estimated) {
    rowStore.writeReadMark(
        row,
        check
            .snapshot
            .model()
            .recordCandidate(
                row, check.getShardClock(), gapNanos, check.confidence, estimated, evidence));
  }

  private void acceptRead(ReadResult result, ReadPath path, double confidence) {
    result.path = path;
    result.confidence = confidence;
    counters.countAnswer(path);
    if (confidence > 0) {
      evidence.countRead();
    }
  }
}
