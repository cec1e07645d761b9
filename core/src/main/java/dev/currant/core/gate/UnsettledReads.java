package dev.currant.core.gate;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.RecentInstalls;
import dev.currant.protocol.ErrorCode;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;

/**
 * The reads of one reader that have their rows, and wait until those are settled. See {@link
 * RecentInstalls}. Owned by the reader's thread.
 */
final class UnsettledReads {
  private record Read(
      long sequence,
      long installNanos,
      long deadlineNanos,
      Runnable onSettled,
      BiConsumer<ErrorCode, String> onFailure) {}

  private record ScheduledRead(long dueNanos, Read read) {}

  private final ReaderContext context;
  private final LocalReplica local;

  /** A pipeline whose reads ended out of order would fetch its large values one at a time. */
  private final PriorityQueue<ScheduledRead> reads =
      new PriorityQueue<>(
          Comparator.comparingLong(ScheduledRead::dueNanos)
              .thenComparingLong(scheduled -> scheduled.read.sequence));

  private long lastSequence;
  private boolean subscribed;

  UnsettledReads(ReaderContext context) {
    this.context = context;
    this.local = context.shared.local;
  }

  /** Runs {@code onSettled} once the rows installed by {@code installNanos} are, maybe inline. */
  void addRead(
      long installNanos,
      long deadlineNanos,
      Runnable onSettled,
      BiConsumer<ErrorCode, String> onFailure) {
    long nowNanos = local.getNowNanos();
    checkRead(
        new Read(++lastSequence, installNanos, deadlineNanos, onSettled, onFailure), nowNanos);
    scheduleCheck(nowNanos);
  }

  private void checkRead(Read read, long nowNanos) {
    long settleNanos = local.recentInstalls.computeSettleNanos(read.installNanos);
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
      reads.add(new ScheduledRead(Math.min(settleNanos, read.deadlineNanos), read));
    }
  }

  private void failRead(Read read, ErrorCode code, String message) {
    context.executor.execute(() -> read.onFailure.accept(code, message));
  }

  private void scheduleCheck(long nowNanos) {
    if (!subscribed && !reads.isEmpty()) {
      subscribed = true;
      context.shared.coordinator.awaitProgress(
          context.shared.gate.getSnapshot(),
          nowNanos + local.config.heartbeatNanos(),
          () -> context.executor.execute(this::checkDueReads));
    }
  }

  private void checkDueReads() {
    subscribed = false;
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
