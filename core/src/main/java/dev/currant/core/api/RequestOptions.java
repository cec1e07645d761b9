package dev.currant.core.api;

import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowAttributes;
import dev.currant.protocol.Versions;
import dev.currant.protocol.WriteFence;
import org.jspecify.annotations.Nullable;

/** The options of one read or write. Mutable for reuse; the replica copies what it keeps. */
public final class RequestOptions {
  public static final double DEFAULT_CONFIDENCE = 0.999;
  public static final long DEFAULT_TIMEOUT_NANOS = 1_000_000_000;
  public static final long NO_FALLBACK = Long.MAX_VALUE;

  /** The required confidence p, from 0 to 1. Reads only. */
  public double confidence = DEFAULT_CONFIDENCE;

  /** Whether to read N-W+1 replicas regardless of the gate. Reads only. */
  public boolean quorum;

  /**
   * Whether a {@link #quorum} read also waits for this replica's own pending writes. Those are not
   * acknowledged yet, but another copy may already have returned them.
   */
  public boolean awaitsOwnWrites;

  /** Whether a read returns the stored row even after its deadline, as a sequencer needs. */
  public boolean includesExpiredRows;

  /**
   * Whether the client passes no token, so that its next read may be at any copy. The read then
   * returns only settled rows, and waits for pending entries that may be settled at another copy.
   */
  public boolean tokenless;

  /**
   * Whether the read waits for the same pending entries as a {@link #tokenless} one, although it
   * may return an unsettled row.
   */
  public boolean awaitsSettledEntries;

  /** Whether an answer is one read of a client, and so moves earlier ones out of their window. */
  public boolean renewsErrorBudget = true;

  /** If not null, it takes the answers that would otherwise renew the error budget at once. */
  public @Nullable DeferredAnswers deferredAnswers;

  /** Whether the write yields to reads and to other writes. Writes only. */
  public boolean bulk;

  /** Whether the write gets a version below that of every write without this option. */
  public boolean backfill;

  /** Whether a backfill may write to a slot that was erased or recovered by force. */
  public boolean ignoresLosses;

  /** What a single write stores besides its value. A batch has attributes for each row. */
  public RowAttributes attributes = RowAttributes.NONE;

  /** If positive, a single write's deadline is its stamp plus this time. */
  public long ttlMillis;

  /** The time limit, from the moment at which the replica is handed the request. */
  public long timeoutNanos = DEFAULT_TIMEOUT_NANOS;

  /** After this time, a read of a key proceeds at confidence 0. Or {@link #NO_FALLBACK}. */
  public long fallbackNanos = NO_FALLBACK;

  /** Whether the read has fallen back. See {@link #copyAsFallback}. */
  public boolean isFallback;

  /** Whether the sender tries the region's voter before a read replica that is cut off. */
  public boolean senderPrefersVoter;

  /** The highest clock in the session token among the regions other than this replica's, or 0. */
  public long sessionClock;

  /**
   * A {@link #tokenless} read includes every visible row that is stamped up to this clock, even if
   * it is not due yet, because an earlier read of the session may have returned it.
   */
  public long seenClock;

  /** How much time the local clock may have lost, or 0 without a client clock. */
  public long lostNanos;

  /**
   * Whether every write that was acknowledged before the request was sent is visible or pending
   * here, whatever {@link #lostNanos} is.
   */
  public boolean provenByEcho;

  /** A write is refused unless its version is at least this clock. See {@link WriteFence}. */
  public long afterClock = WriteFence.NO_AFTER_CLOCK;

  /** A write is refused unless its version is below this clock. */
  public long beforeClock = WriteFence.NO_BEFORE_CLOCK;

  /** Identifies a group of updates across its attempts, or is 0. Updates only. */
  public long requestId;

  /**
   * On a retry of updates, the {@link #afterClock} of their first attempt, or else 0. The retry's
   * own {@link #afterClock} must be at least the {@link #beforeClock} of every earlier attempt.
   */
  public long firstAfterClock;

  /** A write is refused if its key has a higher version. A batch must keep the default. */
  public long maxReplacedVersion = Versions.MAX_VERSION;

  /**
   * If not 0, a single write has waited this long before its submission, and its client may have
   * timed out. It is refused if the replica knows a version of its key from that time or later.
   */
  public long delayNanos;

  /**
   * If not 0, each peer that answers a {@link #quorum} read reserves the key for this stamp first.
   */
  public long reservedStamp;

  /** See {@link Row#maxValueBytes}. For {@link ReplicaReader#readAsync} only. */
  public int maxValueBytes = Integer.MAX_VALUE;

  /** See {@link Row#clientId}. Reads only. */
  public long clientId;

  /**
   * Whether a cache miss waits for the disk beyond its timeout. That slows a pipeline down, whose
   * client rarely handles errors. Reads only.
   */
  public boolean awaitsSlowDisk;

  /** Returns whether the read must include every row that is settled at another copy. */
  public boolean includesSettledRows() {
    return tokenless || awaitsSettledEntries;
  }

  /** Returns whether the read may still fall back. At confidence 0, that would change nothing. */
  public boolean hasFallback() {
    return fallbackNanos < timeoutNanos && (confidence > 0 || quorum);
  }

  /** Returns whether the read can succeed in an isolated region. */
  public boolean acceptsUnprovenRow() {
    return hasFallback() || isUngated();
  }

  /** Returns whether the read takes the local row at any gap. */
  public boolean isUngated() {
    return confidence == 0 && !quorum;
  }

  /** Sets {@code target} to the options with which this read falls back, and returns it. */
  public RequestOptions copyAsFallback(RequestOptions target) {
    copyTo(target);
    target.isFallback = true;
    target.confidence = 0;
    target.quorum = false;
    target.awaitsOwnWrites = false;
    target.tokenless = false;
    target.awaitsSettledEntries = false;
    target.renewsErrorBudget = false;
    return target;
  }

  public RequestOptions copyOptions() {
    return copyTo(new RequestOptions());
  }

  private RequestOptions copyTo(RequestOptions copy) {
    copy.confidence = confidence;
    copy.quorum = quorum;
    copy.renewsErrorBudget = renewsErrorBudget;
    copy.deferredAnswers = deferredAnswers;
    copy.awaitsOwnWrites = awaitsOwnWrites;
    copy.tokenless = tokenless;
    copy.awaitsSettledEntries = awaitsSettledEntries;
    copy.bulk = bulk;
    copy.backfill = backfill;
    copy.ignoresLosses = ignoresLosses;
    copy.attributes = attributes;
    copy.ttlMillis = ttlMillis;
    copy.includesExpiredRows = includesExpiredRows;
    copy.timeoutNanos = timeoutNanos;
    copy.fallbackNanos = fallbackNanos;
    copy.isFallback = isFallback;
    copy.senderPrefersVoter = senderPrefersVoter;
    copy.sessionClock = sessionClock;
    copy.seenClock = seenClock;
    copy.lostNanos = lostNanos;
    copy.provenByEcho = provenByEcho;
    copy.afterClock = afterClock;
    copy.beforeClock = beforeClock;
    copy.requestId = requestId;
    copy.firstAfterClock = firstAfterClock;
    copy.maxReplacedVersion = maxReplacedVersion;
    copy.delayNanos = delayNanos;
    copy.reservedStamp = reservedStamp;
    copy.maxValueBytes = maxValueBytes;
    copy.clientId = clientId;
    copy.awaitsSlowDisk = awaitsSlowDisk;
    return copy;
  }
}
