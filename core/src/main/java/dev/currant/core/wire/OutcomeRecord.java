package dev.currant.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.core.time.Times;
import java.nio.ByteBuffer;

/**
 * The sequencer's answer to an {@link AttemptRecord}.
 *
 * @param version the version of the row or result on which the outcome rests, or 0
 * @param dueNanos on the sender's monotonic clock, when the client may get the replies
 * @param body the replies in the form of {@code UpdateCodec}, or an error message
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record OutcomeRecord(long attemptId, Kind kind, long version, long dueNanos, byte[] body)
    implements StreamRecord {
  /** The version of a {@link Kind#BUSY} after which the sender should repeat the attempt. */
  public static final long TEMPORARY_BUSY_VERSION = 1;

  static final byte TAG = 0x48;
  private static final Kind[] KINDS = Kind.values();

  /** The ordinals are part of the peer protocol. */
  public enum Kind {
    /** The row at the version is committed, and the body has the replies. */
    ANSWERED,
    /** The attempt is in no result, and may be repeated. */
    REFUSED,
    /** As {@link #REFUSED}, because of an overload. */
    BUSY,
    /** The attempt is in the result at the version, which was not acknowledged. */
    UNCONFIRMED,
    /** The receipts do not show whether an earlier attempt has applied. */
    UNDECIDABLE,
    /** As {@link #REFUSED}, until the clock reaches the version, which is a final deadline. */
    DEFERRED
  }

  public static OutcomeRecord createFailure(
      long attemptId, Kind kind, long version, String message) {
    return new OutcomeRecord(attemptId, kind, version, Times.DISTANT_PAST, message.getBytes(UTF_8));
  }

  public String getMessage() {
    return new String(body, UTF_8);
  }

  @Override
  public int getEncodedBytes() {
    return 2 + 3 * Long.BYTES + Integer.BYTES + body.length;
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void encodeTo(ByteBuffer buffer) {
    buffer
        .put(TAG)
        .putLong(attemptId)
        .put((byte) kind.ordinal())
        .putLong(version)
        .putLong(dueNanos);
    buffer.putInt(body.length).put(body);
  }

  static OutcomeRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new OutcomeRecord(
        buffer.getLong(),
        KINDS[buffer.get()],
        buffer.getLong(),
        buffer.getLong(),
        EntryRecord.decodeBytes(buffer));
  }
}
