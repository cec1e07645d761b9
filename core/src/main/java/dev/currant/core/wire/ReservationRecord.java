package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Asks a voter to reserve {@code key} for the result at {@code version}.
 *
 * @param isCopy whether the record only lists, at the head of a stream, a reservation that the
 *     sender holds; it gets no {@link GrantRecord}
 * @param mayRenew whether the result may extend a deadline; always true below feature level 3
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record ReservationRecord(byte[] key, long version, boolean isCopy, boolean mayRenew)
    implements StreamRecord {
  static final byte TAG = 0x44;

  private static final int COPY = 1;
  private static final int CANNOT_RENEW = 2;

  @Override
  public int getEncodedBytes() {
    return 2 + Integer.BYTES + key.length + Long.BYTES;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer
        .put(TAG)
        .putInt(key.length)
        .put(key)
        .putLong(version)
        .put((byte) ((isCopy ? COPY : 0) | (mayRenew ? 0 : CANNOT_RENEW)));
  }

  static ReservationRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    byte[] key = EntryRecord.decodeBytes(buffer);
    long version = buffer.getLong();
    int flags = buffer.get();
    return new ReservationRecord(key, version, (flags & COPY) != 0, (flags & CANNOT_RENEW) == 0);
  }
}
