package dev.currant.core.wire;

import java.nio.ByteBuffer;

/** One record of a stream. Its first byte tells the kinds apart. */
public sealed interface StreamRecord permits EntryRecord, HoldRecord {
  int getEncodedBytes();

  void encodeTo(ByteBuffer buffer);

  static StreamRecord decodeFrom(ByteBuffer buffer) {
    return buffer.get(buffer.position()) == HoldRecord.TAG
        ? HoldRecord.decodeFrom(buffer)
        : EntryRecord.decodeFrom(buffer);
  }
}
