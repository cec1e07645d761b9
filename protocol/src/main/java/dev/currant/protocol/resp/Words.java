package dev.currant.protocol.resp;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Parses and formats eight bytes of RESP at a time. See journal/client-cpu-time.md. */
final class Words {
  static final int NO_HEADER = -1;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = LOW_BITS << 7;
  private static final int LINE_END = '\r' | '\n' << 8;

  private Words() {}

  /**
   * Parses a line of a type byte and one to three digits, without a limit but the array's end.
   *
   * @return {@link #NO_HEADER}, or the argument of {@link #getHeaderNumber} and {@link
   *     #getHeaderBytes}
   */
  static int parseShortHeader(byte[] bytes, int index) {
    if (index > bytes.length - Long.BYTES) {
      return NO_HEADER;
    }
    long word = (long) WORD.get(bytes, index);
    int first = getDigit(word, 1);
    if (first > 9) {
      return NO_HEADER;
    } else if ((char) (word >>> 16) == LINE_END) {
      return first << 3 | 4;
    }
    int second = getDigit(word, 2);
    if (second > 9) {
      return NO_HEADER;
    } else if ((char) (word >>> 24) == LINE_END) {
      return (10 * first + second) << 3 | 5;
    }
    int third = getDigit(word, 3);
    return third <= 9 && (char) (word >>> 32) == LINE_END
        ? (100 * first + 10 * second + third) << 3 | 6
        : NO_HEADER;
  }

  static int getHeaderNumber(int packedHeader) {
    return packedHeader >>> 3;
  }

  static int getHeaderBytes(int packedHeader) {
    return packedHeader & 7;
  }

  /** Returns the index of the first line feed from {@code start} on, or else {@code end}. */
  static int findLineFeed(byte[] bytes, int start, int end) {
    int index = start;
    for (; index < end && index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      long differences = (long) WORD.get(bytes, index) ^ ('\n' * LOW_BITS);
      long zeroBytes = (differences - LOW_BITS) & ~differences & HIGH_BITS;
      if (zeroBytes != 0) {
        return Math.min(end, index + (Long.numberOfTrailingZeros(zeroBytes) >>> 3));
      }
    }
    while (index < end && bytes[index] != '\n') {
      index++;
    }
    return Math.min(end, index);
  }

  /** Returns the value of eight hex digits, or -1 if a byte is none. */
  static long parseHexDigits(byte[] bytes, int index) {
    long word = Long.reverseBytes((long) WORD.get(bytes, index));
    long letters = markRange(word | 0x20 * LOW_BITS, 'a', 'f');
    if ((word & HIGH_BITS) != 0 || (letters | markRange(word, '0', '9')) != HIGH_BITS) {
      return -1;
    }
    long digits = (word & 0x0f * LOW_BITS) + 9 * (letters >>> 7);
    digits = (digits | digits >>> 4) & 0x00ff_00ff_00ff_00ffL;
    digits = (digits | digits >>> 8) & 0x0000_ffff_0000_ffffL;
    return (digits | digits >>> 16) & 0xffff_ffffL;
  }

  /** Stores a {@code value} below 100,000,000 with leading zeros. */
  static void putEightDigits(byte[] bytes, int index, int value) {
    // Each step divides all lanes at once, by a multiplication that is exact in their range.
    long fours = value / 10_000 | (long) (value % 10_000) << 32;
    long hundreds = ((fours * 10_486) >>> 20) & 0x0000_007f_0000_007fL;
    long pairs = hundreds | (fours - 100 * hundreds) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000f_000f_000f_000fL;
    WORD.set(bytes, index, (tens | (pairs - 10 * tens) << 8) + '0' * LOW_BITS);
  }

  /** Returns over 9 for a byte that is no decimal digit. */
  private static int getDigit(long word, int byteIndex) {
    return ((int) (word >>> (8 * byteIndex)) - '0') & 0xff;
  }

  /** Sets the high bit of each byte from {@code first} to {@code last}. All must be ASCII. */
  private static long markRange(long word, char first, char last) {
    return (word + (0x80 - first) * LOW_BITS) & ~(word + (0x7f - last) * LOW_BITS) & HIGH_BITS;
  }
}
