package dev.currant.core.spi;

import dev.currant.protocol.KeyMetadata;
import dev.currant.protocol.Versions;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable copy of the visible state of one key. One thread owns it at a time. */
public class Row {
  public static final int NO_VALUE = -1;
  public static final long NOT_CACHED = -1;

  /** The highest committed version, or 0 for a key that was never written. */
  public long version;

  /** The estimator's write history of the key. Opaque to the store; 0 for a row read from disk. */
  public long writeHistory;

  /** The estimator's last mark on the row. Opaque to the store; 0 for a row read from disk. */
  public int readMark;

  /** The store's reference to the cached row, or {@link #NOT_CACHED}. */
  public long cacheHandle = NOT_CACHED;

  /** The value's length in {@link #valueBuffer}, or {@link #NO_VALUE} if deleted or missing. */
  public int valueLength = NO_VALUE;

  public byte[] valueBuffer = new byte[0];

  /** Set by the reader. Of a longer value, a store need only set {@link #valueLength}. */
  public int maxValueBytes = Integer.MAX_VALUE;

  /** Set by the reader. Treats every hash as longer than {@link #maxValueBytes}. */
  public boolean omitsHashes;

  /** Set by the reader. Disk reads with different ids take turns. */
  public long clientId;

  /** The flags of {@link RowHeader}. The next five fields are valid only with their flags. */
  private int headerFlags;

  private long deadlineMillis;
  private long sequence;
  private long originalVersion;
  private long finalLeadMillis;
  private long blindWriteVersion;

  /** A store sets the attributes before it calls {@link #reserveValue}. */
  public final void setAttributes(RowAttributes attributes) {
    setAttributes(
        RowHeader.computeFlags(attributes),
        attributes.deadlineMillis(),
        attributes.sequence(),
        attributes.originalVersion(),
        attributes.finalLeadMillis(),
        attributes.blindWriteVersion());
  }

  /** As the other overload, from the flags and fields of a {@link RowHeader}. */
  public final void setAttributes(
      int flags,
      long newDeadlineMillis,
      long newSequence,
      long newOriginalVersion,
      long newFinalLeadMillis,
      long newBlindWriteVersion) {
    headerFlags = flags;
    deadlineMillis = newDeadlineMillis;
    sequence = newSequence;
    originalVersion = newOriginalVersion;
    finalLeadMillis = newFinalLeadMillis;
    blindWriteVersion = newBlindWriteVersion;
  }

  public final void clearAttributes() {
    headerFlags = 0;
  }

  /** Allocates unless the row is plain. */
  public final RowAttributes getAttributes() {
    return isPlain()
        ? RowAttributes.NONE
        : new RowAttributes(
            isResult(),
            isHash(),
            getDeadlineMillis(),
            isDeadlineFinal(),
            getSequence(),
            getOriginalVersion(),
            getFinalLeadMillis(),
            RowHeader.hasBlindWriteVersion(headerFlags)
                ? blindWriteVersion
                : RowAttributes.NO_BLIND_WRITE_VERSION);
  }

  public final boolean isPlain() {
    return headerFlags == 0;
  }

  public final boolean isResult() {
    return RowHeader.isResult(headerFlags);
  }

  public final boolean isHash() {
    return (headerFlags & RowHeader.HASH) != 0;
  }

  public final boolean hasDeadline() {
    return (headerFlags & RowHeader.HAS_DEADLINE) != 0;
  }

  public final boolean isDeadlineFinal() {
    return (headerFlags & RowHeader.FINAL_DEADLINE) != 0;
  }

  public final long getDeadlineMillis() {
    return hasDeadline() ? deadlineMillis : RowAttributes.NO_DEADLINE;
  }

  /** See {@link RowAttributes#getDeadlineClock}. */
  public final long getDeadlineClock(long shardLeadMillis) {
    return RowAttributes.convertToClock(
        getDeadlineMillis(), isDeadlineFinal() ? getFinalLeadMillis() : shardLeadMillis);
  }

  private long getFinalLeadMillis() {
    return (headerFlags & RowHeader.HAS_FINAL_LEAD) == 0 ? 0 : finalLeadMillis;
  }

  /** See {@link RowAttributes#originalVersion}. */
  public final long getOriginalVersion() {
    return (headerFlags & RowHeader.REWRITE) == 0
        ? RowAttributes.NO_ORIGINAL_VERSION
        : originalVersion;
  }

  /** Returns the version of the key's last write or update by a client, which no rewrite raises. */
  public final long getWriteVersion() {
    return getOriginalVersion() == RowAttributes.NO_ORIGINAL_VERSION ? version : originalVersion;
  }

  public final KeyMetadata createMetadata() {
    return KeyMetadata.createFromFields(
        valueLength != NO_VALUE,
        isHash(),
        getDeadlineMillis(),
        getSequence(),
        getWriteVersion(),
        getAttributes().getBlindWriteVersion(version));
  }

  public final long getSequence() {
    return (headerFlags & RowHeader.HAS_SEQUENCE) == 0 ? RowAttributes.NO_SEQUENCE : sequence;
  }

  /** Returns true if the reader needs only the value's length. See {@link #maxValueBytes}. */
  public final boolean isValueOmitted() {
    return valueLength > maxValueBytes || (omitsHashes && isHash());
  }

  /** Returns the index for the value in the array of the last {@link #reserveValue}. */
  public int getValueOffset() {
    return 0;
  }

  /**
   * Sets {@link #valueLength} and returns the array to copy the value to. A subclass may return
   * another than {@link #valueBuffer}.
   */
  public byte[] reserveValue(int length) {
    if (valueBuffer.length < length) {
      valueBuffer = new byte[Math.max(length, 2 * valueBuffer.length)];
    }
    valueLength = length;
    return valueBuffer;
  }

  /** Takes the version, attributes and value of {@code entry}, as if read from the disk. */
  public final void copyFrom(Entry entry) {
    version = entry.getVersion();
    setAttributes(entry.getAttributes());
    writeHistory = 0;
    readMark = 0;
    cacheHandle = NOT_CACHED;
    byte[] value = entry.getValue();
    valueLength = value == null ? NO_VALUE : value.length;
    if (value != null && !isValueOmitted()) {
      System.arraycopy(value, 0, reserveValue(value.length), getValueOffset(), value.length);
    }
  }

  /** As {@link RowAttributes#withFinalDeadline}, for a deadline that is not final. */
  public final void markDeadlineFinal() {
    headerFlags |= RowHeader.FINAL_DEADLINE;
  }

  /** Turns a row that has passed its final deadline into the tombstone that reads report. */
  public final void markExpired() {
    originalVersion = getWriteVersion();
    version = Versions.computeExpiredVersion(version);
    valueLength = NO_VALUE;
    headerFlags = (headerFlags & (RowHeader.RESULT | RowHeader.HAS_SEQUENCE)) | RowHeader.REWRITE;
  }

  /** Returns a copy. The value must not be omitted. */
  public final Entry toEntry(byte[] key) {
    return new Entry(key, copyValue(), version, getAttributes());
  }

  public byte @Nullable [] copyValue() {
    return valueLength == NO_VALUE ? null : Arrays.copyOf(valueBuffer, valueLength);
  }
}
