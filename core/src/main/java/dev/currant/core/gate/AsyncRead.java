package dev.currant.core.gate;

import dev.currant.core.api.ReadFanOut;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ReadPath;

/** One read that needs the disk or more replicas. Every method runs on the reader's thread. */
final class AsyncRead implements RequestCallback<ReadResult> {
  private final ReaderContext context;
  private final byte[] key;
  private final RequestOptions options;
  private final GateCheck check;
  private final long arrivalNanos;
  private final RequestCallback<ReadResult> callback;
  private final ReadResult result = new ReadResult();
  private long toleratedGapNanos;

  /** A read whose estimate was refused after a permit is rare, and is not deferred again. */
  private boolean wasPermitted;

  AsyncRead(
      ReaderContext context,
      byte[] key,
      RequestOptions options,
      GateCheck check,
      RequestCallback<ReadResult> callback) {
    this.context = context;
    this.key = key;
    this.options = options.copyOptions();
    this.check = check;
    this.arrivalNanos = check.nowNanos;
    this.callback = callback;
    result.row.maxValueBytes = options.maxValueBytes;
    result.row.clientId = options.clientId;
    context.asyncReadCount++;
  }

  void startRead() {
    if (context.shared.local.config.readFanOut() == ReadFanOut.EAGER && check.gapNanos <= 0) {
      awaitPermit(0);
    } else if (check.mayAnswer()) {
      context.readRow(key, result.row, this::scoreFirstAnswer, this);
    } else {
      awaitPermit(options.confidence == 0 ? Times.DISTANT_FUTURE : 0);
    }
  }

  @Override
  public void onSuccess(ReadResult answer) {
    context.asyncReadCount--;
    callback.onSuccess(answer);
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    context.asyncReadCount--;
    context.counters.countFailure();
    callback.onFailure(code, message);
  }

  private void scoreFirstAnswer(Row row) {
    result.row = row;
    if (context.scorer.tryAccept(result, check)) {
      context.executor.execute(() -> onSuccess(result));
    } else {
      awaitPermit(context.scorer.findToleratedGap(row, check));
    }
  }

  /** Hands the read to the replica thread. {@code onReturn} runs when it is back, in any state. */
  void submitToReplica(Runnable onReturn) {
    context.awaitPermit(
        key,
        options,
        arrivalNanos,
        toleratedGapNanos,
        permit -> {
          usePermit(permit);
          onReturn.run();
        },
        (code, message) -> {
          onFailure(code, message);
          onReturn.run();
        });
  }

  /** Continues a deferred read, or fails it. Returns false if it must go on waiting. */
  boolean tryResume(long nowNanos) {
    GateSnapshot snapshot = context.shared.gate.getSnapshot();
    if (context.shared.local.getState() != ReplicaState.SERVING) {
      onFailure(ErrorCode.UNAVAILABLE, WaitingReads.NOT_SERVING_MESSAGE);
    } else if (nowNanos >= arrivalNanos + options.timeoutNanos) {
      onFailure(ErrorCode.DEADLINE, WaitingReads.DEADLINE_MESSAGE);
    } else if (isCovered(snapshot)) {
      check.measureGap(key, 0, key.length, check.slot, options, arrivalNanos, snapshot);
      if (check.gapNanos == GateCheck.BLOCKED) {
        submitToReplica(() -> {});
      } else {
        usePermit(new WaitingRead.Permit(false, Math.max(0, check.gapNanos)));
      }
    } else if (arrivalNanos < snapshot.causalHorizonNanos()
        && (check.isSessionCovered(options, snapshot)
            || !context.shared.table.isSlotPending(check.slot))
        && !context.shared.table.isSlotGated(check.slot)) {
      usePermit(new WaitingRead.Permit(true, 0));
    } else {
      return false;
    }
    return true;
  }

  /** Returns whether the read can wait for nothing but a pending entry. */
  private boolean isCovered(GateSnapshot snapshot) {
    return check.isSessionCovered(options, snapshot)
        && (toleratedGapNanos == Times.DISTANT_FUTURE
            || arrivalNanos + options.lostNanos - toleratedGapNanos <= snapshot.horizonNanos());
  }

  private void awaitPermit(long newToleratedGapNanos) {
    toleratedGapNanos = newToleratedGapNanos;
    result.refused = !options.quorum;
    if (options.quorum
        || context.shared.local.config.readFanOut() == ReadFanOut.EAGER
        || wasPermitted
        || isCovered(check.snapshot)) {
      submitToReplica(() -> {});
    } else {
      context.deferredReads.addRead(this);
    }
  }

  private void usePermit(WaitingRead.Permit permit) {
    wasPermitted = true;
    context.readRow(key, result.row, row -> scoreAgain(row, permit), this);
  }

  private void scoreAgain(Row row, WaitingRead.Permit permit) {
    result.row = row;
    check.nowNanos = context.shared.local.getNowNanos();
    check.snapshot = context.shared.gate.getSnapshot();
    check.gapNanos = permit.gapNanos();
    if (permit.gapNanos() == 0) {
      context.scorer.acceptAfterWait(
          result, check, permit.quorum() ? ReadPath.QUORUM : ReadPath.WATERMARK);
      onSuccess(result);
    } else if (context.scorer.tryAcceptAfterWait(result, check)) {
      onSuccess(result);
    } else {
      awaitPermit(0);
    }
  }
}
