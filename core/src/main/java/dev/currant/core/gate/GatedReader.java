package dev.currant.core.gate;

import dev.currant.core.api.ClientClockTracker;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowStore;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ReadPath;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The read path of one thread. The order is always: the clock, the gate snapshot, the pending
 * entries, and only then the row.
 */
final class GatedReader implements ReplicaReader {
  private static final int MAX_ASYNC_READS = 65_536;

  /** The gap of a read that only the replica thread can decide. */
  private static final long BLOCKED = Long.MAX_VALUE;

  private final LocalReplica local;
  private final RowStore rowStore;
  private final EntryTable table;
  private final Gate gate;
  private final WaitingReads waitingReads;
  private final ReadScorer scorer;
  private final ReadCounters counters;
  private final Executor executor;

  private long batchNanos;
  private boolean serving;
  private GateSnapshot snapshot;
  private int asyncReadCount;

  GatedReader(ReaderFactory factory, ReadScorer scorer, ReadCounters counters, Executor executor) {
    this.local = factory.local;
    this.rowStore = local.environment.rowStore();
    this.table = factory.table;
    this.gate = factory.gate;
    this.waitingReads = factory.waitingReads;
    this.scorer = scorer;
    this.counters = counters;
    this.executor = executor;
    this.snapshot = gate.getSnapshot();
  }

  @Override
  public void beginBatch() {
    batchNanos = local.getNowNanos();
    serving = local.getState() == ReplicaState.SERVING;
    snapshot = gate.getSnapshot();
  }

  @Override
  public boolean tryRead(
      byte[] keyBuffer,
      int keyOffset,
      int keyLength,
      int slot,
      RequestOptions options,
      ReadResult result) {
    long gapNanos = measureGap(slot, options);
    return mayAnswer(gapNanos, options)
        && rowStore.readCachedRow(keyBuffer, keyOffset, keyLength, result.row)
        && tryAccept(result, slot, snapshot, batchNanos, gapNanos, options.confidence);
  }

  @Override
  public void readAsync(
      byte[] key, int slot, RequestOptions options, RequestCallback<ReadResult> callback) {
    AsyncRead read = new AsyncRead(key, slot, options.copyOptions(), callback);
    if (!serving) {
      executor.execute(() -> read.onFailure(ErrorCode.UNAVAILABLE, "the replica is not serving"));
    } else if (asyncReadCount > MAX_ASYNC_READS) {
      executor.execute(() -> read.onFailure(ErrorCode.BUSY, "too many reads are waiting"));
    } else {
      read.startRead(measureGap(slot, options));
    }
  }

  @Override
  public void awaitCurrentShard(RequestOptions options, RequestCallback<Long> callback) {
    submitWaitingRead(
        null,
        0,
        options,
        batchNanos,
        0,
        _ -> callback.onSuccess(local.clock.getLastClock()),
        callback);
  }

  @Override
  public ClientClockTracker createClientClockTracker() {
    ConnectionClock clock = new ConnectionClock();
    return clientClockNanos ->
        clock.measureLostNanos(
            clientClockNanos,
            batchNanos,
            local.clock.getWallOffsetNanos(),
            snapshot.clockConfirmedNanos());
  }

  /** Returns the unproven time before the read's start, or {@link #BLOCKED}. */
  private long measureGap(int slot, RequestOptions options) {
    if (!serving || options.quorum || options.sessionClock > snapshot.visibleThrough()) {
      return BLOCKED;
    }
    long startNanos = batchNanos + options.lostNanos;
    if (startNanos > snapshot.pendingGateNanos() && table.isSlotGated(slot)) {
      return options.confidence == 0 ? Times.DISTANT_FUTURE : BLOCKED;
    }
    return startNanos - snapshot.horizonNanos();
  }

  private boolean mayAnswer(long gapNanos, RequestOptions options) {
    return gapNanos <= 0
        || (gapNanos != BLOCKED
            && (options.confidence == 0
                || (options.confidence < 1 && gapNanos <= snapshot.model().getMaxGapNanos())));
  }

  private boolean tryAccept(
      ReadResult result,
      int slot,
      GateSnapshot gate,
      long nowNanos,
      long gapNanos,
      double confidence) {
    if (gapNanos <= 0) {
      if (ReadScorer.isSampled(slot, nowNanos)) {
        scorer.replayRead(result.row, gate, nowNanos, confidence);
      }
      scorer.acceptProven(result, ReadPath.WATERMARK);
      return true;
    }
    if (confidence == 0) {
      scorer.acceptUnscored(result);
      return true;
    }
    return scorer.tryEstimate(result, gate, nowNanos, gapNanos, confidence);
  }

  private void submitWaitingRead(
      byte @Nullable [] key,
      int slot,
      RequestOptions options,
      long arrivalNanos,
      long toleratedGapNanos,
      Consumer<WaitingRead.Permit> onPermit,
      RequestCallback<?> failureCallback) {
    RequestCallback<WaitingRead.Permit> handOver =
        new RequestCallback<>() {
          @Override
          public void onSuccess(WaitingRead.Permit permit) {
            executor.execute(() -> onPermit.accept(permit));
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            executor.execute(() -> failureCallback.onFailure(code, message));
          }
        };
    WaitingRead read =
        new WaitingRead(key, slot, options, arrivalNanos, toleratedGapNanos, handOver);
    local.environment.executor().execute(() -> waitingReads.addRead(read));
  }

  /** One read that left the fast path. Every method runs on the reader's thread. */
  private final class AsyncRead implements RequestCallback<ReadResult> {
    private final byte[] key;
    private final int slot;
    private final RequestOptions options;
    private final RequestCallback<ReadResult> callback;
    private final long arrivalNanos = batchNanos;
    private final ReadResult result = new ReadResult();

    AsyncRead(byte[] key, int slot, RequestOptions options, RequestCallback<ReadResult> callback) {
      this.key = key;
      this.slot = slot;
      this.options = options;
      this.callback = callback;
      asyncReadCount++;
    }

    void startRead(long gapNanos) {
      if (!mayAnswer(gapNanos, options)) {
        awaitPermit(options.confidence == 0 ? Times.DISTANT_FUTURE : 0);
        return;
      }
      GateSnapshot gateAtStart = snapshot;
      readRow(
          () -> {
            if (tryAccept(result, slot, gateAtStart, arrivalNanos, gapNanos, options.confidence)) {
              executor.execute(() -> onSuccess(result));
            } else {
              long clock = arrivalNanos + gateAtStart.shardOffsetNanos();
              awaitPermit(
                  gateAtStart
                      .model()
                      .findToleratedGap(result.row, clock, gapNanos, options.confidence));
            }
          });
    }

    @Override
    public void onSuccess(ReadResult answer) {
      asyncReadCount--;
      callback.onSuccess(answer);
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      asyncReadCount--;
      counters.countFailure();
      callback.onFailure(code, message);
    }

    private void awaitPermit(long toleratedGapNanos) {
      submitWaitingRead(
          key,
          slot,
          options,
          arrivalNanos,
          toleratedGapNanos,
          permit -> readRow(() -> finishRead(permit)),
          this);
    }

    private void finishRead(WaitingRead.Permit permit) {
      GateSnapshot current = gate.getSnapshot();
      if (permit.gapNanos() == 0) {
        if (!options.quorum) {
          scorer.replayRead(result.row, current, local.getNowNanos(), options.confidence);
        }
        scorer.acceptProven(result, permit.quorum() ? ReadPath.QUORUM : ReadPath.WATERMARK);
        onSuccess(result);
      } else if (tryAccept(
          result, slot, current, local.getNowNanos(), permit.gapNanos(), options.confidence)) {
        onSuccess(result);
      } else {
        awaitPermit(0);
      }
    }

    private void readRow(Runnable onRead) {
      if (rowStore.readCachedRow(key, 0, key.length, result.row)) {
        onRead.run();
      } else {
        rowStore.loadRow(key, row -> executor.execute(() -> receiveRow(row, onRead)));
      }
    }

    private void receiveRow(@Nullable Row row, Runnable onRead) {
      if (row == null) {
        onFailure(ErrorCode.BUSY, "the disk cannot take more reads");
      } else {
        result.row = row;
        onRead.run();
      }
    }
  }
}
