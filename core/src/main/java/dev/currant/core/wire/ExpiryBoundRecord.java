package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * The sender's {@code ExpiryBound}. It precedes each grant, and each vote for a step of a move.
 * From feature level 3.
 */
public record ExpiryBoundRecord(long boundClock) implements StreamRecord {
  static final byte TAG = 0x51;

  @Override
  public int getEncodedBytes() {
    return 1 + Long.BYTES;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).putLong(boundClock);
  }

  static ExpiryBoundRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new ExpiryBoundRecord(buffer.getLong());
  }
}
