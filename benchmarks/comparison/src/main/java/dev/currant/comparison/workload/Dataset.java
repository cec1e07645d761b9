package dev.currant.comparison.workload;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keys of 16 bytes, each with one incompressible value that follows from its index, so that a
 * reader can check every byte without storing the values. Immutable.
 */
public final class Dataset {
  public static final int KEY_BYTES = 16;
  private static final byte[] FIRST_KEY = "item:00000000000".getBytes(StandardCharsets.US_ASCII);
  private static final int POOL_OFFSET_BITS = 17;

  private final int keyCount;
  private final int minValueBytes;
  private final int maxValueBytes;

  /** A value is its key's index in 4 bytes, followed by a slice of this array. */
  private final byte[] pool;

  public Dataset(int keyCount, int minValueBytes, int maxValueBytes) {
    if (keyCount < 1 || minValueBytes < Integer.BYTES || maxValueBytes < minValueBytes) {
      throw new IllegalArgumentException(
          "need at least 1 key and a value size range from 4 bytes up: %d keys of %d to %d bytes"
              .formatted(keyCount, minValueBytes, maxValueBytes));
    }
    this.keyCount = keyCount;
    this.minValueBytes = minValueBytes;
    this.maxValueBytes = maxValueBytes;
    this.pool = new byte[(1 << POOL_OFFSET_BITS) + maxValueBytes];
    new SplittableRandom(1).nextBytes(pool);
  }

  public int getKeyCount() {
    return keyCount;
  }

  public int getMaxValueBytes() {
    return maxValueBytes;
  }

  public static byte[] createKey(int keyIndex) {
    byte[] key = FIRST_KEY.clone();
    for (int index = KEY_BYTES - 1, remainder = keyIndex; remainder > 0; remainder /= 10) {
      key[index--] = (byte) ('0' + remainder % 10);
    }
    return key;
  }

  public static byte[][] createKeys(int[] keyIndexes) {
    byte[][] keys = new byte[keyIndexes.length][];
    Arrays.setAll(keys, index -> createKey(keyIndexes[index]));
    return keys;
  }

  public byte[] createValue(int keyIndex) {
    byte[] value = new byte[getValueBytes(keyIndex)];
    for (int index = 0; index < Integer.BYTES; index++) {
      value[index] = (byte) (keyIndex >>> (Byte.SIZE * index));
    }
    System.arraycopy(
        pool, getPoolOffset(keyIndex), value, Integer.BYTES, value.length - Integer.BYTES);
    return value;
  }

  public void checkValue(int keyIndex, byte @Nullable [] value) {
    if (value == null) {
      throw new WrongValueException(keyIndex, "is missing");
    }
    checkValue(keyIndex, value, 0, value.length);
  }

  /** Throws unless {@code buffer} has the key's value from {@code start} to {@code end}. */
  public void checkValue(int keyIndex, byte[] buffer, int start, int end) {
    boolean correct = end - start == getValueBytes(keyIndex);
    for (int index = 0; correct && index < Integer.BYTES; index++) {
      correct = buffer[start + index] == (byte) (keyIndex >>> (Byte.SIZE * index));
    }
    int offset = getPoolOffset(keyIndex);
    int sliceStart = start + Integer.BYTES;
    if (!correct
        || !Arrays.equals(buffer, sliceStart, end, pool, offset, offset + end - sliceStart)) {
      throw new WrongValueException(keyIndex, "has a wrong value of " + (end - start) + " bytes");
    }
  }

  public int getValueBytes(int keyIndex) {
    return minValueBytes + ((keyIndex * 0x85EBCA6B) >>> 8) % (maxValueBytes - minValueBytes + 1);
  }

  private static int getPoolOffset(int keyIndex) {
    return (keyIndex * 0x9E3779B9) >>> (Integer.SIZE - POOL_OFFSET_BITS);
  }

  @Override
  public String toString() {
    return "%d keys with values of %d to %d bytes"
        .formatted(keyCount, minValueBytes, maxValueBytes);
  }
}
