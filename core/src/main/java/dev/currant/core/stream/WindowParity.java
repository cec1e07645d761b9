package dev.currant.core.stream;

import dev.currant.core.wire.ParityWindow;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A sliding-window erasure code. A parity is a linear combination, in {@link GaloisField}, of the
 * <em>symbols</em> of consecutive segments. A symbol is a segment's 16-bit length and its bytes,
 * padded with zeros. See journal/peer-packets.md.
 */
final class WindowParity {
  static final int LENGTH_BYTES = Character.BYTES;

  private WindowParity() {}

  /** Consecutive parities are rows of a Vandermonde matrix, so three repair any three segments. */
  static int getCoefficient(ParityWindow window, long number) {
    return GaloisField.getPowerOfTwo(window.rowIndex() * (int) (window.endNumber() - 1 - number));
  }

  /** Leaves out each segment for which {@code segmentLookup} returns null. */
  static byte[] encodeParity(
      ParityWindow window, LongFunction<? extends byte @Nullable []> segmentLookup) {
    int parityBytes = LENGTH_BYTES;
    for (long number = window.firstNumber(); number < window.endNumber(); number++) {
      byte[] data = segmentLookup.apply(number);
      parityBytes = Math.max(parityBytes, data == null ? 0 : LENGTH_BYTES + data.length);
    }
    // Horner's rule needs only doublings, which take eight bytes at a time.
    byte[] sum = new byte[Math.ceilDiv(parityBytes, Long.BYTES) * Long.BYTES];
    for (long number = window.firstNumber(); number < window.endNumber(); number++) {
      GaloisField.multiplyByPowerOfTwo(sum, window.rowIndex());
      byte[] data = segmentLookup.apply(number);
      if (data != null) {
        addSymbol(sum, data);
      }
    }
    return Arrays.copyOf(sum, parityBytes);
  }

  static byte[] encodeSymbol(byte[] data) {
    byte[] symbol = new byte[LENGTH_BYTES + data.length];
    addSymbol(symbol, data);
    return symbol;
  }

  /** Returns the segment in {@code symbol}, or null if its length is invalid. */
  static byte @Nullable [] decodeSymbol(byte[] symbol) {
    int endOffset =
        LENGTH_BYTES + (Byte.toUnsignedInt(symbol[0]) << Byte.SIZE | Byte.toUnsignedInt(symbol[1]));
    return endOffset > symbol.length ? null : Arrays.copyOfRange(symbol, LENGTH_BYTES, endOffset);
  }

  private static void addSymbol(byte[] sum, byte[] data) {
    sum[0] ^= (byte) (data.length >> Byte.SIZE);
    sum[1] ^= (byte) data.length;
    for (int index = 0; index < data.length; index++) {
      sum[LENGTH_BYTES + index] ^= data[index];
    }
  }
}
