package dev.currant.protocol;

import java.nio.ByteBuffer;

/**
 * How far the changes of a slot range have been read. Only {@code sinceClock} is valid on every
 * replica; the other components save the replica with {@code logId} from repeating changes.
 *
 * @param sinceClock every write that was committed by this hybrid clock has been returned
 * @param logId identifies one incarnation of one replica
 * @param batchClock the last log batch that was read, wholly or in part
 * @param batchOffset that batch's offset in its segment, or 0 if unknown
 * @param entryCount how many of that batch's entries were read
 * @param endClock the batch with which the current pass ends, or 0 between passes
 */
public record ChangePosition(
    long sinceClock, long logId, long batchClock, int batchOffset, int entryCount, long endClock) {
  /** Stands for the end of the log at the first request. */
  public static final ChangePosition NOW = new ChangePosition(-1, 0, 0, 0, 0, 0);

  static final int ENCODED_BYTES = 4 * Long.BYTES + 2 * Integer.BYTES;

  public boolean isPassComplete() {
    return endClock == 0;
  }

  public ChangePosition withEndClock(long value) {
    return new ChangePosition(sinceClock, logId, batchClock, batchOffset, entryCount, value);
  }

  void encodeTo(ByteBuffer buffer) {
    buffer.putLong(sinceClock).putLong(logId).putLong(batchClock);
    buffer.putInt(batchOffset).putInt(entryCount).putLong(endClock);
  }

  static ChangePosition decodeFrom(ByteBuffer buffer) {
    return new ChangePosition(
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getInt(),
        buffer.getInt(),
        buffer.getLong());
  }
}
