package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Describes one stream. A stream starts with the sender's pending entries; the rows that were
 * visible at {@code startClock} must be fetched in bulk.
 *
 * @param streamId increases with each stream that one incarnation opens to one peer
 * @param voting whether the stream carries every vote of the sender
 * @param diskComplete whether the sender held every vote that it had ever cast
 */
public record StreamIdentity(int streamId, boolean voting, boolean diskComplete, long startClock) {
  static final int ENCODED_BYTES = Integer.BYTES + 2 + Long.BYTES;

  ByteBuffer encodeTo(ByteBuffer buffer) {
    return buffer
        .putInt(streamId)
        .put((byte) (voting ? 1 : 0))
        .put((byte) (diskComplete ? 1 : 0))
        .putLong(startClock);
  }

  static StreamIdentity decodeFrom(ByteBuffer buffer) {
    return new StreamIdentity(
        buffer.getInt(), buffer.get() != 0, buffer.get() != 0, buffer.getLong());
  }
}
