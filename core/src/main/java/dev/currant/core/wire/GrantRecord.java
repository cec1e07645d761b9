package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Answers the {@link ReservationRecord} for {@code version}. A grant follows all of the sender's
 * votes for lower entries of the key.
 */
public record GrantRecord(long version, boolean granted) implements StreamRecord {
  static final byte TAG = 0x45;

  @Override
  public int getEncodedBytes() {
    return 2 + Long.BYTES;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).putLong(version).put((byte) (granted ? 1 : 0));
  }

  static GrantRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new GrantRecord(buffer.getLong(), buffer.get() != 0);
  }
}
