package dev.currant.core.gate;

import dev.currant.core.estimator.ErrorBudget;
import dev.currant.core.estimator.ReadEvidence;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import java.util.ArrayDeque;

/**
 * Verifies each of one reader's estimates: once the watermarks cover the read's start, the row must
 * still have the version that was returned. Every other outcome counts as stale, so the count is an
 * upper bound, however the row was changed. Owned by the reader's thread.
 */
final class EstimateAudit {
  /** A reader without requests returns its reservations after this time. */
  private static final long TIMER_DELAY_NANOS = 50 * Times.MILLISECOND;

  /** Bounds the queue behind an estimate whose slot has an overdue pending entry. */
  private static final long MAX_PENDING_WAIT_NANOS = 250 * Times.MILLISECOND;

  /** Reused, so that an estimate allocates nothing. */
  private static final class Estimate {
    byte[] keyBuffer = {};
    int keyLength;
    int slot;
    long version;
    long startNanos;
    double confidence;
    int riskClass;
  }

  private final ReaderContext context;
  private final ErrorBudget errorBudget;
  private final ReadEvidence evidence;
  private final ArrayDeque<Estimate> unverifiedEstimates = new ArrayDeque<>();
  private final ArrayDeque<Estimate> freeEstimates = new ArrayDeque<>();
  private final Row currentRow = new Row();
  private boolean timerScheduled;

  EstimateAudit(ReaderContext context, ErrorBudget errorBudget, ReadEvidence evidence) {
    this.context = context;
    this.errorBudget = errorBudget;
    this.evidence = evidence;
    currentRow.maxValueBytes = 0;
  }

  /** Takes over the reservation of the read of {@code check}, which returned {@code version}. */
  void addEstimate(GateCheck check, long version, int riskClass) {
    Estimate estimate = freeEstimates.isEmpty() ? new Estimate() : freeEstimates.removeLast();
    if (estimate.keyBuffer.length < check.keyLength) {
      estimate.keyBuffer = new byte[2 * check.keyLength];
    }
    System.arraycopy(check.keyBuffer, check.keyOffset, estimate.keyBuffer, 0, check.keyLength);
    estimate.keyLength = check.keyLength;
    estimate.slot = check.slot;
    estimate.version = version;
    estimate.startNanos = check.startNanos;
    estimate.confidence = check.confidence;
    estimate.riskClass = riskClass;
    unverifiedEstimates.add(estimate);
    scheduleTimer();
  }

  /** Settles the estimates that {@code snapshot} covers. */
  void verifyEstimates(GateSnapshot snapshot) {
    while (!unverifiedEstimates.isEmpty() && trySettle(unverifiedEstimates.element(), snapshot)) {
      freeEstimates.add(unverifiedEstimates.remove());
    }
  }

  /** As for a read, the order is the snapshot, the pending entries, and then the row. */
  private boolean trySettle(Estimate estimate, GateSnapshot snapshot) {
    long coveredNanos = snapshot.getHorizonNanos(false) - estimate.startNanos;
    if (coveredNanos < 0) {
      return false;
    }
    boolean gated =
        GateCheck.awaitsPendingEntry(
            context.shared.table, snapshot, estimate.startNanos, estimate.slot);
    if (gated && coveredNanos < MAX_PENDING_WAIT_NANOS) {
      return false;
    }
    boolean stale =
        gated
            || !context.rowStore.readCachedRow(
                estimate.keyBuffer, 0, estimate.keyLength, currentRow)
            || currentRow.version != estimate.version;
    if (stale) {
      evidence.countStaleEstimate(estimate.riskClass);
    }
    errorBudget.settleEstimate(estimate.confidence, stale);
    return true;
  }

  private void scheduleTimer() {
    if (!timerScheduled && !unverifiedEstimates.isEmpty()) {
      timerScheduled = true;
      context.scheduleTask(TIMER_DELAY_NANOS, this::handleTimer);
    }
  }

  private void handleTimer() {
    timerScheduled = false;
    verifyEstimates(context.shared.gate.getSnapshot());
    scheduleTimer();
  }
}
