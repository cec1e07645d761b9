package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Lists the requests that the result at {@code version} has evaluated on {@code baseVersion}.
 *
 * @param replies in the form of {@code ReceiptTable}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record ReceiptRecord(long version, long baseVersion, byte[] replies)
    implements StreamRecord {
  static final byte TAG = 0x49;

  @Override
  public int getEncodedBytes() {
    return 1 + 2 * Long.BYTES + Integer.BYTES + replies.length;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).putLong(version).putLong(baseVersion).putInt(replies.length).put(replies);
  }

  static ReceiptRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new ReceiptRecord(buffer.getLong(), buffer.getLong(), EntryRecord.decodeBytes(buffer));
  }
}
