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
  private final ForwardedValueWindow forwardedWindow;
  private final Runnable flushRequester;
  private SequencedSet<PendingReply> waitingReplies = new LinkedHashSet<>();

  /** The values of admitted replies that are not yet written. */
  private long reservedBytes;

  ValueWindow(MemoryBudget budget, ForwardedValueWindow forwardedWindow, Runnable flushRequester) {
    this.budget = budget;
    this.forwardedWindow = forwardedWindow;
    this.flushRequester = flushRequester;
  }

  void addReply(PendingReply reply) {
    releaseReply(reply);
    waitingReplies.add(reply);
  }

  boolean hasWaitingReplies() {
    return !waitingReplies.isEmpty();
  }

  /**
   * Returns a reply that may fetch its values, or null. {@code firstUntagged} needs no room in this
   * window, because the replies behind it cannot release theirs before it is written.
   */
  @Nullable PendingReply admitNextReply(@Nullable PendingReply firstUntagged) {
    if (waitingReplies.isEmpty()) {
      return null;
    }
    PendingReply reply = firstUntagged;
    if (reply == null || !waitingReplies.contains(reply)) {
      boolean hasRoom =
          budget.isUnderPressure()
              ? reservedBytes == 0 && waitingReplies.getFirst().tagged
              : reservedBytes < MAX_RESERVED_BYTES;
      if (!hasRoom) {
        return null;
      }
      reply = waitingReplies.getFirst();
    }
    long forwardedBytes = reply.getForwardedValueBytes();
    int shardIndex = reply.getForwardedShardIndex();
    if (!forwardedWindow.tryReserveBytes(shardIndex, forwardedBytes, flushRequester)) {
      if (!reply.tryAbandonFetch(forwardedWindow.isFailing(shardIndex))) {
        return null;
      }
      forwardedBytes = 0;
    }
    reply.reservedShardIndex = shardIndex;
    waitingReplies.remove(reply);
    reply.reservedForwardedBytes = forwardedBytes;
    reply.reservedValueBytes = reply.getOmittedValueBytes();
    reservedBytes += reply.reservedValueBytes;
    return reply;
  }

  void endFetch(PendingReply reply, boolean failed) {
    forwardedWindow.releaseBytes(reply.reservedShardIndex, reply.reservedForwardedBytes, failed);
    reply.reservedForwardedBytes = 0;
  }

  void trimCapacity() {
    waitingReplies = new LinkedHashSet<>(waitingReplies);
  }

  void releaseReply(PendingReply reply) {
    reservedBytes -= reply.reservedValueBytes;
    reply.reservedValueBytes = 0;
  }
}
