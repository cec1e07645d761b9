package dev.currant.core.gate;

import dev.currant.core.api.ReadResult;
import dev.currant.core.estimator.AnswerCounter;
import dev.currant.core.estimator.ErrorBudget;
import dev.currant.core.estimator.Estimator;
import dev.currant.core.estimator.Forecaster;
import dev.currant.core.estimator.ReadEvidence;
import dev.currant.core.estimator.RiskModel;
import dev.currant.core.estimator.RowScorer;
import dev.currant.core.hold.HeldKeys;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowStore;
import dev.currant.core.time.Times;
import dev.currant.protocol.ReadPath;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a row that was read its path and confidence, and feeds the estimator. Owned by one reader
 * thread.
 */
final class ReadScorer {
  /** The sampled slots change about once a minute. */
  private static final int SAMPLING_PERIOD_SHIFT = 36;

  /** Odd, and above the number of sampled groups, so that each period samples other slots. */
  private static final int SAMPLING_STRIDE = 65;

  final EstimateAudit audit;
  final ErrorBudget errorBudget;

  private final DoubleConsumer answerCounter;
  private final RowStore rowStore;
  private final HeldKeys heldKeys;
  private final Forecaster forecaster;
  private final ReadEvidence evidence;
  private final ReadCounters counters;
  private final RowScorer rowScorer = new RowScorer();

  /** For single reads, so that {@link #rowScorer} stays prepared for its batch. */
  private final RowScorer singleReadScorer = new RowScorer();

  /** What {@link #rowScorer} is prepared for. */
  private @Nullable GateSnapshot scoredSnapshot;

  private long scoredNanos;
  private long scoredGapNanos;
  private double scoredConfidence;

  ReadScorer(ReaderContext context, Estimator estimator) {
    this.rowStore = context.rowStore;
    this.heldKeys = context.shared.gate.heldKeys;
    this.forecaster = context.shared.gate.forecaster;
    this.counters = context.counters;
    this.evidence = estimator.createEvidence(counters::getDynamicReadCount);
    this.errorBudget = estimator.getErrorBudget();
    this.answerCounter = new AnswerCounter(errorBudget)::countAnswer;
    this.audit = new EstimateAudit(context, errorBudget, evidence);
  }

  /** Accepts the row if the watermarks prove it current or the estimator gives it confidence. */
  boolean tryAccept(ReadResult result, GateCheck check) {
    if (check.awaitsPurgeBound(result.row)) {
      return false;
    }
    if (check.gapNanos <= 0) {
      if (needsReplay(check)) {
        replayRead(result.row, check);
      }
      acceptRead(result, check, ReadPath.WATERMARK, 1);
      return true;
    }
    if (check.confidence == 0) {
      counters.countUngatedAnswer();
      acceptRead(result, check, ReadPath.ESTIMATE, forecastConfidence(result.row, check));
      return true;
    }
    return tryEstimate(result, check);
  }

  /** Returns the confidence of an answer that is not proven current, at any gap. */
  double forecastConfidence(Row row, GateCheck check) {
    GateSnapshot snapshot = check.snapshot;
    long startClock = check.startNanos + snapshot.shardOffsetNanos();
    long horizonClock = snapshot.getHorizonClock();
    if (check.startNanos <= snapshot.horizonNanos()) {
      // A pending write leaves the gap, and may have been acknowledged since its gate.
      horizonClock =
          startClock
              - Math.clamp(
                  check.startNanos - snapshot.pendingGateNanos(), Times.MILLISECOND, Times.SECOND);
    }
    return horizonClock <= 0 || horizonClock >= startClock
        ? 0
        : forecaster.getForecast().computeConfidence(row, horizonClock, startClock - horizonClock);
  }

  private static boolean needsReplay(GateCheck check) {
    int slotGroup =
        (check.slot + (int) (check.nowNanos >> SAMPLING_PERIOD_SHIFT) * SAMPLING_STRIDE)
            & (RiskModel.SLOT_GROUP_COUNT - 1);
    return slotGroup < check.snapshot.model().getSampledGroupCount()
        || check.unheldBucket != GateCheck.NO_BUCKET;
  }

  private boolean tryEstimate(ReadResult result, GateCheck check) {
    if (!errorBudget.hasCapacity(check.confidence)) {
      check.refusedForBudget = true;
      return false;
    }
    RowScorer scorer = prepareScorer(check, check.gapNanos);
    double score = scorer.scoreRead(result.row);
    if (score == RiskModel.REFUSED) {
      check.refusedForRisk = scorer.passesExposureCap(result.row);
      return false;
    }
    if (!errorBudget.tryReserveEstimate(check.confidence, 1 - score)) {
      check.refusedForBudget = true;
      return false;
    }
    audit.addEstimate(check, result.row.version, scorer.findRiskClass(result.row));
    requestHoldIfHot(result.row, check);
    recordCandidate(result.row, scorer);
    acceptRead(result, check, ReadPath.ESTIMATE, score);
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
    if (check.refusedForRisk || needsReplay(check)) {
      replayRead(result.row, check);
    }
    acceptRead(result, check, path, 1);
  }

  /** Returns a scorer for this read, which keeps what the reads of one batch share. */
  @SuppressWarnings("ReferenceEquality") // An equal snapshot only repeats the preparation.
  private RowScorer prepareScorer(GateCheck check, long gapNanos) {
    if (check.snapshot != scoredSnapshot
        || check.nowNanos != scoredNanos
        || gapNanos != scoredGapNanos
        || check.confidence != scoredConfidence) {
      scoredSnapshot = check.snapshot;
      scoredNanos = check.nowNanos;
      scoredGapNanos = gapNanos;
      scoredConfidence = check.confidence;
      rowScorer.prepareReads(
          check.snapshot.model(),
          check.getShardClock(),
          gapNanos,
          check.computeExposure(Math.max(0, gapNanos)),
          check.confidence);
    }
    return rowScorer;
  }

  /** Treats a proven read as if it had to be estimated, for calibration and the adaptive hold. */
  private void replayRead(Row row, GateCheck check) {
    if (check.keyHeld
        || (check.unheldBucket == GateCheck.NO_BUCKET
            && singleReadScorer.isCappedAtAnyGap(
                check.snapshot.model(), row, check.getShardClock(), check.confidence))) {
      return;
    }
    long gapNanos = check.getUnheldGapNanos();
    RowScorer scorer = prepareScorer(check, gapNanos);
    if (check.unheldBucket != GateCheck.NO_BUCKET
        && gapNanos > 0
        && (check.refusedForBudget
            || scorer.scoreRead(row) == RiskModel.REFUSED
            || !errorBudget.hasCapacity(check.confidence))) {
      counters.countRefusal();
    }
    requestHoldIfHot(row, check);
    if (check.confidence > 0 && check.confidence < 1 && scorer.passesExposureCap(row)) {
      recordCandidate(row, scorer);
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

  private void recordCandidate(Row row, RowScorer scorer) {
    rowStore.writeReadMark(row, scorer.recordCandidate(row, evidence));
  }

  private void acceptRead(ReadResult result, GateCheck check, ReadPath path, double confidence) {
    check.reportPurgeBound(result.row);
    result.path = check.isFallback ? ReadPath.FALLBACK : path;
    result.confidence = confidence;
    result.commitClock = check.findCommitClock(result.row);
    counters.countAnswer(result.path);
    if (path != ReadPath.QUORUM && check.renewsErrorBudget) {
      if (check.deferredAnswers == null) {
        answerCounter.accept(check.confidence);
      } else {
        check.deferredAnswers.addAnswer(answerCounter, check.confidence);
      }
    }
  }
}
