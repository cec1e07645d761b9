package dev.currant.bench.load;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** Values that do not compress: the header, followed by random bytes. */
final class RandomValues implements ValueGenerator {
  @Override
  public byte[] createValue(long header, int length, SplittableRandom random) {
    ByteBuffer buffer = ByteBuffer.allocate(length).putLong(header);
    while (buffer.remaining() >= Long.BYTES) {
      buffer.putLong(random.nextLong());
    }
    return buffer.array();
  }

  @Override
  public long readHeader(byte[] value) {
    return value.length < Long.BYTES ? INVALID_HEADER : ByteBuffer.wrap(value).getLong();
  }
}
