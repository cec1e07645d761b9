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
import java.util.function.Consumer;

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
      readRow(this::scoreFirstAnswer);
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
    result.row = row;
    if (!check.isSlotServed(row)) {
      retryOrRefuseSlot();
    } else if (check.awaitsPurgeBound(row)) {
      awaitPurgeBound();
    } else if (context.scorer.tryAccept(result, check)) {
      context.executor.execute(() -> onSuccess(result));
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
    readRow(row -> scoreAgain(row, permit));
  }

  private void readRow(Consumer<Row> onRead) {
    context.readRow(
        key, result.row, options.tokenless ? row -> awaitSettledRow(row, onRead) : onRead, this);
  }

  private void awaitSettledRow(Row row, Consumer<Row> onSettled) {
    context.unsettledReads.addRead(
        context.shared.local.recentInstalls.findInstallNanos(check.slot, row.version),
        arrivalNanos + options.timeoutNanos,
        () -> onSettled.accept(row),
        this::onFailure);
  }

  private void scoreAgain(Row row, WaitingRead.Permit permit) {
    result.row = row;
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
      onSuccess(result);
    } else if (context.scorer.tryAcceptAfterWait(result, check)) {
      onSuccess(result);
    } else {
      awaitPermit(0);
    }
  }
}
