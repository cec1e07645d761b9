package dev.currant.core.gate;

import dev.currant.core.api.ReaderTimer;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * The reads of one reader that have their rows, and wait until those are settled. See {@link
 * dev.currant.core.due}. Owned by the reader's thread.
 */
final class UnsettledReads {
  /** Limits the wake-ups of the reader's thread. */
  private static final long MIN_CHECK_INTERVAL_NANOS = Times.MILLISECOND / 10;

  private record Read(
      long sequence,
      LongSupplier settleTime,
      long deadlineNanos,
      Runnable onSettled,
      BiConsumer<ErrorCode, String> onFailure) {}

  private record ScheduledRead(long dueNanos, Read read) {}

  private final ReaderContext context;
  private final LocalReplica local;
  private final ReaderTimer timer;

  /** A pipeline whose reads ended out of order would fetch its large values one at a time. */
  private final PriorityQueue<ScheduledRead> reads =
      new PriorityQueue<>(
          Comparator.comparingLong(ScheduledRead::dueNanos)
              .thenComparingLong(scheduled -> scheduled.read.sequence));

  private long lastSequence;

  /** When the newest timer fires, or the distant future without one. */
  private long timerNanos = Times.DISTANT_FUTURE;

  UnsettledReads(ReaderContext context, ReaderTimer timer) {
    this.timer = timer;
    this.context = context;
    this.local = context.shared.local;
  }

  /** Runs {@code onSettled} once {@code settleTime}, which can change, has passed; maybe inline. */
  void addRead(
      LongSupplier settleTime,
      long deadlineNanos,
      Runnable onSettled,
      BiConsumer<ErrorCode, String> onFailure) {
    long nowNanos = local.getNowNanos();
    checkRead(new Read(++lastSequence, settleTime, deadlineNanos, onSettled, onFailure), nowNanos);
    scheduleCheck(nowNanos);
  }

  private void checkRead(Read read, long nowNanos) {
    long settleNanos = read.settleTime.getAsLong();
    if (settleNanos <= nowNanos) {
      read.onSettled.run();
    } else if (!isServing()) {
      failRead(read, ErrorCode.UNAVAILABLE, WaitingReads.NOT_SERVING_MESSAGE);
    } else if (read.deadlineNanos <= nowNanos) {
      failRead(
          read,
          ErrorCode.DEADLINE,
          "the row may not have reached every copy yet; a read with SESSION need not wait");
    } else {
      // A later vote can lower the settle time. Shared check times keep the order of the reads.
      long intervalNanos = local.config.heartbeatNanos();
      long checkNanos =
          local.config.usesDueTimes()
              ? Math.min(settleNanos, (Math.floorDiv(nowNanos, intervalNanos) + 1) * intervalNanos)
              : settleNanos;
      reads.add(new ScheduledRead(Math.min(checkNanos, read.deadlineNanos), read));
    }
  }

  private void failRead(Read read, ErrorCode code, String message) {
    context.executor.execute(() -> read.onFailure.accept(code, message));
  }

  private void scheduleCheck(long nowNanos) {
    if (reads.isEmpty()) {
      return;
    }
    long checkNanos =
        Math.max(
            Math.min(reads.element().dueNanos, nowNanos + local.config.heartbeatNanos()),
            nowNanos + MIN_CHECK_INTERVAL_NANOS);
    if (checkNanos + MIN_CHECK_INTERVAL_NANOS < timerNanos) {
      timerNanos = checkNanos;
      timer.scheduleTask(() -> checkDueReads(checkNanos), checkNanos - nowNanos);
    }
  }

  private void checkDueReads(long checkNanos) {
    if (checkNanos == timerNanos) {
      timerNanos = Times.DISTANT_FUTURE;
    }
    long nowNanos = local.getNowNanos();
    while (!reads.isEmpty() && (reads.element().dueNanos <= nowNanos || !isServing())) {
      checkRead(reads.remove().read, nowNanos);
    }
    scheduleCheck(nowNanos);
  }

  private boolean isServing() {
    return local.getState() == ReplicaState.SERVING;
  }
}
