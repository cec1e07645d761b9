package dev.currant.core.replication;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.time.Times;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Passes writes to the replica thread, in order. While writes keep arriving, the polls of that
 * thread collect them, because waking it costs more than a write. The coordinator bounds its size.
 */
final class WriteInbox {
  private static final int MAX_WRITES_PER_POLL = 256;

  private final LocalReplica local;
  private final Consumer<WriteRequest> consumer;
  private final Queue<WriteRequest> writes = new ConcurrentLinkedQueue<>();

  /** Whether {@link #deliverWrites} will run without another wake-up. */
  private final AtomicBoolean collecting = new AtomicBoolean();

  private long collectUntilNanos = Times.DISTANT_PAST;

  WriteInbox(LocalReplica local, Consumer<WriteRequest> consumer) {
    this.local = local;
    this.consumer = consumer;
  }

  /** Thread-safe. */
  void submitWrite(WriteRequest write) {
    writes.add(write);
    if (!collecting.get() && collecting.compareAndSet(false, true)) {
      local.environment.executor().execute(() -> deliverWrites(local.getNowNanos()));
    }
  }

  /** Delivers some writes, or all once the replica has stopped. Returns when to call it again. */
  long deliverWrites(long nowNanos) {
    boolean stopped = local.getState() == ReplicaState.STOPPED;
    if (stopped || (writes.isEmpty() && nowNanos >= collectUntilNanos)) {
      collecting.set(false);
    }
    for (int count = 0; (stopped || count < MAX_WRITES_PER_POLL) && !writes.isEmpty(); count++) {
      consumer.accept(writes.remove());
      collectUntilNanos = nowNanos + local.batchIntervalNanos;
    }
    if (!writes.isEmpty()) {
      return nowNanos;
    }
    return collecting.get() ? nowNanos + local.batchIntervalNanos : Times.DISTANT_FUTURE;
  }
}
