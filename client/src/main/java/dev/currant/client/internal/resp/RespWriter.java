package dev.currant.client.internal.resp;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Encodes RESP commands into a growable array. Not thread-safe. */
public final class RespWriter {
  private static final int INITIAL_CAPACITY_BYTES = 64;
  private static final int MAX_RETAINED_BYTES = 4 << 20;
  private static final int MAX_HEADER_BYTES = 16;

  private byte[] buffer = new byte[INITIAL_CAPACITY_BYTES];
  private int length;

  /** Returns consecutive bulk strings, for use with {@link #writeEncoded}. */
  public static byte[] encodeArguments(String... arguments) {
    RespWriter writer = new RespWriter();
    for (String argument : arguments) {
      writer.writeArgument(argument.getBytes(StandardCharsets.UTF_8));
    }
    return writer.copyBytes();
  }

  public static byte[] encodeCommand(String... arguments) {
    RespWriter writer = new RespWriter();
    writer.writeArrayHeader(arguments.length);
    writer.writeEncoded(encodeArguments(arguments));
    return writer.copyBytes();
  }

  public void writeArrayHeader(int elementCount) {
    ensureCapacity(MAX_HEADER_BYTES);
    buffer[length++] = '*';
    writeNumberLine(elementCount);
  }

  public void writeArgument(byte[] argument) {
    writeBulkHeader(argument.length);
    System.arraycopy(argument, 0, buffer, length, argument.length);
    length += argument.length;
    writeLineEnd();
  }

  /** Writes a non-negative number as a decimal bulk string. */
  public void writeArgument(long number) {
    int digitCount = countDigits(number);
    writeBulkHeader(digitCount);
    writeNumberLine(number, digitCount);
  }

  public void writeEncoded(byte[] encoded) {
    ensureCapacity(encoded.length);
    System.arraycopy(encoded, 0, buffer, length, encoded.length);
    length += encoded.length;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  public int getLength() {
    return length;
  }

  public byte[] copyBytes() {
    return Arrays.copyOf(buffer, length);
  }

  public void clearBuffer() {
    length = 0;
    if (buffer.length > MAX_RETAINED_BYTES) {
      buffer = new byte[INITIAL_CAPACITY_BYTES];
    }
  }

  private void writeBulkHeader(int byteCount) {
    ensureCapacity(MAX_HEADER_BYTES + byteCount);
    buffer[length++] = '$';
    writeNumberLine(byteCount);
  }

  private void writeNumberLine(int number) {
    if (number < 10) {
      buffer[length++] = (byte) ('0' + number);
      writeLineEnd();
    } else {
      writeNumberLine(number, countDigits(number));
    }
  }

  private void writeNumberLine(long number, int digitCount) {
    int start = length;
    length += digitCount;
    long remainder = number;
    for (int index = length - 1; index >= start; index--) {
      buffer[index] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    }
    writeLineEnd();
  }

  private void writeLineEnd() {
    buffer[length++] = '\r';
    buffer[length++] = '\n';
  }

  private static int countDigits(long number) {
    int digitCount = 1;
    for (long bound = 10; digitCount < 19 && number >= bound; bound *= 10) {
      digitCount++;
    }
    return digitCount;
  }

  private void ensureCapacity(int additionalBytes) {
    if (length + additionalBytes > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, length + additionalBytes));
    }
  }
}
