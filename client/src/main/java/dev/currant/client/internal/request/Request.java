package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.cache.LeaseRequest;
import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.client.internal.loop.MonotonicClock;
import dev.currant.client.internal.loop.TimerWheel;
import dev.currant.client.internal.resp.RespReader;
import dev.currant.client.internal.resp.RespWriter;
import dev.currant.client.internal.routing.Node;
import dev.currant.client.internal.routing.ShardRouter;
import dev.currant.client.internal.routing.SlotRoutes;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.client.internal.session.ShardToken;
import dev.currant.protocol.WriteFence;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/**
 * One call's work on one shard. The caller's thread creates it, and the shard's I/O thread owns it
 * from then on. The masks hold values of {@link Node#attemptBit}.
 */
public abstract class Request extends TimerWheel.Timer {
  public final ShardRouter router;
  public final SessionTokens session;
  public final RequestOptions options;
  public final long deadlineNanos;

  /** The size of the keys and the value. */
  public final int payloadBytes;

  /** The routes by which the request got its router; null if no caller gets its result. */
  public @Nullable SlotRoutes routes;

  /** Whether later attempts omit {@code LOCAL}, and their rows are not cached. */
  public boolean allowsForwarding;

  /** Links the submission queue first, and then the router's list of active requests. */
  public @Nullable Request nextRequest;

  public @Nullable Request previousRequest;

  /** The replicas for which an attempt is queued or unanswered. */
  public int attemptMask;

  /** The replicas that were sent at least one byte of an unanswered attempt. */
  public int sentMask;

  /** The replicas that answered with an error. */
  public int refusedMask;

  /** When the read may be hedged. */
  public long hedgeNanos = MonotonicClock.NEVER;

  /** Whether the budget has granted or denied this read a hedge. */
  public boolean hedgeDecided;

  /** For a write: until when its last attempt may be stamped, in local time and the shard's. */
  public long expiryNanos;

  public long beforeClock = WriteFence.NO_BEFORE_CLOCK;

  /** Whether this write has an unknown outcome, and only waits for {@code expiryNanos}. */
  public boolean abandoned;

  /** By key, the version that a read must reach because it sends the aged token; else null. */
  public long @Nullable [] minimumVersions;

  /** When the read may go to a second copy in the client's region. */
  public long localHedgeNanos = MonotonicClock.NEVER;

  /** The local copies whose attempts began at {@link #timingStartNanos} and are still timed. */
  public int timedMask;

  public long timingStartNanos;

  /** The replicas whose answer has missed its minimum version. */
  public int behindMask;

  /**
   * Whether an answer has missed its minimum version, so that later attempts carry the whole token.
   */
  public boolean sendsCurrentToken;

  /** The replicas that were sent such an attempt. */
  int currentTokenMask;

  /** The lease request that preceded the latest attempt at a connection with leases. */
  @Nullable LeaseRequest leaseRequest;

  /** The {@link Node#attemptBit} of that attempt. */
  int leaseAttemptBit;

  /** The node whose reply {@link #decodeReply} gets. */
  public @Nullable Node replyingNode;

  public @Nullable CurrantException lastError;
  public boolean finished;

  Request(ShardRouter router, SessionTokens session, RequestOptions options, int payloadBytes) {
    this.router = router;
    this.session = session;
    this.options = options;
    this.payloadBytes = payloadBytes;
    this.deadlineNanos = router.context.clock.getNanos() + getTimeoutNanos();
  }

  public abstract CallFuture<?> getFuture();

  public abstract boolean isRead();

  /** Returns the number of arguments that {@link #encodeCommand} writes. */
  abstract int getArgumentCount();

  /** Writes the command name and its operands, without options. */
  abstract void encodeCommand(RespWriter writer);

  /**
   * Decodes a reply that is not an error, and merges its token into the session.
   *
   * @return null if the request is complete, or the error that leaves it incomplete
   */
  public abstract @Nullable CurrantException decodeReply(RespReader reader)
      throws ProtocolException;

  /** Returns whether the decoded reply has {@code UNKNOWN} for any of its rows. */
  public boolean hasUnknownRows() {
    return false;
  }

  /** Returns the error to act on after {@code node} replied with {@code error}. */
  public CurrantException interpretError(CurrantException error, Node node) {
    return error;
  }

  /** Completes the call with {@code error}, or with the decoded reply if that is null. */
  public abstract void completeCall(@Nullable CurrantException error);

  /** Returns whether the caller cancelled or completed the future itself. */
  public final boolean isCancelled() {
    return getFuture().isDone();
  }

  public final boolean hasVersionBounds() {
    return beforeClock != WriteFence.NO_BEFORE_CLOCK;
  }

  public final long getTimeoutNanos() {
    return options.getDeadlineMillis() * MonotonicClock.NANOS_PER_MILLI;
  }

  public final long getStartNanos() {
    return deadlineNanos - getTimeoutNanos();
  }

  final ShardToken getShardToken() {
    return session.getShardToken(router);
  }

  /** Notes that an attempt is being sent, behind {@code precedingRequest} if that is not null. */
  public final void recordSend(int attemptBit, @Nullable LeaseRequest precedingRequest) {
    sentMask |= attemptBit;
    currentTokenMask |= sendsCurrentToken ? attemptBit : 0;
    if (precedingRequest != null && isRead() && !allowsForwarding) {
      leaseRequest = precedingRequest;
      leaseAttemptBit = attemptBit;
    } else if (leaseAttemptBit == attemptBit) {
      leaseRequest = null;
    }
  }

  /** Sets {@link #minimumVersions}, if this kind of request checks them. */
  public void captureMinimumVersions(VersionTracker tracker) {}

  public final boolean checksVersions() {
    return minimumVersions != null && !sendsCurrentToken;
  }

  /**
   * Returns whether the answer for the request's key at {@code index} keeps the session's order.
   */
  final boolean reachesMinimumVersion(int index, ReadResult answer) {
    return minimumVersions == null
        || answer.getVersion() >= minimumVersions[index]
        || (replyingNode != null && (currentTokenMask & replyingNode.attemptBit) != 0);
  }

  @Override
  public final void handleTimer(long nowNanos) {
    router.handleRequestTimer(this, nowNanos);
  }

  /**
   * Reads the token of a reply whose versions the caller then passes to {@link #recordVersion}.
   *
   * @return the lease request under which the reply's rows may be cached, or null
   */
  final @Nullable LeaseRequest readTrackedToken(RespReader reader) throws ProtocolException {
    if (router.tracker == null || replyingNode == null) {
      reader.readTokenInto(getShardToken());
      return null;
    }
    reader.readToken(router.replyToken);
    boolean cacheable =
        getShardToken().trackToken(router.replyToken, replyingNode.regionIndex, getStartNanos());
    return cacheable && replyingNode.attemptBit == leaseAttemptBit ? leaseRequest : null;
  }

  final void recordVersion(
      byte[] key, long version, byte @Nullable [] value, @Nullable LeaseRequest precedingRequest) {
    VersionTracker tracker = router.tracker;
    if (tracker != null) {
      tracker.recordVersion(key, version, value, precedingRequest);
    }
  }
}
