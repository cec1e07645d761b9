package dev.currant.core.update;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Limits;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of evaluating one {@link Update}.
 *
 * @param version the key's version after the update
 * @param number the update's numeric result, or the number that its error message names
 * @param value the key's previous value, if {@link Update#returnsValue}
 */
@SuppressWarnings("ArrayRecordComponent") // No holder modifies the array.
public record UpdateReply(long version, Status status, long number, byte @Nullable [] value) {
  /** Only {@link #APPLIED} changes the row. The ordinals are part of the peer protocol. */
  public enum Status {
    APPLIED(null, ""),
    /** A condition of Valkey's did not hold, or there was nothing to change. */
    SKIPPED(null, ""),
    WRONG_TYPE(ErrorCode.WRONGTYPE, "Operation against a key holding the wrong kind of value"),
    NOT_INTEGER(ErrorCode.ERR, "value is not an integer or out of range"),
    FIELD_NOT_INTEGER(ErrorCode.ERR, "hash value is not an integer"),
    OVERFLOW(ErrorCode.ERR, "increment or decrement would overflow"),
    HASH_TOO_LARGE(
        ErrorCode.ERR, "the hash would have %d bytes; the limit is " + Limits.MAX_VALUE_BYTES),
    BELOW_MINIMUM(ErrorCode.CONFLICT, "the result would be below MIN; the value is %d"),
    ABOVE_MAXIMUM(ErrorCode.CONFLICT, "the result would be above MAX; the value is %d"),
    VERSION_MISMATCH(ErrorCode.CONFLICT, "IFVERSION does not match; the key's version is %016x"),
    SEQUENCE_NOT_ABOVE(ErrorCode.CONFLICT, "SEQUENCE is not above the key's sequence number %d"),
    /** The reply to {@link Update.Read} for a string or a missing key. */
    READ_STRING(null, ""),
    READ_HASH(null, "");

    private final @Nullable ErrorCode errorCode;
    private final String errorFormat;

    Status(@Nullable ErrorCode errorCode, String errorFormat) {
      this.errorCode = errorCode;
      this.errorFormat = errorFormat;
    }

    /** Returns null unless the client gets an error reply. */
    public @Nullable ErrorCode getErrorCode() {
      return errorCode;
    }

    /** Returns the text that follows the error code, for a reply with {@code number}. */
    public String formatError(long number) {
      return String.format(Locale.ROOT, errorFormat, number);
    }
  }

  public UpdateReply withVersion(long newVersion) {
    return new UpdateReply(newVersion, status, number, value);
  }

  /** Returns whether this answers an {@link Update.Read}. */
  public boolean isRead() {
    return status == Status.READ_STRING || status == Status.READ_HASH;
  }

  /** Returns whether the update changed the row. */
  public boolean isApplied() {
    return status == Status.APPLIED;
  }
}
