package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Tells the coordinator of {@code version} that the sender's vote for it, which follows in the same
 * stream, must not count toward an acknowledgement. See {@code KeyReservations}.
 */
public record ReservationConflict(long version) implements StreamRecord {
  static final byte TAG = 0x43;

  @Override
  public int getEncodedBytes() {
    return 1 + Long.BYTES;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).putLong(version);
  }

  static ReservationConflict decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new ReservationConflict(buffer.getLong());
  }
}
