package dev.currant.core.replication;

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

  FloorWait(ClockQuorum clockQuorum) {
    this.clockQuorum = clockQuorum;
  }

  void addWrite(WriteRequest write) {
    writes.add(write);
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  /** Sets {@link WriteRequest#floor} of the writes that are echoed, and passes them on. */
  void removeEchoedWrites(long nowNanos, Consumer<WriteRequest> consumer) {
    while (!writes.isEmpty()) {
      WriteRequest write = writes.element();
      if (write.hasOutcome() || nowNanos >= write.deadlineNanos) {
        writes.remove().refuseUnlessReplicating();
        continue;
      }
      write.floor = clockQuorum.pollFloor(write.submitNanos, writes.getLast().submitNanos);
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
