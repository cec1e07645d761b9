package dev.currant.storage.compression;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Maps 12-bit codes to symbols. The first 256 codes are the single bytes, so any table encodes any
 * value. An encoding has no terminator: decoding needs the value's length, and truncates the last
 * symbol to it. Immutable. See journal/cache-compression.md.
 */
public final class SymbolTable {
  /** Has no symbol of several bytes, and so compresses nothing. */
  public static final SymbolTable EMPTY = new SymbolTable(List.of());

  static final int CODE_BITS = 12;
  static final int CODE_COUNT = 1 << CODE_BITS;
  static final int BYTE_CODE_COUNT = 256;

  private static final int CODE_MASK = CODE_COUNT - 1;

  /** The decoder loads one word for this many codes. */
  private static final int CODES_PER_STEP = 4;

  private static final int BYTES_PER_STEP = CODES_PER_STEP * CODE_BITS / Byte.SIZE;

  /** Symbols of at least these lengths are found by the hash of a prefix of that length. */
  private static final int LONG_PREFIX_BYTES = 8;

  private static final int MEDIUM_PREFIX_BYTES = 5;
  private static final int SHORT_PREFIX_BYTES = 3;
  private static final int PAIR_BYTES = 2;
  private static final int BUCKET_BITS = 15;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** In a bucket. The symbol with this code is one byte, which needs no bucket. */
  private static final char NO_CODE = 0;

  private static final ValueLayout.OfLong CODE_WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The low and the high word of each code's symbol. */
  private final long[] words = new long[2 * CODE_COUNT];

  /** At least 1, also for unused codes, so that decoding arbitrary bytes terminates. */
  private final byte[] lengths = new byte[CODE_COUNT];

  /** By the hash of a prefix and its length: the code of one symbol with that prefix. */
  private final char[] buckets = new char[1 << BUCKET_BITS];

  /** Takes {@code candidates} in order, and skips those whose hash bucket is occupied. */
  SymbolTable(List<Symbol> candidates) {
    Arrays.fill(lengths, (byte) 1);
    int code = 0;
    for (; code < BYTE_CODE_COUNT; code++) {
      words[2 * code] = code;
    }
    for (int index = 0; index < candidates.size() && code < CODE_COUNT; index++) {
      Symbol symbol = candidates.get(index);
      int bucket = computeBucket(symbol.lowWord(), getPrefixBytes(symbol.length()));
      if (buckets[bucket] == NO_CODE) {
        buckets[bucket] = (char) code;
        words[2 * code] = symbol.lowWord();
        words[2 * code + 1] = symbol.highWord();
        lengths[code++] = (byte) symbol.length();
      }
    }
  }

  /**
   * Decodes {@code valueLength} bytes. Whatever {@code source} contains, this reads at most 8 bytes
   * more than twice that many. It may overwrite and restore the 16 bytes of {@code target} after
   * the value, so no other thread may use them meanwhile.
   */
  public void decodeValue(
      MemorySegment source, long sourceOffset, byte[] target, int targetOffset, int valueLength) {
    int end = targetOffset + valueLength;
    if (end > target.length - Symbol.MAX_BYTES) {
      decodeWithoutOverrun(source, sourceOffset, target, targetOffset, end);
      return;
    }
    long lowTrailer = (long) WORD.get(target, end);
    long highTrailer = (long) WORD.get(target, end + Long.BYTES);
    decodeWithOverrun(source, sourceOffset, target, targetOffset, end);
    WORD.set(target, end, lowTrailer);
    WORD.set(target, end + Long.BYTES, highTrailer);
  }

  /**
   * Returns the code of a long symbol at {@code offset}, mostly the longest. {@code input} must
   * have {@link Symbol#MAX_BYTES} bytes from {@code offset}.
   */
  int findCode(byte[] input, int offset) {
    long lowWord = (long) WORD.get(input, offset);
    long highWord = (long) WORD.get(input, offset + Long.BYTES);
    int code = buckets[computeBucket(lowWord, LONG_PREFIX_BYTES)];
    if (matchesSymbol(code, lowWord, highWord)) {
      return code;
    }
    code = buckets[computeBucket(lowWord, MEDIUM_PREFIX_BYTES)];
    if (matchesSymbol(code, lowWord, highWord)) {
      return code;
    }
    code = buckets[computeBucket(lowWord, SHORT_PREFIX_BYTES)];
    if (matchesSymbol(code, lowWord, highWord)) {
      return code;
    }
    code = buckets[computeBucket(lowWord, PAIR_BYTES)];
    return matchesSymbol(code, lowWord, highWord) ? code : (int) lowWord & 0xff;
  }

  int getLength(int code) {
    return lengths[code];
  }

  Symbol getSymbol(int code) {
    return new Symbol(words[2 * code], words[2 * code + 1], lengths[code]);
  }

  /** The arrays are local variables, since ZGC checks each load of a reference. */
  private void decodeWithOverrun(
      MemorySegment source, long sourceOffset, byte[] target, int targetOffset, int end) {
    long[] symbolWords = words;
    byte[] symbolLengths = lengths;
    int output = targetOffset;
    for (long input = sourceOffset; output < end; input += BYTES_PER_STEP) {
      long codes = source.get(CODE_WORD, input);
      for (int index = 0; index < CODES_PER_STEP; index++) {
        int code = (int) (codes >>> (CODE_BITS * index)) & CODE_MASK;
        WORD.set(target, output + Long.BYTES, symbolWords[2 * code + 1]);
        WORD.set(target, output, symbolWords[2 * code]);
        output += symbolLengths[code];
        if (output >= end) {
          return;
        }
      }
    }
  }

  private void decodeWithoutOverrun(
      MemorySegment source, long sourceOffset, byte[] target, int targetOffset, int end) {
    for (int output = targetOffset, bit = 0; output < end; bit += CODE_BITS) {
      long codes = source.get(CODE_WORD, sourceOffset + bit / Byte.SIZE);
      int code = (int) (codes >>> (bit % Byte.SIZE)) & CODE_MASK;
      if (output <= end - Symbol.MAX_BYTES) {
        WORD.set(target, output, words[2 * code]);
        WORD.set(target, output + Long.BYTES, words[2 * code + 1]);
      } else {
        for (int index = 0; index < Math.min(lengths[code], end - output); index++) {
          long word = words[2 * code + index / Long.BYTES];
          target[output + index] = (byte) (word >>> (Byte.SIZE * (index % Long.BYTES)));
        }
      }
      output += lengths[code];
    }
  }

  private boolean matchesSymbol(int code, long lowWord, long highWord) {
    long lowDifference = lowWord ^ words[2 * code];
    int equalBits =
        lowDifference != 0
            ? Long.numberOfTrailingZeros(lowDifference)
            : Long.SIZE + Long.numberOfTrailingZeros(highWord ^ words[2 * code + 1]);
    return equalBits >= Byte.SIZE * lengths[code] && code != NO_CODE;
  }

  private static int getPrefixBytes(int symbolLength) {
    if (symbolLength >= MEDIUM_PREFIX_BYTES) {
      return symbolLength >= LONG_PREFIX_BYTES ? LONG_PREFIX_BYTES : MEDIUM_PREFIX_BYTES;
    }
    return symbolLength >= SHORT_PREFIX_BYTES ? SHORT_PREFIX_BYTES : PAIR_BYTES;
  }

  private static int computeBucket(long word, int prefixBytes) {
    long prefix = word << (Long.SIZE - Byte.SIZE * prefixBytes);
    return (int)
        ((((prefix ^ (prefix >>> 32)) + prefixBytes) * HASH_MULTIPLIER)
            >>> (Long.SIZE - BUCKET_BITS));
  }
}
