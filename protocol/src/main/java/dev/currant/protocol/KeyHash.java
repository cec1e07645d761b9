package dev.currant.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A seeded 64-bit hash built on folded 128-bit products. Equal on every platform. */
public final class KeyHash {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private KeyHash() {}

  /** For callers that treat equal hashes as one key. */
  public static long hashKey(byte[] key) {
    return combineHash(hashBytes(GOLDEN_RATIO, key, 0, key.length), key.length);
  }

  /**
   * Inputs of different lengths can collide if the last partial word of one starts with a zero
   * byte. Released clients compute this function for {@link LeaseGrant}, so it must not change.
   *
   * @param seed must not be 0, which reduces the words to their XOR
   */
  public static long hashBytes(long seed, byte[] buffer, int offset, int length) {
    long multiplier = (seed * GOLDEN_RATIO) | 1;
    long state = seed + length;
    int end = offset + length;
    int index = offset;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      state = multiplyAndFold(state ^ (long) WORD.get(buffer, index), multiplier);
    }
    long lastWord = 0;
    for (; index < end; index++) {
      lastWord = lastWord << 8 | (buffer[index] & 0xff);
    }
    return combineHash(multiplyAndFold(state ^ lastWord, multiplier), seed);
  }

  public static long combineHash(long hash, long value) {
    return multiplyAndFold(hash ^ value, GOLDEN_RATIO);
  }

  private static long multiplyAndFold(long left, long right) {
    // Java 17 lacks Math.unsignedMultiplyHigh.
    long highWord =
        Math.multiplyHigh(left, right) + ((left >> 63) & right) + ((right >> 63) & left);
    return (left * right) ^ highWord;
  }
}
