package dev.currant.client;

import dev.currant.protocol.WriteFence;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/**
 * One call's work on one shard. The caller's thread creates it, and the shard's I/O thread owns it
 * from then on. The masks hold values of {@link Node#attemptBit}.
 */
abstract class Request extends TimerWheel.Timer {
  final ShardRouter router;
  final SessionTokens session;
  final RequestOptions options;
  final long deadlineNanos;

  /** The size of the keys and the value. */
  final int payloadBytes;

  /** Links the submission queue first, and then the router's list of active requests. */
  @Nullable Request nextRequest;

  @Nullable Request previousRequest;

  /** The replicas for which an attempt is queued or unanswered. */
  int attemptMask;

  /** The replicas that were sent at least one byte of an unanswered attempt. */
  int sentMask;

  /** The replicas that answered with an error. */
  int refusedMask;

  /** When the read may be hedged. */
  long hedgeNanos = MonotonicClock.NEVER;

  /** Whether the budget has granted or denied this read a hedge. */
  boolean hedgeDecided;

  /** For a write: until when its last attempt may be stamped, in local time and the shard's. */
  long expiryNanos;

  long beforeClock = WriteFence.NO_BEFORE_CLOCK;

  /** Whether this write has an unknown outcome, and only waits for {@code expiryNanos}. */
  boolean abandoned;

  @Nullable CurrantException lastError;
  boolean finished;

  Request(ShardRouter router, SessionTokens session, RequestOptions options, int payloadBytes) {
    this.router = router;
    this.session = session;
    this.options = options;
    this.payloadBytes = payloadBytes;
    this.deadlineNanos = router.context.clock.getNanos() + getTimeoutNanos();
  }

  abstract CallFuture<?> getFuture();

  abstract boolean isRead();

  /** Returns the number of arguments that {@link #encodeCommand} writes. */
  abstract int getArgumentCount();

  /** Writes the command name and its operands, without options. */
  abstract void encodeCommand(RespWriter writer);

  /**
   * Decodes a reply that is not an error, and merges its token into the session.
   *
   * @return null if the request is complete, or the error that leaves it incomplete
   */
  abstract @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException;

  /** Returns whether the decoded reply has {@code UNKNOWN} for any of its rows. */
  boolean hasUnknownRows() {
    return false;
  }

  /** Completes the call with {@code error}, or with the decoded reply if that is null. */
  abstract void completeCall(@Nullable CurrantException error);

  /** Returns whether the caller cancelled or completed the future itself. */
  final boolean isCancelled() {
    return getFuture().isDone();
  }

  final boolean hasVersionBounds() {
    return beforeClock != WriteFence.NO_BEFORE_CLOCK;
  }

  final long getTimeoutNanos() {
    return options.getDeadlineMillis() * MonotonicClock.NANOS_PER_MILLI;
  }

  final long getStartNanos() {
    return deadlineNanos - getTimeoutNanos();
  }

  final ShardToken getShardToken() {
    return session.getShardToken(router.shardIndex);
  }

  @Override
  final void handleTimer(long nowNanos) {
    router.handleRequestTimer(this, nowNanos);
  }
}
