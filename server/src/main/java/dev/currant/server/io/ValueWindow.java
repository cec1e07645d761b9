package dev.currant.server.io;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The replies of one connection that lack only their large values. They fetch them as fast as the
 * connection sends replies. Owned by its I/O thread. See journal/large-values.md.
 */
final class ValueWindow {
  private static final long MAX_RESERVED_BYTES = 4 << 20;

  private final MemoryBudget budget;
  private final SequencedSet<PendingReply> waitingReplies = new LinkedHashSet<>();

  /** The values of admitted replies that are not yet written. */
  private long reservedBytes;

  ValueWindow(MemoryBudget budget) {
    this.budget = budget;
  }

  void addReply(PendingReply reply) {
    releaseReply(reply);
    waitingReplies.add(reply);
  }

  boolean hasWaitingReplies() {
    return !waitingReplies.isEmpty();
  }

  /**
   * Returns a reply that may fetch its values, or null. {@code firstUntagged} always may, because
   * the replies behind it cannot release theirs before it is written.
   */
  @Nullable PendingReply admitNextReply(@Nullable PendingReply firstUntagged) {
    if (waitingReplies.isEmpty()) {
      return null;
    }
    PendingReply reply = firstUntagged;
    if (reply == null || !waitingReplies.remove(reply)) {
      boolean hasRoom =
          budget.isUnderPressure()
              ? reservedBytes == 0 && waitingReplies.getFirst().tagged
              : reservedBytes < MAX_RESERVED_BYTES;
      if (!hasRoom) {
        return null;
      }
      reply = waitingReplies.removeFirst();
    }
    reply.reservedValueBytes = reply.getOmittedValueBytes();
    reservedBytes += reply.reservedValueBytes;
    return reply;
  }

  void releaseReply(PendingReply reply) {
    reservedBytes -= reply.reservedValueBytes;
    reply.reservedValueBytes = 0;
  }
}
