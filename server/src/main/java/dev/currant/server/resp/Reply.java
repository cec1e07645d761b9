package dev.currant.server.resp;

import dev.currant.protocol.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A RESP2 reply from another node. An accessor of the wrong type throws. */
public final class Reply {
  private final @Nullable List<Reply> elements;
  private final byte @Nullable [] bytes;
  private final @Nullable ErrorCode errorCode;
  private final boolean integer;

  private Reply(
      @Nullable List<Reply> elements,
      byte @Nullable [] bytes,
      @Nullable ErrorCode errorCode,
      boolean integer) {
    this.elements = elements;
    this.bytes = bytes;
    this.errorCode = errorCode;
    this.integer = integer;
  }

  static Reply createArray(List<Reply> elements) {
    return new Reply(elements, null, null, false);
  }

  /** Represents a bulk string, a simple string, or nil. */
  static Reply createString(byte @Nullable [] bytes) {
    return new Reply(null, bytes, null, false);
  }

  static Reply createInteger(byte[] digits) {
    return new Reply(null, digits, null, true);
  }

  public static Reply createError(ErrorCode code, String detail) {
    return new Reply(null, detail.getBytes(StandardCharsets.UTF_8), code, false);
  }

  /** Returns null unless this is an error, whose detail {@link #getText} returns. */
  public @Nullable ErrorCode getErrorCode() {
    return errorCode;
  }

  public List<Reply> getElements() {
    if (elements == null) {
      throw new IllegalArgumentException("reply is not an array");
    }
    return elements;
  }

  public Reply getElement(int index) {
    if (index >= getElements().size()) {
      throw new IllegalArgumentException("reply has no element " + index);
    }
    return getElements().get(index);
  }

  /** Returns true for an integer, whose digits {@link #getText} returns. */
  public boolean isInteger() {
    return integer;
  }

  public boolean isNil() {
    return elements == null && bytes == null;
  }

  public byte[] getBytes() {
    if (bytes == null) {
      throw new IllegalArgumentException("reply is not a string");
    }
    return bytes;
  }

  public String getText() {
    return new String(getBytes(), StandardCharsets.UTF_8);
  }
}
