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
 * @param endClock the batch with which the current pass ends, or 0 between passes. A pass whose end
 *     is not chosen yet has a value above every clock; see {@link #withOpenEnd}.
 */
public record ChangePosition(
    long sinceClock, long logId, long batchClock, int batchOffset, int entryCount, long endClock) {
  /** Stands for the end of the log at the first request. */
  public static final ChangePosition NOW = new ChangePosition(-1, 0, 0, 0, 0, 0);

  static final int ENCODED_BYTES = 4 * Long.BYTES + 2 * Integer.BYTES;

  /** Above every Unix time in milliseconds, and far below the distance from a clock to overflow. */
  private static final long MAX_START_MILLIS = 1L << 48;

  public boolean isPassComplete() {
    return endClock == 0;
  }

  public ChangePosition withEndClock(long value) {
    return new ChangePosition(sinceClock, logId, batchClock, batchOffset, entryCount, value);
  }

  /** Returns this position in a pass that began at {@code startMillis}, and has no end yet. */
  public ChangePosition withOpenEnd(long startMillis) {
    return withEndClock(Long.MAX_VALUE - startMillis);
  }

  /** Returns whether the batch with which the pass ends is chosen. */
  public boolean hasPassEnd() {
    return !isPassComplete() && endClock < Long.MAX_VALUE - MAX_START_MILLIS;
  }

  /** Returns the Unix time at which a pass without an end began; at most {@code nowMillis}. */
  public long findStartMillis(long nowMillis) {
    return isPassComplete() || endClock == Long.MAX_VALUE
        ? nowMillis
        : Math.min(nowMillis, Long.MAX_VALUE - endClock);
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
