package dev.currant.storage.peer;

import java.nio.ByteBuffer;

/** A batch in the log of one incarnation of a donor, and its offset in its segment. */
record LogPosition(long logId, long clock, long offset) {
  static final LogPosition NONE = new LogPosition(0, 0, 0);
  static final int ENCODED_BYTES = 3 * Long.BYTES;

  static LogPosition readPosition(ByteBuffer source) {
    return new LogPosition(source.getLong(), source.getLong(), source.getLong());
  }

  void writePosition(ByteBuffer target) {
    target.putLong(logId).putLong(clock).putLong(offset);
  }
}
