package dev.currant.core.gate;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.LocalReplica;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Passes waiting reads from the reader threads to the replica thread, a bounded number per poll. In
 * the executor's queue they would delay the flushes and watermarks that release them. The readers
 * bound its size.
 */
final class ReadInbox {
  private static final int MAX_READS_PER_POLL = 256;

  private final LocalReplica local;
  private final Consumer<WaitingRead> consumer;
  private final Queue<WaitingRead> reads = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean wakeUpQueued = new AtomicBoolean();

  ReadInbox(LocalReplica local, Consumer<WaitingRead> consumer) {
    this.local = local;
    this.consumer = consumer;
  }

  /** Thread-safe. */
  void submitRead(WaitingRead read) {
    reads.add(read);
    if (!wakeUpQueued.get() && wakeUpQueued.compareAndSet(false, true)) {
      local.environment.executor().execute(this::wakeUp);
    }
  }

  /** Delivers some reads, or all once the replica has stopped, and returns whether more wait. */
  boolean deliverReads() {
    boolean stopped = local.getState() == ReplicaState.STOPPED;
    for (int count = 0; (stopped || count < MAX_READS_PER_POLL) && !reads.isEmpty(); count++) {
      consumer.accept(reads.remove());
    }
    return !reads.isEmpty();
  }

  /** The poll that follows every task delivers the reads, except on a stopped replica. */
  private void wakeUp() {
    wakeUpQueued.set(false);
    if (local.getState() == ReplicaState.STOPPED) {
      deliverReads();
    }
  }
}
