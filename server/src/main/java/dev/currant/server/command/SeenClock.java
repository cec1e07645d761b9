package dev.currant.server.command;

import dev.currant.protocol.SessionToken;
import dev.currant.server.io.PendingReply;
import dev.currant.server.io.ReplyQueue;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the stamps of the unsettled rows that a connection's session may have seen, through a
 * command with a token or a read that waits for no due time. Its later reads without a token must
 * include those rows. Owned by the connection's I/O thread.
 */
final class SeenClock {
  private final SessionToken token;
  private final ReplyQueue replies;
  private long clock;

  /** The reply of the last such command until it is written; earlier ones precede it. */
  private @Nullable PendingReply openReply;

  SeenClock(SessionToken token, ReplyQueue replies) {
    this.token = token;
    this.replies = replies;
  }

  /** Returns the value for {@code RequestOptions.seenClock}. */
  long getClock() {
    if (openReply != null && replies.isEmpty()) {
      observeReply(openReply);
    }
    return openReply == null ? clock : Long.MAX_VALUE;
  }

  /** Records such a command. {@code reply} is null if it has ended already. */
  void recordCommand(@Nullable PendingReply reply) {
    clock = token.getHighestClock();
    if (reply != null) {
      openReply = reply;
    }
  }

  void observeReply(PendingReply reply) {
    if (reply.equals(openReply)) {
      openReply = null;
      clock = token.getHighestClock();
    }
  }
}
