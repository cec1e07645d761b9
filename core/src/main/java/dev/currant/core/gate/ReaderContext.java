package dev.currant.core.gate;

import dev.currant.core.api.ReaderTimer;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowStore;
import dev.currant.protocol.ErrorCode;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the reads of one thread share, and their ways to other threads. Owned by that thread. */
final class ReaderContext {
  final ReaderFactory shared;
  final RowStore rowStore;
  final ReadScorer scorer;
  final ReadCounters counters;
  final Executor executor;

  final UnsettledReads unsettledReads;
  private final WaitingReads waitingReads;
  private final ReaderTimer timer;
  int asyncReadCount;

  ReaderContext(ReaderFactory shared, ReadCounters counters, Executor executor, ReaderTimer timer) {
    this.shared = shared;
    this.rowStore = shared.local.environment.rowStore();
    this.counters = counters;
    this.executor = executor;
    this.timer = timer;
    this.scorer = new ReadScorer(this, shared.estimator);
    this.unsettledReads = new UnsettledReads(this, timer);
    this.waitingReads = new WaitingReads(this);
  }

  /** Returns a clock above which no deadline has passed for a read that starts at {@code nanos}. */
  long getUnexpiredClock(long nanos) {
    return Math.max(shared.gate.expiryClock.getHighestClock(nanos), shared.local.getSessionClock());
  }

  /** As the other overload, and at least {@link #getClientClock}. */
  long getUnexpiredClock(long nanos, RequestOptions options) {
    return Math.max(getUnexpiredClock(nanos), getClientClock(nanos, options));
  }

  /**
   * Returns a clock that the client may have seen pass: that of its session, or the shard's time
   * after a stop of the local clock that its {@code CLOCK} has shown. Either can be far too high.
   */
  long getClientClock(long nanos, RequestOptions options) {
    return Math.max(
        options.sessionClock, shared.gate.expiryClock.getHighestClock(nanos + options.lostNanos));
  }

  /**
   * Returns whether the wall clocks may have passed {@code deadlineMillis} at {@code nanos}. If the
   * shard's time lags, a read waits for it rather than return the value after the deadline.
   */
  boolean mayUnixTimeHavePassed(long deadlineMillis, long nanos) {
    return shared.local.deadlineClock.mayHavePassed(deadlineMillis, nanos);
  }

  /**
   * Makes the deadline of {@code row} final if no update can extend it. The expiry bound must cover
   * the row, which must be the key's newest, and read after {@code readNanos} and {@code
   * promisedClock}.
   */
  void finalizeIfPromised(ByteBuffer key, int slot, Row row, long readNanos, long promisedClock) {
    long finalClock = shared.gate.expiryClock.computeFinalClock(slot, promisedClock);
    if (row.getDeadlineClock(/* shardLeadMillis= */ 0) <= finalClock
        && !shared.local.renewals.mayRenewRow(key, row.version, readNanos)) {
      row.markDeadlineFinal();
    }
  }

  long getShardLeadMillis(long nanos) {
    return shared.local.deadlineClock.getShardLeadMillis(nanos);
  }

  GateCheck createCheck() {
    return new GateCheck(shared.gate, shared.table, shared.local);
  }

  /** Runs {@code task} on this thread after {@code delayNanos}, unless the replica stops first. */
  void scheduleTask(long delayNanos, Runnable task) {
    long dueNanos = shared.local.getNowNanos() + delayNanos;
    shared.local.executeUnlessStopped(
        () -> shared.local.timers.scheduleAction(dueNanos, () -> executor.execute(task)));
  }

  /** Passes the row to {@code onRead} on this thread: at once if it is cached. */
  void readRow(
      byte[] key,
      Row target,
      long deadlineNanos,
      Consumer<Row> onRead,
      RequestCallback<?> failureCallback) {
    if (rowStore.readCachedRow(key, 0, key.length, target)) {
      onRead.accept(target);
      return;
    }
    rowStore.loadRow(
        key,
        target,
        deadlineNanos - shared.local.getNowNanos(),
        row ->
            executor.execute(
                row == null
                    ? () ->
                        failureCallback.onFailure(ErrorCode.BUSY, "too many reads need the disk")
                    : () -> onRead.accept(row)));
  }

  /**
   * Lets a read wait for more replicas. Its outcome arrives in a later task of this thread.
   *
   * @param endsPunctually whether the timeout must not depend on the replica thread, or on the
   *     number of waiting reads
   */
  void awaitPermit(
      byte @Nullable [] key,
      RequestOptions options,
      long arrivalNanos,
      long toleratedGapNanos,
      boolean awaitsPurgeBound,
      boolean endsPunctually,
      Consumer<WaitingRead.Permit> onPermit,
      BiConsumer<ErrorCode, String> onFailure) {
    PermitCallback callback = new PermitCallback(onPermit, onFailure);
    WaitingRead read =
        new WaitingRead(key, options, arrivalNanos, toleratedGapNanos, awaitsPurgeBound, callback);
    counters.countWaitStart();
    waitingReads.addRead(read);
    if (endsPunctually) {
      callback.failAtDeadline(read);
    }
  }

  /** Passes the first outcome of a wait to this thread. */
  private final class PermitCallback implements RequestCallback<WaitingRead.Permit> {
    private final Consumer<WaitingRead.Permit> onPermit;
    private final BiConsumer<ErrorCode, String> onFailure;
    private boolean hasEnded;

    PermitCallback(Consumer<WaitingRead.Permit> onPermit, BiConsumer<ErrorCode, String> onFailure) {
      this.onPermit = onPermit;
      this.onFailure = onFailure;
    }

    @Override
    public void onSuccess(WaitingRead.Permit permit) {
      executor.execute(
          () -> {
            if (tryEndWait()) {
              onPermit.accept(permit);
            }
          });
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      executor.execute(
          () -> {
            if (tryEndWait()) {
              onFailure.accept(code, message);
            }
          });
    }

    void failAtDeadline(WaitingRead read) {
      if (hasEnded) {
        return;
      }
      long remainingNanos = read.deadlineNanos - shared.local.getNowNanos();
      if (remainingNanos > 0) {
        timer.scheduleTask(() -> failAtDeadline(read), remainingNanos);
      } else {
        var _ = read.tryClaim();
        onFailure(ErrorCode.DEADLINE, WaitingRead.DEADLINE_MESSAGE);
      }
    }

    private boolean tryEndWait() {
      if (hasEnded) {
        return false;
      }
      hasEnded = true;
      counters.countWaitEnd();
      return true;
    }
  }
}
