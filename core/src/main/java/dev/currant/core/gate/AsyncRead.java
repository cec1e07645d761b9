package dev.currant.core.gate;

import dev.currant.core.api.ReadFanOut;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.api.WaitReason;
import dev.currant.core.due.VersionSelector;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.ReadPath;
import org.jspecify.annotations.Nullable;

/** One read that needs the disk or more replicas. Every method runs on the reader's thread. */
final class AsyncRead implements RequestCallback<ReadResult> {
  private final ReaderContext context;
  private final byte[] key;
  private final RequestOptions options;
  private final GateCheck check;

  /** Null for a read with a token. */
  private final @Nullable VersionSelector selector;

  private final long arrivalNanos;
  private final RequestCallback<ReadResult> callback;
  private final ReadResult result = new ReadResult();
  private boolean awaitsPurgeBound;

  /** The highest {@link WaitingRead.Permit#minVersion} so far. */
  private long minVersion;

  private WaitReason waitReason = WaitReason.DISK;
  private long waitStartNanos;
  private long longestWaitNanos = -1;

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
    this.waitStartNanos = arrivalNanos;
    this.selector =
        options.tokenless ? new VersionSelector(context.shared.local.recentVersions) : null;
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
    beginWait(WaitReason.NONE);
    callback.onSuccess(answer);
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    context.asyncReadCount--;
    context.counters.countFailure();
    beginWait(WaitReason.NONE);
    callback.observeFailedWait(result.waitReason);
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

  private void scoreFirstAnswer() {
    Row row = result.row;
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
    beginWait(awaitsPurgeBound ? WaitReason.PURGE_BOUND : check.findWaitReason(options));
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
    minVersion = Math.max(minVersion, permit.minVersion());
    beginWait(WaitReason.DISK);
    check.gapNanos = permit.gapNanos();
    check.beginRowRead();
    readRow(() -> scoreAgain(permit));
  }

  /** Ends the current wait, and reports its reason if no earlier wait was longer. */
  private void beginWait(WaitReason nextReason) {
    long nowNanos = context.shared.local.getNowNanos();
    if (nowNanos - waitStartNanos > longestWaitNanos) {
      longestWaitNanos = nowNanos - waitStartNanos;
      result.waitReason = waitReason;
    }
    waitReason = nextReason;
    waitStartNanos = nowNanos;
  }

  /** Puts the version that this read may return into {@link #result}, and runs {@code onRead}. */
  private void readRow(Runnable onRead) {
    context.readRow(
        key,
        result.row,
        row -> {
          result.row = row;
          if (selector == null) {
            onRead.run();
          } else {
            selectVersion(selector, onRead);
          }
        },
        this);
  }

  private void selectVersion(VersionSelector selector, Runnable onSelected) {
    selector.findVersions(key, 0, key.length, check.slot, result.row.version);
    check.selectVersion(selector, options, minVersion);
    if (!selector.needsReplacedRow()) {
      selector.copySelectedRow(result.row);
      onSelected.run();
      return;
    }
    context.rowStore.loadWrittenRow(
        key,
        options.clientId,
        writtenRow ->
            context.executor.execute(
                () -> {
                  if (writtenRow != null) {
                    selector.addWrittenRow(writtenRow);
                    check.selectVersion(selector, options, minVersion);
                  }
                  selector.copySelectedRow(result.row);
                  onSelected.run();
                }));
  }

  /** The answer is accepted before this wait, or each purge during it would restart the read. */
  private void answerOnceSettled() {
    if (selector != null) {
      beginWait(selector.getWaitReason());
      context.unsettledReads.addRead(
          selector::computeSettleNanos,
          arrivalNanos + options.timeoutNanos,
          () -> {
            selector.recordAnswer();
            onSuccess(result);
          },
          this::onFailure);
    } else {
      onSuccess(result);
    }
  }

  private void scoreAgain(WaitingRead.Permit permit) {
    Row row = result.row;
    check.nowNanos = context.shared.local.getNowNanos();
    check.snapshot = context.shared.gate.getSnapshot();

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
