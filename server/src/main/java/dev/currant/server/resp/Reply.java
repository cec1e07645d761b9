package dev.currant.server.resp;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorReason;
import dev.currant.protocol.resp.ErrorReply;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A RESP2 reply from another node. An accessor of the wrong type throws. */
public final class Reply {
  private static final int MAX_DEPTH = 8;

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

  /** Copies the next element of {@code reader}, which {@code depth} arrays enclose. */
  static Reply readElement(RespReader reader, int depth) throws ProtocolException {
    ErrorReply error = reader.pollError();
    if (error != null) {
      return createError(error.code(), error.detail());
    }
    return switch (reader.peekType()) {
      case '*' -> new Reply(readElements(reader, depth + 1), null, null, false);
      case ':' ->
          new Reply(null, reader.readLineText().getBytes(StandardCharsets.UTF_8), null, true);
      default -> new Reply(null, reader.readValue(), null, false);
    };
  }

  private static List<Reply> readElements(RespReader reader, int depth) throws ProtocolException {
    if (depth > MAX_DEPTH) {
      throw new ProtocolException("reply has more than " + MAX_DEPTH + " nested arrays");
    }
    int elementCount = reader.readArrayLength();
    List<Reply> elements = new ArrayList<>(elementCount);
    while (elements.size() < elementCount) {
      elements.add(readElement(reader, depth));
    }
    return elements;
  }

  public static Reply createError(ErrorCode code, String detail) {
    return new Reply(null, detail.getBytes(StandardCharsets.UTF_8), code, false);
  }

  /** Returns null unless this is an error, whose detail {@link #getText} returns. */
  public @Nullable ErrorCode getErrorCode() {
    return errorCode;
  }

  public ErrorReason getReason() {
    return errorCode == null ? ErrorReason.OTHER : ErrorReason.parseDetail(getText());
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

  public boolean isArray() {
    return elements != null;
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
