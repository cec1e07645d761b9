package dev.currant.protocol.resp;

import dev.currant.protocol.LeaseGrant;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.SessionToken;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A cursor over one reply that {@link ReplyBuffer} found to be complete. Not thread-safe. */
public final class RespReader {
  /** Throws {@link IllegalArgumentException} for a malformed or foreign token. */
  public interface TokenDecoder {
    void decodeText(byte[] bytes, int start, int end);
  }

  private static final int VERSION_DIGIT_COUNT = 16;
  private static final int MAX_LONG_DIGIT_COUNT = 19;

  /** A decimal of up to this many digits and its power of ten are both exact in a double. */
  private static final int MAX_EXACT_DIGIT_COUNT = 15;

  private byte[] buffer = new byte[0];
  private int position;
  private int limit;
  private int stringStart;
  private int stringEnd;

  static long parseDigits(byte[] bytes, int start, int end) throws ProtocolException {
    if (end <= start || end - start > MAX_LONG_DIGIT_COUNT) {
      throw new ProtocolException("expected a number of 1 to 19 digits");
    }
    long number = 0;
    for (int index = start; index < end; index++) {
      int digit = bytes[index] - '0';
      if (digit < 0 || digit > 9) {
        throw new ProtocolException("expected a decimal digit, found byte " + bytes[index]);
      }
      number = number * 10 + digit;
    }
    // 19 digits are below 2^64, so an overflow sets the sign bit.
    if (number < 0) {
      throw new ProtocolException("expected a number below 2^63");
    }
    return number;
  }

  public void startReply(byte[] replyBuffer, int start, int end) {
    buffer = replyBuffer;
    position = start;
    limit = end;
  }

  public int readArrayLength() throws ProtocolException {
    return (int) readNumberLine('*');
  }

  public void expectArray(int expectedLength) throws ProtocolException {
    int length = readArrayLength();
    if (length != expectedLength) {
      throw new ProtocolException("expected " + expectedLength + " elements, found " + length);
    }
  }

  /** Reads an integer from 0 to 2^63-1. */
  public long readInteger() throws ProtocolException {
    return readNumberLine(':');
  }

  /** As {@link #readInteger}, for the whole range of {@code long}. */
  public long readSignedInteger() throws ProtocolException {
    if (peekType() != ':') {
      throw new ProtocolException("expected RESP type :, found " + (char) peekType());
    }
    try {
      return Long.parseLong(readLineText());
    } catch (NumberFormatException exception) {
      throw new ProtocolException("expected a 64-bit integer: " + exception.getMessage());
    }
  }

  /** Consumes the next element if it is an error, and otherwise returns null. */
  public @Nullable ErrorReply pollError() throws ProtocolException {
    return peekType() == '-' ? ErrorReply.parseText(readLineText()) : null;
  }

  /**
   * Consumes an element of one line, such as a signed integer, and returns the text after its type.
   */
  public String readLineText() {
    readLine();
    return decodeString();
  }

  public String readText() throws ProtocolException {
    readString();
    return decodeString();
  }

  public byte[] readBytes() throws ProtocolException {
    readString();
    return Arrays.copyOfRange(buffer, stringStart, stringEnd);
  }

  public long readDecimalString() throws ProtocolException {
    readString();
    return parseDigits(buffer, stringStart, stringEnd);
  }

  public long readVersion() throws ProtocolException {
    readString();
    if (stringEnd - stringStart == VERSION_DIGIT_COUNT) {
      long highHalf = Words.parseHexDigits(buffer, stringStart);
      long lowHalf = Words.parseHexDigits(buffer, stringStart + Long.BYTES);
      if ((highHalf | lowHalf) >= 0) {
        return highHalf << Integer.SIZE | lowHalf;
      }
    }
    throw new ProtocolException("version is not 16 hex digits");
  }

  public LeaseGrant readLeaseGrant() throws ProtocolException {
    expectArray(6);
    return new LeaseGrant(
        readInteger() != 0,
        readInteger(),
        readVersion(),
        LeaseGrant.decodeHashes(readBytes()),
        LeaseGrant.decodeHashes(readBytes()),
        readVersion());
  }

  /** Passes the text of a session token to {@code decoder}. */
  public void readTokenWith(TokenDecoder decoder) throws ProtocolException {
    readString();
    try {
      decoder.decodeText(buffer, stringStart, stringEnd);
    } catch (IllegalArgumentException exception) {
      throw new ProtocolException(exception.getMessage());
    }
  }

  /** Replaces the clocks of {@code token} with those of the next element. */
  public void readToken(SessionToken token) throws ProtocolException {
    token.clearClocks();
    readTokenWith((bytes, start, end) -> token.mergeText(bytes, start, end - start));
  }

  public byte @Nullable [] readValue() throws ProtocolException {
    if (peekType() == '$' && buffer[position + 1] == '-') {
      readLine();
      return null;
    }
    return readBytes();
  }

  public double readConfidence() throws ProtocolException {
    readString();
    int fractionStart = stringStart + 2;
    if (stringEnd < fractionStart) {
      return parseDigits(buffer, stringStart, stringEnd);
    }
    if (buffer[stringStart + 1] != '.' || stringEnd - fractionStart > MAX_EXACT_DIGIT_COUNT) {
      try {
        return Double.parseDouble(decodeString());
      } catch (NumberFormatException exception) {
        throw new ProtocolException("confidence is not a decimal number");
      }
    }
    double scale = 1;
    for (int index = fractionStart; index < stringEnd; index++) {
      scale *= 10;
    }
    return parseDigits(buffer, stringStart, stringStart + 1)
        + parseDigits(buffer, fractionStart, stringEnd) / scale;
  }

  public ReadPath readPath() throws ProtocolException {
    readString();
    return switch (buffer[stringStart]) {
      case 'w' -> ReadPath.WATERMARK;
      case 'e' -> ReadPath.ESTIMATE;
      case 'q' -> ReadPath.QUORUM;
      case 'f' -> ReadPath.FALLBACK;
      default -> throw new ProtocolException("unknown read path");
    };
  }

  /** Consumes a bulk or simple string, and sets {@code stringStart} and {@code stringEnd}. */
  private void readString() throws ProtocolException {
    if (peekType() == '+') {
      readLine();
      return;
    }
    int byteCount = (int) readNumberLine('$');
    stringStart = position;
    stringEnd = position + byteCount;
    position = stringEnd + 2;
  }

  private long readNumberLine(char expectedType) throws ProtocolException {
    if (peekType() != expectedType) {
      throw new ProtocolException(
          "expected RESP type " + expectedType + ", found " + (char) peekType());
    }
    int packedHeader = Words.parseShortHeader(buffer, position);
    if (packedHeader != Words.NO_HEADER) {
      position += Words.getHeaderBytes(packedHeader);
      return Words.getHeaderNumber(packedHeader);
    }
    readLine();
    return parseDigits(buffer, stringStart, stringEnd);
  }

  private void readLine() {
    stringStart = position + 1;
    int lineEnd = Words.findLineFeed(buffer, stringStart, limit);
    stringEnd = Math.max(stringStart, lineEnd - 1);
    position = lineEnd + 1;
  }

  public byte peekType() throws ProtocolException {
    if (position >= limit) {
      throw new ProtocolException("reply has too few elements");
    }
    return buffer[position];
  }

  private String decodeString() {
    return new String(buffer, stringStart, stringEnd - stringStart, StandardCharsets.UTF_8);
  }
}
