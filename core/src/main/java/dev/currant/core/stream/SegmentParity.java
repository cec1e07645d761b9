package dev.currant.core.stream;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A convolutional erasure code. The parity of a segment is the XOR of itself and two predecessors.
 * Given those, it is as good as a copy; but each segment is in three parities, so it takes four
 * particular losses instead of two to stall the stream. See journal/stream-parity.md.
 */
final class SegmentParity {
  /** A parity ends with the XOR of its segments' lengths. */
  static final int TRAILER_BYTES = Character.BYTES;

  static final int MAX_OFFSET = 3;

  /** All differences are distinct, so two parities have at most one segment in common. */
  static final int[] OFFSETS = {0, 1, MAX_OFFSET};

  private SegmentParity() {}

  static byte[] encodeParity(long number, LongFunction<byte[]> segmentLookup) {
    int maxLength = 0;
    for (int offset : OFFSETS) {
      if (offset <= number) {
        maxLength = Math.max(maxLength, segmentLookup.apply(number - offset).length);
      }
    }
    byte[] parity = new byte[TRAILER_BYTES + maxLength];
    addSegments(parity, number, segmentLookup);
    return parity;
  }

  /**
   * Returns the one segment of {@code parity} for which {@code segmentLookup} returns null, or null
   * if its length is invalid. Modifies {@code parity}.
   */
  static byte @Nullable [] decodeSegment(
      byte[] parity, long number, LongFunction<byte @Nullable []> segmentLookup) {
    if (parity.length < TRAILER_BYTES) {
      return null;
    }
    addSegments(parity, number, segmentLookup);
    int trailerIndex = parity.length - TRAILER_BYTES;
    int length = ByteBuffer.wrap(parity).getChar(trailerIndex);
    return length > trailerIndex ? null : Arrays.copyOf(parity, length);
  }

  private static void addSegments(
      byte[] parity, long number, LongFunction<? extends byte @Nullable []> segmentLookup) {
    int trailerIndex = parity.length - TRAILER_BYTES;
    for (int offset : OFFSETS) {
      byte[] data = offset <= number ? segmentLookup.apply(number - offset) : null;
      if (data != null) {
        parity[trailerIndex] ^= (byte) (data.length >> Byte.SIZE);
        parity[trailerIndex + 1] ^= (byte) data.length;
        int length = Math.min(data.length, trailerIndex);
        for (int index = 0; index < length; index++) {
          parity[index] ^= data[index];
        }
      }
    }
  }
}
