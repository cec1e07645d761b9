package dev.currant.core.replication;

import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The writes that wait for their {@linkplain ClockQuorum floor}. They share the round trips of the
 * heartbeats, and keep their order. Owned by the replica thread.
 */
final class FloorWait {
  private final ClockQuorum clockQuorum;
  private final ArrayDeque<WriteRequest> writes = new ArrayDeque<>();

  /**
   * Not always the last write's, since each submitting thread reads the clock before it enqueues.
   */
  private long newestSubmitNanos = Times.DISTANT_PAST;

  FloorWait(ClockQuorum clockQuorum) {
    this.clockQuorum = clockQuorum;
  }

  void addWrite(WriteRequest write) {
    writes.add(write);
    newestSubmitNanos = Math.max(newestSubmitNanos, write.submitNanos);
  }

  int getWriteCount() {
    return writes.size();
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  void recordEchoes() {
    if (!writes.isEmpty()) {
      var _ = clockQuorum.pollFloor(writes.element().submitNanos, newestSubmitNanos);
    }
  }

  /** Sets {@link WriteRequest#floor} of the writes that are echoed, and passes them on. */
  void removeEchoedWrites(long nowNanos, Consumer<WriteRequest> consumer) {
    while (!writes.isEmpty()) {
      WriteRequest write = writes.element();
      if (write.hasOutcome() || nowNanos >= write.deadlineNanos) {
        writes.remove().refuseUnlessReplicating();
        continue;
      }
      write.floor = clockQuorum.pollFloor(write.submitNanos, newestSubmitNanos);
      if (write.floor == ClockQuorum.NO_FLOOR) {
        return;
      }
      consumer.accept(writes.remove());
    }
  }

  void refuseAllWrites(String reason) {
    writes.forEach(write -> write.reportFailure(ErrorCode.UNAVAILABLE, reason));
    writes.clear();
  }
}
