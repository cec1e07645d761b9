package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Describes one stream. A stream starts with the sender's pending entries; the rows that were
 * visible at {@code startClock} must be fetched in bulk.
 *
 * @param streamId increases with each stream that one incarnation opens to one peer
 * @param voting whether the stream carries every vote of the sender
 * @param diskComplete whether the sender held every vote that it had ever cast
 * @param diskEmpty whether the sender had neither served nor caught up on its present disk
 * @param hasShardData see {@code RecoveredState.hasShardData}
 */
public record StreamIdentity(
    int streamId,
    boolean voting,
    boolean diskComplete,
    boolean diskEmpty,
    boolean hasShardData,
    long startClock) {
  static final int ENCODED_BYTES = Integer.BYTES + 2 + Long.BYTES;

  private static final int DISK_COMPLETE_FLAG = 1;
  private static final int DISK_EMPTY_FLAG = 2;
  private static final int HAS_SHARD_DATA_FLAG = 4;

  /** For a sender whose disk is not empty. */
  public StreamIdentity(int streamId, boolean voting, boolean diskComplete, long startClock) {
    this(
        streamId,
        voting,
        diskComplete,
        /* diskEmpty= */ false,
        /* hasShardData= */ true,
        startClock);
  }

  ByteBuffer encodeTo(ByteBuffer buffer) {
    return buffer
        .putInt(streamId)
        .put((byte) (voting ? 1 : 0))
        .put(
            (byte)
                ((diskComplete ? DISK_COMPLETE_FLAG : 0)
                    | (diskEmpty ? DISK_EMPTY_FLAG : 0)
                    | (hasShardData ? HAS_SHARD_DATA_FLAG : 0)))
        .putLong(startClock);
  }

  static StreamIdentity decodeFrom(ByteBuffer buffer) {
    int streamId = buffer.getInt();
    boolean voting = buffer.get() != 0;
    int diskFlags = buffer.get();
    return new StreamIdentity(
        streamId,
        voting,
        (diskFlags & DISK_COMPLETE_FLAG) != 0,
        (diskFlags & DISK_EMPTY_FLAG) != 0,
        (diskFlags & HAS_SHARD_DATA_FLAG) != 0,
        buffer.getLong());
  }
}
