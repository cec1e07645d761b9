package dev.currant.server.request;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.update.Expiry;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.Versions;
import dev.currant.protocol.WriteFence;
import dev.currant.server.resp.Confidence;

/**
 * The options and circumstances of one command. An I/O thread reuses one instance, and a request
 * that outlives its command has a copy.
 */
public final class RequestSettings {
  public static final int NO_MAX_VALUE = Integer.MAX_VALUE;
  public static final long NO_ORIGIN_CLOCK = 0;
  static final long NO_AGED_CLOCK = Long.MAX_VALUE;
  static final long NO_WRITE_ID = 0;

  private static final int DEFAULT_BILLIONTHS = 999_000_000;
  private static final double DEFAULT_CONFIDENCE = Confidence.convertToDouble(DEFAULT_BILLIONTHS);

  public final RequestOptions options;

  /** The session: the connection's if untagged, else this request's. Results are merged into it. */
  public SessionToken token;

  public int confidenceBillionths;
  public boolean tagged;

  /**
   * Whether the request must not be forwarded, unless its slot has moved after {@link
   * #senderEpoch}.
   */
  public boolean local;

  public int senderEpoch;

  /** Whether the connection has asked for a lease. */
  public boolean usesLeases;

  /** Whether a read has asked for attributes without {@code MAXVALUE}. */
  public boolean requestsAttributes;

  /** Whether a read must not return an older version than earlier such reads in this region. */
  public boolean monotonic;

  /** Whether a {@link #monotonic} read has no token, whatever {@code hold_tokenless_reads} is. */
  boolean holdsInTakeover;

  /** Whether the command has a {@code SESSION} option. */
  public boolean explicitToken;

  /**
   * A clock that covers what the connection has seen through other nodes, except the {@link
   * ForwardedVersions} from {@link #agedSampleNanos} on; or {@link #NO_AGED_CLOCK}.
   */
  public long agedClock = NO_AGED_CLOCK;

  public long agedSampleNanos;

  /** Without {@code DEADLINE}, waiting for the connection's earlier commands is not counted. */
  public boolean explicitDeadline;

  /** Whether a local read of an uncached row fails with {@code BUSY}. */
  public boolean refusesCacheMisses;

  /** The reply has the length of a longer value instead of the value. */
  public int maxReplyValueBytes;

  /** Whether the read has the option {@code WITHMETADATA}. */
  public boolean requestsMetadata;

  /** Whether a node that answers the read must report the remaining time: {@code WITHTTL}. */
  public boolean requestsTtl;

  /** The client's {@code CLOCK}, which a forwarded request carries as {@code ORIGINCLOCK}. */
  public long originClockNanos;

  /** Identifies that clock, or is {@link #NO_ORIGIN_CLOCK}. */
  public long originClockId;

  /** Names a forwarded write for {@code CANCELWRITE}, or is {@link #NO_WRITE_ID}. */
  public long writeId;

  /** How long a pause has delayed a write at the node that forwards it, or 0. */
  public long waitedNanos;

  /** Whether this node, and not the client, has set the write's {@code BEFORE}. */
  public boolean hasImplicitBefore;

  /** The deadline that a plain write gives its row. */
  public Expiry expiry = Expiry.NONE;

  public long arrivalNanos;

  /** The I/O thread's stall count before the command can have been sent. */
  public long stallCount;

  public RequestSettings(SessionToken token) {
    this(token, new RequestOptions());
  }

  private RequestSettings(SessionToken token, RequestOptions options) {
    this.token = token;
    this.options = options;
  }

  /** Restores the options that a command has unless it gives others. */
  public void resetOptions() {
    confidenceBillionths = DEFAULT_BILLIONTHS;
    local = false;
    senderEpoch = 0;
    maxReplyValueBytes = NO_MAX_VALUE;
    requestsMetadata = false;
    requestsTtl = false;
    monotonic = false;
    holdsInTakeover = false;
    explicitToken = false;
    agedClock = NO_AGED_CLOCK;
    explicitDeadline = false;
    refusesCacheMisses = false;
    originClockId = NO_ORIGIN_CLOCK;
    writeId = NO_WRITE_ID;
    waitedNanos = 0;
    hasImplicitBefore = false;
    options.confidence = DEFAULT_CONFIDENCE;
    options.quorum = false;
    options.awaitsOwnWrites = false;
    options.seenClock = 0;
    options.tokenless = false;
    options.awaitsSettledEntries = false;
    options.bulk = false;
    options.backfill = false;
    options.ignoresLosses = false;
    options.timeoutNanos = RequestOptions.DEFAULT_TIMEOUT_NANOS;
    options.fallbackNanos = RequestOptions.NO_FALLBACK;
    options.lostNanos = 0;
    options.provenByEcho = false;
    options.afterClock = WriteFence.NO_AFTER_CLOCK;
    options.beforeClock = WriteFence.NO_BEFORE_CLOCK;
    options.maxReplacedVersion = Versions.MAX_VERSION;
    options.requestId = 0;
    options.firstAfterClock = 0;
    expiry = Expiry.NONE;
  }

  /** Takes what {@link #resetOptions} resets from {@code source}, and merges its token. */
  public void adoptOptions(RequestSettings source) {
    confidenceBillionths = source.confidenceBillionths;
    local = source.local;
    senderEpoch = source.senderEpoch;
    maxReplyValueBytes = source.maxReplyValueBytes;
    requestsMetadata = source.requestsMetadata;
    requestsTtl = source.requestsTtl;
    monotonic = source.monotonic;
    holdsInTakeover = source.holdsInTakeover;
    explicitToken = source.explicitToken;
    explicitDeadline = source.explicitDeadline;
    originClockId = source.originClockId;
    writeId = source.writeId;
    waitedNanos = source.waitedNanos;
    originClockNanos = source.originClockNanos;
    options.confidence = source.options.confidence;
    options.quorum = source.options.quorum;
    options.awaitsOwnWrites = source.options.awaitsOwnWrites;
    options.tokenless = source.options.tokenless;
    options.seenClock = source.options.seenClock;
    options.awaitsSettledEntries = source.options.awaitsSettledEntries;
    options.bulk = source.options.bulk;
    options.backfill = source.options.backfill;
    options.ignoresLosses = source.options.ignoresLosses;
    options.timeoutNanos = source.options.timeoutNanos;
    options.fallbackNanos = source.options.fallbackNanos;
    options.lostNanos = source.options.lostNanos;
    options.provenByEcho = source.options.provenByEcho;
    options.afterClock = source.options.afterClock;
    options.beforeClock = source.options.beforeClock;
    options.maxReplacedVersion = source.options.maxReplacedVersion;
    options.requestId = source.options.requestId;
    options.firstAfterClock = source.options.firstAfterClock;
    token.mergeToken(source.token);
  }

  /** Other commands can return a version before it is due, which plain reads must not await. */
  public boolean recordsForwardedVersions() {
    return !tagged && !explicitToken && confidenceBillionths > 0;
  }

  /** Raises the confidence to 1. */
  public void refuseEstimates() {
    confidenceBillionths = Confidence.roundDown(1);
    options.confidence = 1;
  }

  /** Lets a prepared read return unsettled rows, but none older than another copy has returned. */
  public void allowUnsettledRows() {
    holdsInTakeover |= options.tokenless;
    options.awaitsSettledEntries |= options.tokenless;
    options.tokenless = false;
    // The target of a forwarded read must not leave out a row that is not due yet either.
    options.seenClock = Long.MAX_VALUE;
  }

  /** Returns the deadline of work that starts at {@code nowNanos}. */
  long computeDeadlineNanos(long nowNanos) {
    return (explicitDeadline ? arrivalNanos : nowNanos) + options.timeoutNanos;
  }

  /** Returns the rest of the {@code FALLBACK} time, or {@link RequestOptions#NO_FALLBACK}. */
  long computeFallbackNanos(long nowNanos) {
    return options.hasFallback()
        ? Math.max(0, arrivalNanos + options.fallbackNanos - nowNanos)
        : RequestOptions.NO_FALLBACK;
  }

  /** Returns whether the sender needs a row's stored value, type and deadline. */
  boolean repliesWithAttributes() {
    return maxReplyValueBytes != NO_MAX_VALUE || requestsAttributes;
  }

  public RequestSettings copySettings() {
    RequestSettings copy =
        new RequestSettings(tagged ? token.copyToken() : token, options.copyOptions());
    copy.confidenceBillionths = confidenceBillionths;
    copy.tagged = tagged;
    copy.local = local;
    copy.senderEpoch = senderEpoch;
    copy.usesLeases = usesLeases;
    copy.requestsAttributes = requestsAttributes;
    copy.maxReplyValueBytes = maxReplyValueBytes;
    copy.requestsMetadata = requestsMetadata;
    copy.requestsTtl = requestsTtl;
    copy.monotonic = monotonic;
    copy.holdsInTakeover = holdsInTakeover;
    copy.explicitToken = explicitToken;
    copy.agedClock = agedClock;
    copy.agedSampleNanos = agedSampleNanos;
    copy.explicitDeadline = explicitDeadline;
    copy.refusesCacheMisses = refusesCacheMisses;
    copy.originClockId = originClockId;
    copy.originClockNanos = originClockNanos;
    copy.writeId = writeId;
    copy.waitedNanos = waitedNanos;
    copy.hasImplicitBefore = hasImplicitBefore;
    copy.expiry = expiry;
    copy.arrivalNanos = arrivalNanos;
    copy.stallCount = stallCount;
    return copy;
  }
}
