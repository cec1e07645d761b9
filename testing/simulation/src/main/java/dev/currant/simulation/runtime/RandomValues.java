package dev.currant.simulation.runtime;

import java.util.SplittableRandom;

/** Values that do not compress, and so take their full size on a link. */
public final class RandomValues {
  private RandomValues() {}

  /** Values with one {@code seed} do compress if a stream has several in one block. */
  public static byte[] createValue(int length, long seed) {
    byte[] value = new byte[length];
    new SplittableRandom(seed).nextBytes(value);
    return value;
  }
}
