package dev.currant.server.request;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The writes that wait for the handoff of their slot. It knows nothing of their order: a {@link
 * KeyLane} lets one write of its key wait here at a time. Bounded by the memory budget of their
 * requests. Owned by one I/O thread.
 */
final class HandoffQueue {
  private static final long CHECK_INTERVAL_MILLIS = 1;

  /** Thousands at once would delay the thread's reads. */
  private static final int MAX_RESUMED_COUNT = 32;

  private final Runnable pipelineStarter;
  private final IntPredicate isInHandoff;
  private final Consumer<Operation> resumer;
  private final ScheduledExecutorService eventLoop;
  private final SequencedSet<Operation> writes = new LinkedHashSet<>();
  private boolean checkScheduled;

  HandoffQueue(
      Runnable pipelineStarter,
      IntPredicate isInHandoff,
      Consumer<Operation> resumer,
      ScheduledExecutorService eventLoop) {
    this.pipelineStarter = pipelineStarter;
    this.isInHandoff = isInHandoff;
    this.resumer = resumer;
    this.eventLoop = eventLoop;
  }

  void addWrite(Operation write) {
    writes.add(write);
    if (!checkScheduled) {
      checkScheduled = true;
      eventLoop.execute(this::checkWrites);
    }
  }

  /** Returns whether {@code write} was waiting here. */
  boolean removeWrite(Operation write) {
    return writes.remove(write);
  }

  private void checkWrites() {
    pipelineStarter.run();
    for (int count = 0; count < MAX_RESUMED_COUNT && canResumeWrite(); count++) {
      resumer.accept(writes.removeFirst());
    }
    if (writes.isEmpty()) {
      checkScheduled = false;
    } else if (canResumeWrite()) {
      eventLoop.execute(this::checkWrites);
    } else {
      var _ = eventLoop.schedule(this::checkWrites, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** A shard has one move at a time, so the first write stands for all. */
  private boolean canResumeWrite() {
    return !writes.isEmpty() && !isInHandoff.test(writes.getFirst().slot);
  }
}
