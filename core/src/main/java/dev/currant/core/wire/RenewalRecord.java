package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Announces that the sender has reserved {@code key} for a result at {@code version}, which may
 * extend the key's deadline. From feature level 3.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record RenewalRecord(byte[] key, long version) implements StreamRecord {
  static final byte TAG = 0x50;

  @Override
  public int getEncodedBytes() {
    return 1 + Integer.BYTES + key.length + Long.BYTES;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).putInt(key.length).put(key).putLong(version);
  }

  static RenewalRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new RenewalRecord(EntryRecord.decodeBytes(buffer), buffer.getLong());
  }
}
