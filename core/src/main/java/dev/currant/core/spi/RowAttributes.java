package dev.currant.core.spi;

import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Versions;
import java.util.concurrent.TimeUnit;

/**
 * What a row or a tombstone stores besides its value and version.
 *
 * @param isResult whether a sequencer wrote the row, as the outcome of a batch of atomic updates
 * @param isHash whether the value is an encoded hash, and not a string
 * @param deadlineMillis the Unix time from which the key is missing, or {@link #NO_DEADLINE}
 * @param isDeadlineFinal whether no atomic update can change the row before its deadline, so that
 *     each copy may report the expiry without another write
 * @param sequence the client's {@code SEQUENCE} number, or {@link #NO_SEQUENCE}
 * @param originalVersion on a rewrite, the version that the key got from its last write or update;
 *     otherwise {@link #NO_ORIGINAL_VERSION}
 * @param finalLeadMillis the shard's time minus the Unix time when the deadline became final;
 *     otherwise 0
 * @param blindWriteVersion on a result from feature level 3 on, see {@link #getBlindWriteVersion};
 *     otherwise {@link #NO_BLIND_WRITE_VERSION}
 */
public record RowAttributes(
    boolean isResult,
    boolean isHash,
    long deadlineMillis,
    boolean isDeadlineFinal,
    long sequence,
    long originalVersion,
    long finalLeadMillis,
    long blindWriteVersion) {
  public static final long NO_DEADLINE = KeyAttributes.NO_DEADLINE;
  public static final long NO_SEQUENCE = KeyAttributes.NO_SEQUENCE;
  public static final long NO_ORIGINAL_VERSION = -1;
  public static final long NO_BLIND_WRITE_VERSION = -1;

  /** The attributes of a plain row, the only kind that release 0.2.0 reads. */
  public static final RowAttributes NONE =
      new RowAttributes(false, false, NO_DEADLINE, false, NO_SEQUENCE);

  /** Creates the attributes of a row that is no rewrite. */
  public RowAttributes(
      boolean isResult,
      boolean isHash,
      long deadlineMillis,
      boolean isDeadlineFinal,
      long sequence) {
    this(isResult, isHash, deadlineMillis, isDeadlineFinal, sequence, NO_ORIGINAL_VERSION, 0);
  }

  /** Creates the attributes of a row that stores no blind write version. */
  public RowAttributes(
      boolean isResult,
      boolean isHash,
      long deadlineMillis,
      boolean isDeadlineFinal,
      long sequence,
      long originalVersion,
      long finalLeadMillis) {
    this(
        isResult,
        isHash,
        deadlineMillis,
        isDeadlineFinal,
        sequence,
        originalVersion,
        finalLeadMillis,
        NO_BLIND_WRITE_VERSION);
  }

  public boolean hasBlindWriteVersion() {
    return blindWriteVersion != NO_BLIND_WRITE_VERSION;
  }

  /**
   * Returns the version of the last <em>blind write</em> that the row at {@code version} includes:
   * a write or delete whose effect does not depend on the previous row. Of a result that does not
   * store it, returns an {@linkplain Versions#isUpperBound upper bound}.
   */
  public long getBlindWriteVersion(long version) {
    if (hasBlindWriteVersion()) {
      return blindWriteVersion;
    }
    return isResult ? Versions.toUpperBound(isRewrite() ? originalVersion : version) : version;
  }

  /** Returns whether the row is a result to which no client's update was applied. */
  public boolean isRewrite() {
    return originalVersion != NO_ORIGINAL_VERSION;
  }

  /** Returns the attributes that a plain write stores for {@code attributes}. */
  public static RowAttributes createFrom(KeyAttributes attributes) {
    return attributes.isEmpty()
        ? NONE
        : new RowAttributes(
            false, attributes.isHash(), attributes.deadlineMillis(), false, attributes.sequence());
  }

  public boolean isPlain() {
    return !isResult && !isHash && !hasDeadline() && !hasSequence();
  }

  public boolean hasDeadline() {
    return deadlineMillis != NO_DEADLINE;
  }

  public boolean hasSequence() {
    return sequence != NO_SEQUENCE;
  }

  /**
   * Returns the deadline in the shard's time, or {@link Long#MAX_VALUE} if there is none.
   *
   * @param shardLeadMillis the shard's time minus the Unix time now. A final deadline ignores it.
   */
  public long getDeadlineClock(long shardLeadMillis) {
    return convertToClock(deadlineMillis, isDeadlineFinal ? finalLeadMillis : shardLeadMillis);
  }

  /** Returns the deadline in the nanoseconds of a clock that is {@code leadMillis} ahead. */
  public static long convertToClock(long deadlineMillis, long leadMillis) {
    return deadlineMillis == NO_DEADLINE
        ? Long.MAX_VALUE
        : TimeUnit.MILLISECONDS.toNanos(Math.min(deadlineMillis, Long.MAX_VALUE / 2) + leadMillis);
  }

  /** See {@link #getDeadlineClock}. */
  public boolean isExpiredAt(long clock, long shardLeadMillis) {
    return getDeadlineClock(shardLeadMillis) <= clock;
  }

  public RowAttributes withResult(boolean result) {
    return new RowAttributes(
        result,
        isHash,
        deadlineMillis,
        isDeadlineFinal,
        sequence,
        result ? originalVersion : NO_ORIGINAL_VERSION,
        finalLeadMillis,
        result ? blindWriteVersion : NO_BLIND_WRITE_VERSION);
  }

  /** The deadline then passes when the shard's time reaches it. */
  public RowAttributes withFinalDeadline() {
    return new RowAttributes(
        isResult, isHash, deadlineMillis, true, sequence, originalVersion, 0, blindWriteVersion);
  }

  /** The new deadline is not final. */
  public RowAttributes withDeadline(long newDeadlineMillis) {
    return new RowAttributes(
        isResult,
        isHash,
        newDeadlineMillis,
        false,
        sequence,
        originalVersion,
        0,
        blindWriteVersion);
  }
}
