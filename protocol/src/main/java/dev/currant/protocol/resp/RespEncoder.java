package dev.currant.protocol.resp;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Encodes arrays and bulk strings, and so commands, into a growing array. The server extends it by
 * the types of replies. Reused by one thread.
 */
public class RespEncoder {
  protected static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int DEFAULT_RETAINED_BYTES = 256 << 10;
  private static final int MAX_HEADER_BYTES = 24;

  protected byte[] buffer = new byte[1024];
  protected int size;
  private final int retainedBytes;
  private long totalBulkBytes;

  public RespEncoder() {
    this(DEFAULT_RETAINED_BYTES);
  }

  /** {@link #clearBytes} keeps a buffer of up to {@code retainedBytes}. */
  public RespEncoder(int retainedBytes) {
    this.retainedBytes = retainedBytes;
  }

  /** Returns consecutive bulk strings, for use with {@link #writeRaw}. */
  public static byte[] encodeArguments(String... arguments) {
    RespEncoder encoder = new RespEncoder();
    for (String argument : arguments) {
      encoder.writeBulk(argument);
    }
    return encoder.removeBytes(0);
  }

  public static byte[] encodeCommand(String... arguments) {
    RespEncoder encoder = new RespEncoder();
    encoder.writeArrayHeader(arguments.length);
    encoder.writeRaw(encodeArguments(arguments));
    return encoder.removeBytes(0);
  }

  public final byte[] getBuffer() {
    return buffer;
  }

  public final int getSize() {
    return size;
  }

  /** Returns the length of all strings ever copied here, including discarded ones. */
  public final long getTotalBulkBytes() {
    return totalBulkBytes;
  }

  /** Discards all bytes, and the memory that an unusually large reply needed. */
  public final void clearBytes() {
    size = 0;
    if (buffer.length > retainedBytes) {
      buffer = new byte[DEFAULT_RETAINED_BYTES];
    }
  }

  public final void truncateBytes(int newSize) {
    size = newSize;
  }

  /** Removes and returns the bytes from {@code start} on. */
  public final byte[] removeBytes(int start) {
    byte[] removed = Arrays.copyOfRange(buffer, start, size);
    size = start;
    return removed;
  }

  public final void writeRaw(byte[] bytes) {
    writeRaw(bytes, 0, bytes.length);
  }

  public final void writeRaw(byte[] bytes, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  public final void writeArrayHeader(int elementCount) {
    writeHeader('*', elementCount);
  }

  public final void writeBulk(String text) {
    writeBulk(text.getBytes(StandardCharsets.UTF_8));
  }

  public final void writeBulk(byte[] bytes) {
    writeBulk(bytes, 0, bytes.length);
  }

  public final void writeBulk(byte[] bytes, int offset, int length) {
    int targetOffset = reserveBulk(length);
    System.arraycopy(bytes, offset, buffer, targetOffset, length);
  }

  /** Writes a bulk string without its content, and returns the content's index in the buffer. */
  public final int reserveBulk(int length) {
    totalBulkBytes += length;
    beginBulk(length);
    int offset = size;
    endLine(length);
    return offset;
  }

  /** Writes a non-negative number as a bulk string. */
  public final void writeBulkNumber(long value) {
    int digitCount = countDigits(value);
    beginBulk(digitCount);
    putDigits(value, size, digitCount);
    endLine(digitCount);
  }

  protected final void beginBulk(int length) {
    writeHeader('$', length);
    reserveBytes(length + 2);
  }

  protected final void writeHeader(char type, long value) {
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
    if (value == Long.MIN_VALUE) {
      // It has no absolute value, but its last 18 digits do.
      buffer[size++] = '9';
      value %= 1_000_000_000_000_000_000L;
    }
    int digitCount = countDigits(Math.abs(value));
    putDigits(Math.abs(value), size, digitCount);
    endLine(digitCount);
  }

  /** Ends a line whose {@code length} bytes are already in the buffer after {@link #size}. */
  protected final void endLine(int length) {
    int lineEnd = size + length;
    buffer[lineEnd] = '\r';
    buffer[lineEnd + 1] = '\n';
    size = lineEnd + 2;
  }

  protected final void putDigits(long value, int offset, int digitCount) {
    long remainder = value;
    int index = offset + digitCount - 1;
    for (; index - offset >= Long.BYTES - 1; index -= Long.BYTES) {
      Words.putEightDigits(buffer, index - (Long.BYTES - 1), (int) (remainder % 100_000_000));
      remainder /= 100_000_000;
    }
    for (; index >= offset; index--) {
      buffer[index] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    }
  }

  protected final void reserveBytes(int length) {
    if (length > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(size + length, 2 * buffer.length));
    }
  }

  private static int countDigits(long value) {
    int digitCount = 1;
    for (long bound = 10; digitCount < 19 && value >= bound; bound *= 10) {
      digitCount++;
    }
    return digitCount;
  }
}
