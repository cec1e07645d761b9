package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Forwards one attempt of a group of updates to the sequencer.
 *
 * @param firstAfterClock no earlier attempt is in a result below this clock; 0 if none is in any
 * @param beforeClock the attempt may only be in a result below this clock
 * @param updates in the form of {@code UpdateCodec}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record AttemptRecord(
    long attemptId,
    long requestId,
    long firstAfterClock,
    long beforeClock,
    long timeoutNanos,
    byte[] key,
    byte[] updates)
    implements StreamRecord {
  static final byte TAG = 0x47;

  @Override
  public int getEncodedBytes() {
    return 1 + 5 * Long.BYTES + 2 * Integer.BYTES + key.length + updates.length;
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).putLong(attemptId).putLong(requestId);
    buffer.putLong(firstAfterClock).putLong(beforeClock).putLong(timeoutNanos);
    buffer.putInt(key.length).put(key).putInt(updates.length).put(updates);
  }

  static AttemptRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    return new AttemptRecord(
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        EntryRecord.decodeBytes(buffer),
        EntryRecord.decodeBytes(buffer));
  }
}
