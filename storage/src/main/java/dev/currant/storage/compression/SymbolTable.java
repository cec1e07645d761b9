package dev.currant.storage.compression;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Maps one-byte codes to at most 255 symbols. {@link #ESCAPE_CODE} precedes a literal byte, so any
 * table encodes any value. An encoding has no terminator: decoding needs the value's length, and
 * truncates the last symbol to it. Immutable.
 */
public final class SymbolTable {
  /** Has no symbol, and so compresses nothing. */
  public static final SymbolTable EMPTY = new SymbolTable(List.of());

  static final int ESCAPE_CODE = 255;
  static final int CODE_COUNT = 256;

  /** Symbols of at least these lengths are found by the hash of a prefix of that length. */
  private static final int LONG_PREFIX_BYTES = 6;

  private static final int MEDIUM_PREFIX_BYTES = 3;
  private static final int BUCKET_BITS = 12;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The low and the high word of each code's symbol. */
  private final long[] words = new long[2 * CODE_COUNT];

  private final long[] masks = new long[2 * CODE_COUNT];

  /** At least 1, also for unused codes, so that decoding arbitrary bytes terminates. */
  private final byte[] lengths = createFilledArray(CODE_COUNT, 1);

  private final byte[] longCodes = createFilledArray(1 << BUCKET_BITS, ESCAPE_CODE);
  private final byte[] mediumCodes = createFilledArray(1 << BUCKET_BITS, ESCAPE_CODE);

  /** For each pair of bytes, the code of the longest symbol that is a prefix of the pair. */
  private final byte[] shortCodes = createFilledArray(1 << Short.SIZE, ESCAPE_CODE);

  /** Takes {@code candidates} in order, and skips those whose hash bucket is occupied. */
  SymbolTable(List<Symbol> candidates) {
    int code = 0;
    for (int index = 0; index < candidates.size() && code < ESCAPE_CODE; index++) {
      Symbol symbol = candidates.get(index);
      if (indexSymbol(symbol, (byte) code)) {
        words[2 * code] = symbol.lowWord();
        words[2 * code + 1] = symbol.highWord();
        masks[2 * code] = Symbol.computeMask(symbol.length());
        masks[2 * code + 1] = Symbol.computeMask(symbol.length() - Long.BYTES);
        lengths[code++] = (byte) symbol.length();
      }
    }
  }

  /**
   * Decodes {@code valueLength} bytes. Whatever {@code source} contains, this reads at most twice
   * that many bytes. It may overwrite and restore the 16 bytes of {@code target} after the value,
   * so no other thread may use them meanwhile.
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
    long[] symbolWords = words;
    byte[] symbolLengths = lengths;
    long input = sourceOffset;
    for (int output = targetOffset; output < end; ) {
      int code = Byte.toUnsignedInt(source.get(JAVA_BYTE, input++));
      WORD.set(target, output + Long.BYTES, symbolWords[2 * code + 1]);
      WORD.set(target, output, symbolWords[2 * code]);
      if (code == ESCAPE_CODE) {
        target[output] = source.get(JAVA_BYTE, input++);
      }
      output += symbolLengths[code];
    }
    WORD.set(target, end, lowTrailer);
    WORD.set(target, end + Long.BYTES, highTrailer);
  }

  /**
   * Returns the code of the longest symbol at {@code offset}, or {@link #ESCAPE_CODE}. {@code
   * input} must have {@link Symbol#MAX_BYTES} bytes from {@code offset}.
   */
  int findCode(byte[] input, int offset) {
    long lowWord = (long) WORD.get(input, offset);
    int code = Byte.toUnsignedInt(longCodes[computeBucket(lowWord, LONG_PREFIX_BYTES)]);
    if (code != ESCAPE_CODE
        && (lowWord & masks[2 * code]) == words[2 * code]
        && ((long) WORD.get(input, offset + Long.BYTES) & masks[2 * code + 1])
            == words[2 * code + 1]) {
      return code;
    }
    code = Byte.toUnsignedInt(mediumCodes[computeBucket(lowWord, MEDIUM_PREFIX_BYTES)]);
    if (code != ESCAPE_CODE && (lowWord & masks[2 * code]) == words[2 * code]) {
      return code;
    }
    return Byte.toUnsignedInt(shortCodes[(int) lowWord & 0xffff]);
  }

  int getLength(int code) {
    return lengths[code];
  }

  Symbol getSymbol(int code) {
    return new Symbol(words[2 * code], words[2 * code + 1], lengths[code]);
  }

  private void decodeWithoutOverrun(
      MemorySegment source, long sourceOffset, byte[] target, int targetOffset, int end) {
    long input = sourceOffset;
    for (int output = targetOffset; output < end; ) {
      int code = Byte.toUnsignedInt(source.get(JAVA_BYTE, input++));
      if (code == ESCAPE_CODE) {
        target[output] = source.get(JAVA_BYTE, input++);
      } else if (output <= end - Symbol.MAX_BYTES) {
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

  /** Returns false if another symbol occupies the hash bucket of {@code symbol}. */
  private boolean indexSymbol(Symbol symbol, byte code) {
    if (symbol.length() == 1) {
      for (int pair = (int) symbol.lowWord(); pair < shortCodes.length; pair += 1 << Byte.SIZE) {
        claimBucket(shortCodes, pair, code);
      }
      return true;
    }
    if (symbol.length() == 2) {
      shortCodes[(int) symbol.lowWord()] = code;
      return true;
    }
    return symbol.length() < LONG_PREFIX_BYTES
        ? claimBucket(mediumCodes, computeBucket(symbol.lowWord(), MEDIUM_PREFIX_BYTES), code)
        : claimBucket(longCodes, computeBucket(symbol.lowWord(), LONG_PREFIX_BYTES), code);
  }

  private static boolean claimBucket(byte[] codes, int bucket, byte code) {
    boolean isFree = codes[bucket] == (byte) ESCAPE_CODE;
    if (isFree) {
      codes[bucket] = code;
    }
    return isFree;
  }

  private static int computeBucket(long word, int prefixBytes) {
    long prefix = word << (Long.SIZE - Byte.SIZE * prefixBytes);
    return (int) ((prefix * HASH_MULTIPLIER) >>> (Long.SIZE - BUCKET_BITS));
  }

  private static byte[] createFilledArray(int length, int element) {
    byte[] array = new byte[length];
    Arrays.fill(array, (byte) element);
    return array;
  }
}
