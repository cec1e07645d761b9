package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Says that the sender has discarded the pending entry {@code version}, because a higher version of
 * its key is committed. The entry may therefore never get W votes.
 */
public record DiscardRecord(long version) implements StreamRecord {
  static final byte TAG = 0x46;

  @Override
  public int getEncodedBytes() {
    return 1 + Long.BYTES;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).putLong(version);
  }

  static DiscardRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new DiscardRecord(buffer.getLong());
  }
}
