package dev.currant.server.resp;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Finds the enum constant that an argument names, in any letter case, without allocation. */
public final class NameTable<E extends Enum<E>> {
  private static final int CASE_BIT = 0x20;

  private final E[] constants;
  private final byte[][] names;

  /** Open addressing; holds a constant's index plus 1, or 0. */
  private final int[] buckets;

  /** The names of {@code constants} must consist of upper-case letters. */
  public NameTable(E[] constants) {
    this.constants = constants;
    names = new byte[constants.length][];
    buckets = new int[Integer.highestOneBit(constants.length) << 3];
    for (int index = 0; index < constants.length; index++) {
      names[index] = constants[index].name().getBytes(StandardCharsets.US_ASCII);
      int bucket = computeBucket(names[index], 0, names[index].length);
      while (buckets[bucket] != 0) {
        bucket = (bucket + 1) & (buckets.length - 1);
      }
      buckets[bucket] = index + 1;
    }
  }

  public @Nullable E findConstant(Arguments arguments, int index) {
    byte[] buffer = arguments.getBuffer();
    int offset = arguments.getOffset(index);
    int length = arguments.getLength(index);
    if (length == 0) {
      return null;
    }
    int bucket = computeBucket(buffer, offset, length);
    for (; buckets[bucket] != 0; bucket = (bucket + 1) & (buckets.length - 1)) {
      if (matchesName(names[buckets[bucket] - 1], buffer, offset, length)) {
        return constants[buckets[bucket] - 1];
      }
    }
    return null;
  }

  private int computeBucket(byte[] buffer, int offset, int length) {
    int hash = 31 * (buffer[offset] | CASE_BIT) + (buffer[offset + length / 2] | CASE_BIT);
    return (7 * hash + length) & (buckets.length - 1);
  }

  private static boolean matchesName(byte[] name, byte[] buffer, int offset, int length) {
    if (name.length != length) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      if ((buffer[offset + index] & ~CASE_BIT) != name[index]) {
        return false;
      }
    }
    return true;
  }
}
