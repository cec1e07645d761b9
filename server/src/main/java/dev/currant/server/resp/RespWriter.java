package dev.currant.server.resp;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.SessionToken;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;

/** Encodes RESP2 or RESP3 into a growing array. Reused by one thread. */
public final class RespWriter {
  private static final int DEFAULT_RETAINED_BYTES = 256 << 10;
  private static final int MAX_HEADER_BYTES = 24;
  private static final byte[] RESP2_NULL = encodeText("$-1\r\n");
  private static final byte[] RESP3_NULL = encodeText("_\r\n");
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final int retainedBytes;
  private byte[] buffer = new byte[1024];
  private int size;
  private long totalBulkBytes;
  private boolean resp3;

  public RespWriter() {
    this(DEFAULT_RETAINED_BYTES);
  }

  /** {@link #clearBytes} keeps a buffer of up to {@code retainedBytes}. */
  public RespWriter(int retainedBytes) {
    this.retainedBytes = retainedBytes;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  public int getSize() {
    return size;
  }

  /** Returns the length of all strings ever copied here, including discarded ones. */
  public long getTotalBulkBytes() {
    return totalBulkBytes;
  }

  public boolean isResp3() {
    return resp3;
  }

  public void setResp3(boolean resp3) {
    this.resp3 = resp3;
  }

  /** Discards all bytes, and the memory that an unusually large reply needed. */
  public void clearBytes() {
    size = 0;
    if (buffer.length > retainedBytes) {
      buffer = new byte[DEFAULT_RETAINED_BYTES];
    }
  }

  public void truncateBytes(int newSize) {
    size = newSize;
  }

  /** Removes and returns the bytes from {@code start} on. */
  public byte[] removeBytes(int start) {
    byte[] removed = Arrays.copyOfRange(buffer, start, size);
    size = start;
    return removed;
  }

  public void writeRaw(byte[] bytes) {
    writeRaw(bytes, 0, bytes.length);
  }

  public void writeRaw(byte[] bytes, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  public void writeArrayHeader(int elementCount) {
    writeHeader('*', elementCount);
  }

  /** Starts a map, which RESP2 has as an array of alternating keys and values. */
  public void writeMapHeader(int entryCount) {
    writeHeader(resp3 ? '%' : '*', resp3 ? entryCount : 2L * entryCount);
  }

  public void writeMap(Map<String, String> fields) {
    writeMapHeader(fields.size());
    fields.forEach(
        (name, value) -> {
          writeBulk(name);
          writeBulk(value);
        });
  }

  public void writeSetHeader(int elementCount) {
    writeHeader(resp3 ? '~' : '*', elementCount);
  }

  public void writeInteger(long value) {
    writeHeader(':', value);
  }

  public void writeNull() {
    writeRaw(resp3 ? RESP3_NULL : RESP2_NULL);
  }

  /** Writes a simple string; control characters in {@code text} become spaces. */
  public void writeStatus(String text) {
    writeLine('+', text);
  }

  public void writeError(ErrorCode code, String detail) {
    writeError(code.name() + " " + detail);
  }

  /** Writes an error; control characters in {@code text} become spaces. */
  public void writeError(String text) {
    writeLine('-', text);
  }

  public void writeBulk(String text) {
    writeBulk(encodeText(text));
  }

  public void writeBulk(byte[] bytes) {
    writeBulk(bytes, 0, bytes.length);
  }

  public void writeBulk(Arguments arguments, int index) {
    writeBulk(arguments.getBuffer(), arguments.getOffset(index), arguments.getLength(index));
  }

  public void writeBulk(byte[] bytes, int offset, int length) {
    int targetOffset = reserveBulk(length);
    System.arraycopy(bytes, offset, buffer, targetOffset, length);
  }

  /** Writes a bulk string without its content, and returns the content's index in the buffer. */
  public int reserveBulk(int length) {
    totalBulkBytes += length;
    beginBulk(length);
    int offset = size;
    endLine(length);
    return offset;
  }

  /** Writes a non-negative number as a bulk string. */
  public void writeBulkNumber(long value) {
    int digitCount = countDigits(value);
    beginBulk(digitCount);
    putDigits(value, size, digitCount);
    endLine(digitCount);
  }

  /** Writes text for display, which RESP3 has as a verbatim string. */
  public void writeVerbatim(String text) {
    int start = size;
    writeBulk(resp3 ? "txt:" + text : text);
    buffer[start] = (byte) (resp3 ? '=' : '$');
  }

  /** Writes 16 lowercase hex digits as a bulk string. */
  public void writeVersion(long version) {
    beginBulk(16);
    BIG_ENDIAN_LONG.set(buffer, size, encodeHex(version >>> 32));
    BIG_ENDIAN_LONG.set(buffer, size + Long.BYTES, encodeHex(version & 0xffff_ffffL));
    endLine(16);
  }

  /** Writes a {@link Confidence} as a plain decimal without trailing zeros. */
  public void writeConfidence(int billionths) {
    if (billionths == 0 || billionths == Confidence.ONE) {
      beginBulk(1);
      buffer[size] = (byte) (billionths == 0 ? '0' : '1');
      endLine(1);
      return;
    }
    int digits = billionths;
    int digitCount = Confidence.DIGIT_COUNT;
    for (; digits % 10 == 0; digits /= 10) {
      digitCount--;
    }
    beginBulk(digitCount + 2);
    buffer[size] = '0';
    buffer[size + 1] = '.';
    putDigits(digits, size + 2, digitCount);
    endLine(digitCount + 2);
  }

  public void writeToken(SessionToken token) {
    beginBulk(token.getTextLength());
    token.writeText(buffer, size);
    endLine(token.getTextLength());
  }

  private void writeLine(char type, String text) {
    byte[] bytes = encodeText(text);
    reserveBytes(bytes.length + 3);
    buffer[size++] = (byte) type;
    for (int index = 0; index < bytes.length; index++) {
      buffer[size + index] = bytes[index] >= 0 && bytes[index] < ' ' ? (byte) ' ' : bytes[index];
    }
    endLine(bytes.length);
  }

  private void beginBulk(int length) {
    writeHeader('$', length);
    reserveBytes(length + 2);
  }

  private void writeHeader(char type, long value) {
    reserveBytes(MAX_HEADER_BYTES);
    if (value >= 0 && value < 1000) {
      putShortHeader(type, (int) value);
    } else {
      putLongHeader(type, value);
    }
  }

  /** Stores a header of up to three digits as one word. */
  private void putShortHeader(char type, int value) {
    int digitCount = value < 10 ? 1 : value < 100 ? 2 : 3;
    long digits = ((value / 100L) << 16) + ((value / 10L % 10) << 8) + value % 10 + 0x30_3030;
    long line = ((digits << 16) | ('\r' << 8) | '\n') << (8 * (6 - digitCount));
    BIG_ENDIAN_LONG.set(buffer, size, ((long) type << 56) | (line >>> 8));
    size += digitCount + 3;
  }

  private void putLongHeader(char type, long value) {
    buffer[size++] = (byte) type;
    if (value < 0) {
      buffer[size++] = '-';
    }
    int digitCount = countDigits(Math.abs(value));
    putDigits(Math.abs(value), size, digitCount);
    endLine(digitCount);
  }

  /** Ends a line whose {@code length} bytes are already in the buffer after {@link #size}. */
  private void endLine(int length) {
    int lineEnd = size + length;
    buffer[lineEnd] = '\r';
    buffer[lineEnd + 1] = '\n';
    size = lineEnd + 2;
  }

  private void putDigits(long value, int offset, int digitCount) {
    long remainder = value;
    for (int index = offset + digitCount - 1; index >= offset; index--) {
      buffer[index] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    }
  }

  private void reserveBytes(int length) {
    if (length > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(size + length, 2 * buffer.length));
    }
  }

  private static int countDigits(long value) {
    int digitCount = 1;
    for (long remainder = value; remainder >= 10; remainder /= 10) {
      digitCount++;
    }
    return digitCount;
  }

  /** Spreads the 8 nibbles of a 32-bit value over 8 bytes and converts each to its hex digit. */
  private static long encodeHex(long value) {
    long nibbles = (value | (value << 16)) & 0x0000_ffff_0000_ffffL;
    nibbles = (nibbles | (nibbles << 8)) & 0x00ff_00ff_00ff_00ffL;
    nibbles = (nibbles | (nibbles << 4)) & 0x0f0f_0f0f_0f0f_0f0fL;
    long letterFlags = ((nibbles + 0x0606_0606_0606_0606L) >>> 4) & 0x0101_0101_0101_0101L;
    return nibbles + 0x3030_3030_3030_3030L + letterFlags * ('a' - '0' - 10);
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
