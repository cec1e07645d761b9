package dev.currant.core.wire;

import java.nio.ByteBuffer;

/** Stands for {@code record} with the rows that the receiver holds under {@code stagingId}. */
public record BatchReference(long stagingId, EntryRecord record) implements StreamRecord {
  static final byte TAG = 0x42;

  @Override
  public int getEncodedBytes() {
    return 1 + Long.BYTES + record.getEncodedBytes();
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    record.encodeTo(buffer.put(TAG).putLong(stagingId));
  }

  static BatchReference decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new BatchReference(buffer.getLong(), EntryRecord.decodeFrom(buffer));
  }
}
