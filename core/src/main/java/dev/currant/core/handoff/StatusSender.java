package dev.currant.core.handoff;

import dev.currant.core.move.MoveMessage;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.time.Times;
import org.jspecify.annotations.Nullable;

/** Sends a status to another shard's voters when it changes, and repeats it. */
final class StatusSender {
  static final long INTERVAL_NANOS = 20 * Times.MILLISECOND;

  private final LocalReplica local;
  private @Nullable Object lastContent;
  private long lastSendNanos = Times.DISTANT_PAST;

  StatusSender(LocalReplica local) {
    this.local = local;
  }

  /** {@code content} is the part of {@code status} whose change must be sent at once. */
  void sendIfDue(int shardIndex, MoveMessage status, Object content, long nowNanos) {
    if (content.equals(lastContent) && nowNanos - lastSendNanos < INTERVAL_NANOS) {
      return;
    }
    lastContent = content;
    lastSendNanos = nowNanos;
    byte[] message = status.encodeMessage();
    for (int voterIndex = 0; voterIndex < local.config.replicaCount(); voterIndex++) {
      local.slots.transport.sendMessage(shardIndex, voterIndex, message);
    }
  }
}
