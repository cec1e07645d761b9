package dev.currant.core.wire;

import java.nio.ByteBuffer;

/** Says that the sender holds the rows of a batch, so that a {@link BatchReference} is enough. */
public record StagedRecord(long stagingId) implements StreamRecord {
  static final byte TAG = 0x41;

  @Override
  public int getEncodedBytes() {
    return 1 + Long.BYTES;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).putLong(stagingId);
  }

  static StagedRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new StagedRecord(buffer.getLong());
  }
}
