package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Asks a voter to reserve {@code key} for the result at {@code version}.
 *
 * @param isCopy whether the record only lists, at the head of a stream, a reservation that the
 *     sender holds; it gets no {@link GrantRecord}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record ReservationRecord(byte[] key, long version, boolean isCopy) implements StreamRecord {
  static final byte TAG = 0x44;

  @Override
  public int getEncodedBytes() {
    return 2 + Integer.BYTES + key.length + Long.BYTES;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).putInt(key.length).put(key).putLong(version).put((byte) (isCopy ? 1 : 0));
  }

  static ReservationRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new ReservationRecord(
        EntryRecord.decodeBytes(buffer), buffer.getLong(), buffer.get() != 0);
  }
}
