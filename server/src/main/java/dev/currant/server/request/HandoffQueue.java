package dev.currant.server.request;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The writes that wait for the handoff of their slot, and then continue in the order in which they
 * started. Bounded by the memory budget of their requests. Owned by one I/O thread.
 */
final class HandoffQueue {
  private static final long CHECK_INTERVAL_MILLIS = 5;

  private final Dispatcher dispatcher;
  private final ScheduledExecutorService eventLoop;
  private List<Operation> writes = new ArrayList<>();
  private boolean checkScheduled;

  HandoffQueue(Dispatcher dispatcher, ScheduledExecutorService eventLoop) {
    this.dispatcher = dispatcher;
    this.eventLoop = eventLoop;
  }

  void addWrite(Operation write) {
    writes.add(write);
    if (!checkScheduled) {
      checkScheduled = true;
      var _ = eventLoop.schedule(this::checkWrites, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Returns false if {@code write} may be attempted now, after the writes that have waited. */
  boolean tryDeferWrite(Operation write) {
    if (dispatcher.isInHandoff(write.slot)) {
      addWrite(write);
      return true;
    }
    // A shard has one move at a time, so the first write stands for all.
    if (!writes.isEmpty() && !dispatcher.isInHandoff(writes.getFirst().slot)) {
      attemptWrites();
    }
    return false;
  }

  private void checkWrites() {
    checkScheduled = false;
    dispatcher.beginPipeline();
    attemptWrites();
  }

  /**
   * A write whose slot is still in handoff returns to the queue, unless its deadline has passed.
   */
  private void attemptWrites() {
    List<Operation> waiting = writes;
    writes = new ArrayList<>(waiting.size());
    // The replica's refusal of a write can arrive after a later write was queued.
    waiting.sort(Comparator.comparingLong(write -> write.sequence));
    long nowNanos = System.nanoTime();
    waiting.forEach(write -> dispatcher.attemptOperation(write, nowNanos));
  }
}
