package dev.currant.core.stream;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Arithmetic in GF(256) with the polynomial 0x11d, whose generator is 2. Addition is XOR. */
final class GaloisField {
  private static final int GROUP_ORDER = 255;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int POLYNOMIAL_LOW_BITS = 0x1d;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private static final int[] POWERS = new int[2 * GROUP_ORDER];
  private static final int[] LOGARITHMS = new int[GROUP_ORDER + 1];

  static {
    long power = 1;
    for (int exponent = 0; exponent < POWERS.length; exponent++) {
      POWERS[exponent] = (int) power;
      LOGARITHMS[(int) power] = exponent % GROUP_ORDER;
      power = doubleElements(power);
    }
  }

  private GaloisField() {}

  static int getPowerOfTwo(int exponent) {
    return POWERS[exponent % GROUP_ORDER];
  }

  static int multiplyElements(int first, int second) {
    return first == 0 || second == 0 ? 0 : POWERS[LOGARITHMS[first] + LOGARITHMS[second]];
  }

  /** {@code element} must not be 0. */
  static int invertElement(int element) {
    return POWERS[GROUP_ORDER - LOGARITHMS[element]];
  }

  /** Multiplies {@code elements}, whose length is a multiple of 8, by 2 to the {@code exponent}. */
  static void multiplyByPowerOfTwo(byte[] elements, int exponent) {
    for (int count = 0; count < exponent; count++) {
      for (int offset = 0; offset < elements.length; offset += Long.BYTES) {
        LONG_VIEW.set(elements, offset, doubleElements((long) LONG_VIEW.get(elements, offset)));
      }
    }
  }

  /** Doubles each of the eight elements in {@code elements}. */
  private static long doubleElements(long elements) {
    long highBits = elements & HIGH_BITS;
    return ((elements ^ highBits) << 1) ^ ((highBits >>> 7) * POLYNOMIAL_LOW_BITS);
  }
}
