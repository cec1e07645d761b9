package dev.currant.core.gate;

import dev.currant.core.api.ReadFanOut;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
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
  private boolean awaitsPurgeBound;
  private long installNanos;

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
      awaitPermit(getInitialToleratedGap());
    }
  }

  private long getInitialToleratedGap() {
    return options.confidence == 0 ? Times.DISTANT_FUTURE : 0;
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

  /** Another shard answers this read, so it counts as no failure. */
  void refuseSlot() {
    context.asyncReadCount--;
    callback.onFailure(ErrorCode.UNAVAILABLE, ErrorDetails.SLOT_NOT_SERVED);
  }

  private void retryOrRefuseSlot() {
    if (check.isSlotViewCurrent()) {
      context.executor.execute(this::refuseSlot);
    } else {
      awaitPermit(getInitialToleratedGap());
    }
  }

  private void scoreFirstAnswer(Row row) {
    recordRow(row);
    if (!check.isSlotServed(row)) {
      retryOrRefuseSlot();
    } else if (check.awaitsPurgeBound(row)) {
      awaitPurgeBound();
    } else if (context.scorer.tryAccept(result, check)) {
      context.executor.execute(this::answerOnceSettled);
    } else {
      awaitPermit(0);
    }
  }

  private void awaitPermit(long toleratedGapNanos) {
    result.refused = !options.quorum;
    context.awaitPermit(
        key,
        options,
        arrivalNanos,
        toleratedGapNanos,
        awaitsPurgeBound,
        this::usePermit,
        this::onFailure);
  }

  private void awaitPurgeBound() {
    awaitsPurgeBound = true;
    awaitPermit(getInitialToleratedGap());
  }

  private void usePermit(WaitingRead.Permit permit) {
    check.beginRowRead();
    context.readRow(key, result.row, row -> scoreAgain(row, permit), this);
  }

  private void recordRow(Row row) {
    result.row = row;
    if (options.tokenless) {
      installNanos = context.shared.local.recentInstalls.findInstallNanos(check.slot, row.version);
    }
  }

  /** The answer is accepted before this wait, or each purge during it would restart the read. */
  private void answerOnceSettled() {
    if (options.tokenless) {
      context.unsettledReads.addRead(
          installNanos,
          arrivalNanos + options.timeoutNanos,
          () -> onSuccess(result),
          this::onFailure);
    } else {
      onSuccess(result);
    }
  }

  private void scoreAgain(Row row, WaitingRead.Permit permit) {
    recordRow(row);
    check.nowNanos = context.shared.local.getNowNanos();
    check.snapshot = context.shared.gate.getSnapshot();
    check.gapNanos = permit.gapNanos();
    if (!check.isSlotServed(row)) {
      retryOrRefuseSlot();
    } else if (check.awaitsPurgeBound(row)) {
      awaitPurgeBound();
    } else if (permit.gapNanos() == 0) {
      context.scorer.acceptAfterWait(
          result, check, permit.quorum() ? ReadPath.QUORUM : ReadPath.WATERMARK);
      answerOnceSettled();
    } else if (context.scorer.tryAcceptAfterWait(result, check)) {
      answerOnceSettled();
    } else {
      awaitPermit(0);
    }
  }
}
