package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestListener.Operation;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.cache.LeaseRequest;
import dev.currant.client.internal.cache.Renewal;
import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.client.internal.resp.ReplyElements;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.client.internal.session.ShardState;
import dev.currant.client.internal.session.ShardToken;
import dev.currant.client.internal.topology.SlotRoutes;
import dev.currant.client.internal.trace.RequestTrace;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.KeyMetadata;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Versions;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import dev.currant.protocol.routing.RoutedRequest;
import dev.currant.protocol.routing.Times;
import java.net.ProtocolException;
import java.util.IdentityHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One call's work on one shard. The caller's thread creates it, and the shard's I/O thread owns it
 * from then on.
 */
public abstract class Request extends RoutedRequest<Request> {
  /**
   * Sends and finishes the requests of one shard. Its I/O thread calls the methods that are not
   * thread-safe.
   */
  public interface Owner {
    /** Thread-safe. */
    ShardState getShard();

    /** Refuses {@code request}, or passes it to the I/O thread. Thread-safe. */
    void submitRequest(Request request);

    void startRequest(Request request, long nowNanos);

    void handleRequestTimer(Request request, long nowNanos);

    /** Takes the near cache's results for {@code read}, and returns whether none is missing. */
    boolean tryAnswerFromCache(Request read);

    /** Sets the expiry of the attempt of {@code write} that is being sent. */
    void setExpiry(Request write, long timeoutNanos, long nowNanos);

    /**
     * Handles an attempt that stays unsent because its request has ended, expired or is cancelled.
     */
    void handleSkippedAttempt(Request request, long nowNanos);
  }

  /** The outcome of an attempt whose answer is older than one that the client has returned. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // A marker, which is never thrown.
  public static final CurrantException OLDER_VERSION_ERROR =
      CurrantException.createForCode(ErrorCode.UNAVAILABLE, "the replica is behind the session");

  public final Owner owner;
  public final SessionTokens session;
  public final RequestOptions options;

  /** The size of the keys and the value. */
  public final int payloadBytes;

  /** The routes by which the request got its owner; null if no caller gets its result. */
  public @Nullable SlotRoutes routes;

  /** Whether later attempts omit {@code LOCAL}, and their rows are not cached. */
  public boolean allowsForwarding;

  /** By key, the version that a read must reach because it sends the aged token; else null. */
  public long @Nullable [] minimumVersions;

  /** The replicas whose answer has missed its minimum version. */
  public int behindMask;

  /**
   * Whether an answer has missed its minimum version, so that later attempts carry the whole token.
   */
  public boolean sendsCurrentToken;

  /**
   * Whether a backlog has refused this read after half of its deadline. Another copy's connection
   * then sends it first, or refuses it at once if it has a backlog too.
   */
  public boolean hasExhaustedQueueTime;

  /** The replicas that were sent such an attempt. */
  int currentTokenMask;

  /** Not null while this read's rows are cached, and probably lack only the next lease of this. */
  public @Nullable Renewal awaitedRenewal;

  /** The lease request that preceded the latest attempt at a connection with leases. */
  @Nullable LeaseRequest leaseRequest;

  /** The bit of that attempt. */
  int leaseAttemptBit;

  /** The bit of the node whose reply {@link #decodeReply} gets, or 0 before any reply. */
  public int replyingBit;

  public boolean isReplyLocal;

  /**
   * Whether every attempt asks for the rows' deadlines, as {@code RemoteAnswers} needs. Those are
   * Unix times, from which a near cache cannot compute a lifetime.
   */
  boolean fetchesDeadlines;

  /** Whether other sessions' tokens can cover the reply: see {@link VersionTracker#recordToken}. */
  private boolean isReplyShareable;

  public @Nullable CurrantException lastError;

  /** Null unless a benchmark has sampled this read. */
  public @Nullable RequestTrace trace;

  /** The answers that came with a type or a deadline. */
  private @Nullable IdentityHashMap<ReadResult, KeyAttributes> attributesByAnswer;

  Request(Owner owner, SessionTokens session, RequestOptions options, int payloadBytes) {
    this.owner = owner;
    this.session = session;
    this.options = options;
    this.payloadBytes = payloadBytes;
    this.deadlineNanos = owner.getShard().clock.getNanos() + getTimeoutNanos();
  }

  public abstract CallFuture<?> getFuture();

  /** For a command that accepts {@code FALLBACK}. */
  final void enableFallback() {
    if (options.getFallbackMillis() != RequestOptions.NO_FALLBACK) {
      fallbackNanos = options.getFallbackMillis() * Times.NANOS_PER_MILLI;
    }
  }

  /** Only a read that checks its keys' versions may go to a read replica. */
  @Override
  public final boolean allowsReadReplica() {
    return minimumVersions != null;
  }

  @Override
  public final boolean isBulk() {
    return options.isBulk();
  }

  @Override
  public boolean expectsImmediateReply() {
    return false;
  }

  /** Returns the number of arguments that {@link #encodeCommand} writes. */
  abstract int getArgumentCount();

  /** Writes the command name and its operands, without options. */
  abstract void encodeCommand(RespEncoder writer);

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

  /**
   * Returns the error to act on after the node of {@link #replyingBit} replied with {@code error}.
   */
  public CurrantException interpretError(CurrantException error) {
    return error;
  }

  /** Completes the call with {@code error}, or with the decoded reply if that is null. */
  public abstract void completeCall(@Nullable CurrantException error);

  public Operation getOperation() {
    return Operation.OTHER;
  }

  /** Returns whether the caller cancelled or completed the future itself. */
  public final boolean isCancelled() {
    return getFuture().isDone();
  }

  public final long getTimeoutNanos() {
    return options.getDeadlineMillis() * Times.NANOS_PER_MILLI;
  }

  public final long getStartNanos() {
    return deadlineNanos - getTimeoutNanos();
  }

  public final ShardState getShard() {
    return owner.getShard();
  }

  /** Passes the slot of each written key to {@code action}. */
  public void visitWrittenSlots(IntConsumer action) {}

  final ShardToken getShardToken() {
    return session.getShardToken(getShard());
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

  /** Returns whether the near cache lacked a result that it may still give. */
  public boolean isCacheMiss() {
    return false;
  }

  @Override
  public final long computeAgeNanos(long nowNanos) {
    return nowNanos - getStartNanos();
  }

  /** Takes the hits of {@code cache}. Returns true if no key remains. */
  public boolean takeCachedResults(Function<byte[], @Nullable ReadResult> cache) {
    return false;
  }

  /** Sets {@link #minimumVersions}, if this kind of request checks them. */
  public void captureMinimumVersions(VersionTracker tracker) {}

  @Override
  public final boolean checksVersions() {
    return minimumVersions != null && !sendsCurrentToken;
  }

  /**
   * Returns whether the answer for the request's key at {@code index} keeps the session's order.
   */
  final boolean reachesMinimumVersion(int index, ReadResult answer) {
    return minimumVersions == null
        || answer.getVersion() >= minimumVersions[index]
        || (currentTokenMask & replyingBit) != 0;
  }

  /** Returns a replacement for an answer that misses its minimum version, or null. */
  final @Nullable ReadResult findNewerAnswer(int index, byte[] key, ReadResult answer) {
    if (minimumVersions == null
        || answer.getPath() != ReadPath.FALLBACK
        || options.fetchesWriteVersion()) {
      return null;
    }
    ReadResult newer =
        getShard().remoteAnswers.findNewerAnswer(key, minimumVersions[index], answer);
    if (newer != null) {
      getShardToken().recordCacheHit();
    }
    return newer;
  }

  @Override
  public final void handleTimer(long nowNanos) {
    owner.handleRequestTimer(this, nowNanos);
  }

  /**
   * Reads the token of a reply whose versions the caller then passes to {@link #recordVersion}.
   *
   * @return the lease request under which the reply's rows may be cached, or null
   */
  final @Nullable LeaseRequest readTrackedToken(RespReader reader) throws ProtocolException {
    if (getShard().tracker == null) {
      reader.readTokenWith(getShardToken()::mergeText);
      return null;
    }
    reader.readToken(getShard().replyToken);
    isReplyShareable = getShardToken().trackToken(getShard().replyToken, getStartNanos());
    return isReplyShareable && replyingBit == leaseAttemptBit ? leaseRequest : null;
  }

  /**
   * Reads an answer. With leases or {@code MAXVALUE}, its value may be {@code [value, isHash,
   * deadline]}, and for a rewrite {@code [value, isHash, deadline, write version]}. {@code
   * WITHMETADATA} adds the sequence number and the blind write version.
   */
  final ReadResult readAnswer(RespReader reader) throws ProtocolException {
    ReadResult answer = decodeAnswer(reader);
    VersionTracker tracker = getShard().tracker;
    if (tracker != null && isReplyLocal) {
      tracker.recordLocalPath(answer.getPath());
      getShard().remoteAnswers.recordLocalPath(answer.getPath());
    }
    return answer;
  }

  private ReadResult decodeAnswer(RespReader reader) throws ProtocolException {
    if (reader.peekType() != '*') {
      return ReplyElements.readItem(reader);
    }
    int elementCount = reader.readArrayLength();
    byte[] value = reader.readValue();
    if (value != null && reader.peekType() != ':') {
      return ReplyElements.readMetadata(
          reader, ReplyElements.readHash(reader, elementCount, value), /* isHash= */ true);
    }
    if (elementCount != 3 && elementCount != 4 && elementCount != 6) {
      throw new ProtocolException("a value with attributes has " + elementCount + " elements");
    }
    KeyAttributes.Type type =
        reader.readInteger() == 0 ? KeyAttributes.Type.STRING : KeyAttributes.Type.HASH;
    KeyAttributes attributes =
        new KeyAttributes(type, reader.readInteger(), KeyAttributes.NO_SEQUENCE);
    long writeVersion = elementCount > 3 ? reader.readSignedInteger() : Versions.MAX_VERSION;
    long sequence = elementCount > 4 ? reader.readSignedInteger() : KeyAttributes.NO_SEQUENCE;
    long blindWriteVersion =
        elementCount > 4 ? reader.readSignedInteger() : Versions.toUpperBound(writeVersion);
    long version = reader.readVersion();
    KeyMetadata metadata =
        options.fetchesWriteVersion()
            ? KeyMetadata.createFromFields(
                value != null,
                attributes.isHash(),
                attributes.deadlineMillis(),
                sequence,
                Math.min(version, writeVersion),
                Math.min(Versions.toUpperBound(version), blindWriteVersion))
            : null;
    ReadResult answer =
        new ReadResult(
            value,
            attributes.isHash(),
            version,
            metadata,
            reader.readConfidence(),
            reader.readPath());
    if (attributesByAnswer == null) {
      attributesByAnswer = new IdentityHashMap<>(1);
    }
    attributesByAnswer.put(answer, attributes);
    return answer;
  }

  final void recordAnswer(byte[] key, ReadResult answer, @Nullable LeaseRequest precedingRequest) {
    VersionTracker tracker = getShard().tracker;
    if (tracker != null) {
      KeyAttributes attributes =
          attributesByAnswer == null
              ? KeyAttributes.NONE
              : attributesByAnswer.getOrDefault(answer, KeyAttributes.NONE);
      if (!isReplyLocal
          && isReplyShareable
          && tracker.recordsVersions()
          && fetchesDeadlines
          && !attributes.hasDeadline()) {
        getShard().remoteAnswers.recordRemoteAnswer(key, answer);
      }
      // A near cache cannot compute a lifetime from the Unix deadlines that MAXVALUE selects.
      boolean isCacheable =
          answer.isHash() == attributes.isHash()
              && !fetchesDeadlines
              && !options.fetchesWriteVersion();
      tracker.recordVersion(
          key,
          answer.getVersion(),
          answer.getStoredValue(),
          attributes,
          isCacheable ? precedingRequest : null);
    }
  }

  final void recordVersion(
      byte[] key, long version, byte @Nullable [] value, @Nullable LeaseRequest precedingRequest) {
    VersionTracker tracker = getShard().tracker;
    if (tracker != null) {
      tracker.recordVersion(key, version, value, precedingRequest);
    }
  }
}
