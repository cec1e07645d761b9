package dev.currant.core.wire;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.Payload;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.spi.RowBody;
import dev.currant.core.time.Times;
import dev.currant.protocol.Limits;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What one replica says about one version, in a stream or a quorum reply.
 *
 * @param voted whether the sender has flushed the entry and votes for it
 * @param committed whether the sender knows that the entry is on W disks
 * @param maturityNanos on the sender's monotonic clock, when the vote may count toward an
 *     acknowledgement
 * @param firmNanos the same, for an acknowledgement that has the votes of all N; at most {@code
 *     maturityNanos}
 * @param dueBounds null unless the sender uses due times
 * @param payload the keys and values, or null if the receiver has them or they do not fit
 */
public record EntryRecord(
    long version,
    boolean voted,
    boolean committed,
    long maturityNanos,
    long firmNanos,
    @Nullable DueBounds dueBounds,
    @Nullable Payload payload)
    implements StreamRecord {
  public static final int MAX_ENCODED_BYTES = 56 + Limits.MAX_KEY_BYTES + RowBody.MAX_BYTES;

  private static final int VOTED = 1;
  private static final int COMMITTED = 2;
  private static final int HAS_KEY = 4;
  private static final int HAS_BODY = 8;
  private static final int HAS_BATCH = 16;
  private static final int HAS_FIRM_TIME = 32;
  private static final int HAS_DUE_BOUNDS = 128;

  /** Creates a record that says nothing about a due time. */
  public EntryRecord(
      long version,
      boolean voted,
      boolean committed,
      long maturityNanos,
      long firmNanos,
      @Nullable Payload payload) {
    this(version, voted, committed, maturityNanos, firmNanos, null, payload);
  }

  /** Creates a record whose vote, if any, counts at once among the votes of all N. */
  public EntryRecord(
      long version,
      boolean voted,
      boolean committed,
      long maturityNanos,
      @Nullable Payload payload) {
    this(version, voted, committed, maturityNanos, Times.DISTANT_PAST, payload);
  }

  public boolean hasDueTime() {
    return dueBounds != null && dueBounds.hasDueTime();
  }

  public boolean hasFirmTime() {
    return firmNanos != Times.DISTANT_PAST;
  }

  public EntryRecord dropPayload() {
    return replacePayload(null);
  }

  /** Returns a record that reports {@code version} as committed, without a vote. */
  public static EntryRecord createCommittedNotice(long version) {
    return new EntryRecord(version, false, true, Times.DISTANT_FUTURE, null);
  }

  /**
   * As the other overload. Without a vote, the maturity is only the origin of the encoded bounds.
   */
  public static EntryRecord createCommittedNotice(long version, DueBounds dueBounds) {
    return new EntryRecord(
        version, false, true, dueBounds.latestNanos(), Times.DISTANT_PAST, dueBounds, null);
  }

  /** Describes a pending entry, with a vote, if any, that says nothing about when it counts. */
  public static EntryRecord createUntimed(Payload payload, boolean voted) {
    return new EntryRecord(payload.getVersion(), voted, false, Times.DISTANT_FUTURE, payload);
  }

  public boolean isTimedVote() {
    return voted && maturityNanos != Times.DISTANT_FUTURE;
  }

  public EntryRecord replacePayload(@Nullable Payload newPayload) {
    return new EntryRecord(
        version, voted, committed, maturityNanos, firmNanos, dueBounds, newPayload);
  }

  @Override
  public int getEncodedBytes() {
    int bytes = 1 + (hasFirmTime() ? 3 : 2) * Long.BYTES;
    bytes += dueBounds == null ? 0 : dueBounds.getEncodedBytes();
    if (payload instanceof EntryBatch batch) {
      bytes += Long.BYTES + batch.getRows().getEncodedBytes();
    } else if (payload instanceof Entry entry) {
      int descriptor = RowBody.computeDescriptor(entry);
      bytes += Integer.BYTES + entry.getKey().length;
      bytes +=
          descriptor == RowBody.PLAIN_TOMBSTONE ? 0 : Integer.BYTES + RowBody.getSize(descriptor);
    }
    return bytes;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    Entry entry = payload instanceof Entry single ? single : null;
    int descriptor = entry == null ? RowBody.PLAIN_TOMBSTONE : RowBody.computeDescriptor(entry);
    boolean hasBody = descriptor != RowBody.PLAIN_TOMBSTONE;
    int flags = (voted ? VOTED : 0) | (committed ? COMMITTED : 0);
    flags |= (entry == null ? 0 : HAS_KEY) | (hasBody ? HAS_BODY : 0);
    flags |= payload instanceof EntryBatch ? HAS_BATCH : 0;
    flags |= hasFirmTime() ? HAS_FIRM_TIME : 0;
    flags |= dueBounds == null ? 0 : HAS_DUE_BOUNDS;
    buffer.put((byte) flags).putLong(version).putLong(maturityNanos);
    if (hasFirmTime()) {
      buffer.putLong(firmNanos);
    }
    if (dueBounds != null) {
      dueBounds.encodeTo(buffer, maturityNanos);
    }
    if (payload instanceof EntryBatch batch) {
      batch.getRows().encodeTo(buffer.putLong(batch.getStagingId()));
    }
    if (entry != null) {
      buffer.putInt(entry.getKey().length).put(entry.getKey());
      if (hasBody) {
        RowBody.writeBody(entry, buffer.putInt(descriptor));
      }
    }
  }

  public static EntryRecord decodeFrom(ByteBuffer buffer) {
    int flags = buffer.get();
    long version = buffer.getLong();
    long maturityNanos = buffer.getLong();
    long firmNanos = (flags & HAS_FIRM_TIME) == 0 ? Times.DISTANT_PAST : buffer.getLong();
    DueBounds dueBounds =
        (flags & HAS_DUE_BOUNDS) == 0 ? null : DueBounds.decodeFrom(buffer, maturityNanos);
    Payload payload = null;
    if ((flags & HAS_BATCH) != 0) {
      long stagingId = buffer.getLong();
      payload = new EntryBatch(RowBatch.decodeFrom(buffer), stagingId, version);
    } else if ((flags & HAS_KEY) != 0) {
      byte[] key = decodeBytes(buffer);
      int descriptor = (flags & HAS_BODY) == 0 ? RowBody.PLAIN_TOMBSTONE : buffer.getInt();
      payload = RowBody.readEntry(key, version, descriptor, buffer);
    }
    return new EntryRecord(
        version,
        (flags & VOTED) != 0,
        (flags & COMMITTED) != 0,
        maturityNanos,
        firmNanos,
        dueBounds,
        payload);
  }

  /** Reads a length and that many bytes. */
  public static byte[] decodeBytes(ByteBuffer buffer) {
    int length = buffer.getInt();
    if (length < 0 || length > buffer.remaining()) {
      throw new IllegalArgumentException(
          "length " + length + " exceeds the remaining " + buffer.remaining() + " bytes");
    }
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }
}
