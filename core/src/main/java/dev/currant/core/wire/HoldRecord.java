package dev.currant.core.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;

/**
 * Changes the set of keys whose votes the sender asks the receiver to hold.
 *
 * @param sequence numbers the set as it is after this record; 0 if more records complete it
 * @param wholeShard whether every key is held, whatever the set
 * @param changes a bucket to add, or the bitwise complement of a bucket to remove
 */
public record HoldRecord(long sequence, boolean wholeShard, IntList changes)
    implements StreamRecord {
  /** Keys are held by hash bucket. A collision only holds a key needlessly. */
  public static final int BUCKET_COUNT = 1 << 20;

  public static final int MAX_CHANGE_COUNT = 16_384;

  static final byte TAG = 0x40;

  public static int findBucket(byte[] keyBuffer, int keyOffset, int keyLength) {
    long hash = 0;
    for (int index = keyOffset; index < keyOffset + keyLength; index++) {
      hash = hash * 257 + keyBuffer[index];
    }
    hash = (hash ^ (hash >>> 29)) * 0x9e37_79b9_7f4a_7c15L;
    return (int) (hash >>> (Long.SIZE - Integer.numberOfTrailingZeros(BUCKET_COUNT)));
  }

  @Override
  public int getEncodedBytes() {
    return 2 + Long.BYTES + Integer.BYTES * (1 + changes.size());
  }

  @Override
  public void encodeTo(ByteBuffer buffer) {
    buffer.put(TAG).putLong(sequence).put((byte) (wholeShard ? 1 : 0)).putInt(changes.size());
    changes.forEach(buffer::putInt);
  }

  static HoldRecord decodeFrom(ByteBuffer buffer) {
    buffer.get();
    long sequence = buffer.getLong();
    boolean wholeShard = buffer.get() != 0;
    IntList changes = new IntArrayList();
    for (int remaining = buffer.getInt(); remaining > 0; remaining--) {
      changes.add(buffer.getInt());
    }
    return new HoldRecord(sequence, wholeShard, changes);
  }
}
