package dev.currant.server.request;

import dev.currant.protocol.ErrorCode;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The writes that wait for the handoff of their slot, and then continue in the order in which they
 * started. Bounded by the memory budget of their requests. Owned by one I/O thread.
 */
final class HandoffQueue {
  private static final long CHECK_INTERVAL_MILLIS = 1;

  /** Thousands at once would delay the thread's reads. */
  private static final int MAX_RESUMED_COUNT = 32;

  private static final long EXPIRY_INTERVAL_NANOS = 10_000_000;

  private final Dispatcher dispatcher;
  private final ScheduledExecutorService eventLoop;

  /** The replica's refusal of a write can arrive after a later write was queued. */
  private final PriorityQueue<Operation> writes =
      new PriorityQueue<>(Comparator.comparingLong(write -> write.sequence));

  /** Empty exactly while no check is scheduled. */
  private final BitSet queuedSlots = new BitSet();

  private long lastExpiryNanos = System.nanoTime();

  HandoffQueue(Dispatcher dispatcher, ScheduledExecutorService eventLoop) {
    this.dispatcher = dispatcher;
    this.eventLoop = eventLoop;
  }

  /** Returns false if {@code write} need not wait. */
  boolean tryDeferWrite(Operation write) {
    if (!queuedSlots.get(write.slot) && !dispatcher.isInHandoff(write.slot)) {
      return false;
    }
    if (queuedSlots.isEmpty()) {
      eventLoop.execute(this::checkWrites);
    }
    queuedSlots.set(write.slot);
    writes.add(write);
    return true;
  }

  private void checkWrites() {
    dispatcher.beginPipeline();
    long nowNanos = System.nanoTime();
    if (nowNanos - lastExpiryNanos >= EXPIRY_INTERVAL_NANOS) {
      lastExpiryNanos = nowNanos;
      rejectLateWrites(nowNanos);
    }
    for (int count = 0; count < MAX_RESUMED_COUNT && canResumeWrite(); count++) {
      dispatcher.resumeWrite(writes.remove(), nowNanos);
    }
    if (writes.isEmpty()) {
      queuedSlots.clear();
    } else if (canResumeWrite()) {
      eventLoop.execute(this::checkWrites);
    } else {
      var _ = eventLoop.schedule(this::checkWrites, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** A shard has one move at a time, so the first write stands for all. */
  private boolean canResumeWrite() {
    return !writes.isEmpty() && !dispatcher.isInHandoff(writes.element().slot);
  }

  /**
   * Rejects early, so that the client gets {@code UNAVAILABLE} before it must report {@code
   * UNKNOWN}.
   */
  private void rejectLateWrites(long nowNanos) {
    Predicate<Operation> isLate =
        write -> write.deadlineNanos - nowNanos < 2 * EXPIRY_INTERVAL_NANOS;
    List<Operation> lateWrites = writes.stream().filter(isLate).toList();
    writes.removeIf(isLate);
    for (Operation write : lateWrites) {
      write.completeOperation(
          Outcome.createFailure(
              ErrorCode.UNAVAILABLE, "the slot's handoff outlasted the deadline"));
    }
  }
}
