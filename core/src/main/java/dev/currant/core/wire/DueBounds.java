package dev.currant.core.wire;

import dev.currant.core.time.Times;
import java.nio.ByteBuffer;

/**
 * What a record's sender knows about when its entry takes effect, on the sender's monotonic clock.
 *
 * @param earliestNanos the lower bound of the due time, or the distant past
 * @param latestNanos the upper bound of the due time, or the distant future
 * @param settles whether W votes have matured by {@code latestNanos} too
 * @param excessNanos by how much the maturity of the record's vote exceeds its base maturity, which
 *     is the one that counts toward taking effect
 * @param deferral part of the due time; none below {@code FeatureLevel.RELEASE_0_4}
 */
public record DueBounds(
    long earliestNanos,
    long latestNanos,
    boolean settles,
    long excessNanos,
    VoteDeferral deferral) {
  /** The encoding widens both bounds, and lowers {@link #excessNanos}, by less than this. */
  public static final long RESOLUTION_NANOS = 16_000;

  private static final int BOUNDS_BYTES = Integer.BYTES + 2 * Character.BYTES;

  private static final int UNKNOWN_OFFSET = Integer.MAX_VALUE;

  /**
   * An offset from here to below {@link #UNKNOWN_OFFSET} is a deferral that precedes the bounds.
   */
  private static final int DEFERRAL_PREFIX = 0x7fff_0000;

  private static final int DEFERRAL_MASK_SHIFT = 10;
  private static final int MAX_DELAY_MILLIS = (1 << DEFERRAL_MASK_SHIFT) - 1;

  /** The encoded width of bounds whose lower end is unknown. */
  private static final int UNKNOWN_WIDTH = 0x7fff;

  private static final int SETTLES_BIT = 0x8000;

  public DueBounds(long earliestNanos, long latestNanos, boolean settles, long excessNanos) {
    this(earliestNanos, latestNanos, settles, excessNanos, VoteDeferral.NONE);
  }

  int getEncodedBytes() {
    return BOUNDS_BYTES + (deferral.voterMask() == 0 ? 0 : Integer.BYTES);
  }

  public boolean hasDueTime() {
    return latestNanos != Times.DISTANT_FUTURE;
  }

  /** Writes the times relative to {@code originNanos}, since every vote carries them. */
  void encodeTo(ByteBuffer buffer, long originNanos) {
    if (deferral.voterMask() != 0) {
      buffer.putInt(
          DEFERRAL_PREFIX | deferral.voterMask() << DEFERRAL_MASK_SHIFT | deferral.delayMillis());
    }
    long exactOffset = Math.ceilDiv(latestNanos - originNanos, RESOLUTION_NANOS);
    int offset =
        exactOffset >= DEFERRAL_PREFIX
            ? UNKNOWN_OFFSET
            : (int) Math.max(exactOffset, Integer.MIN_VALUE);
    long widthNanos = originNanos + offset * RESOLUTION_NANOS - earliestNanos;
    int width = Math.clamp(Math.ceilDiv(widthNanos, RESOLUTION_NANOS), 0, UNKNOWN_WIDTH);
    buffer
        .putInt(offset)
        .putChar((char) (width | (settles ? SETTLES_BIT : 0)))
        .putChar((char) Math.clamp(excessNanos / RESOLUTION_NANOS, 0, Character.MAX_VALUE));
  }

  static DueBounds decodeFrom(ByteBuffer buffer, long originNanos) {
    int offset = buffer.getInt();
    VoteDeferral deferral = VoteDeferral.NONE;
    if (offset >= DEFERRAL_PREFIX && offset != UNKNOWN_OFFSET) {
      deferral =
          new VoteDeferral(
              (offset - DEFERRAL_PREFIX) >> DEFERRAL_MASK_SHIFT, offset & MAX_DELAY_MILLIS);
      offset = buffer.getInt();
    }
    int flaggedWidth = buffer.getChar();
    long excessNanos = buffer.getChar() * RESOLUTION_NANOS;
    if (offset == UNKNOWN_OFFSET) {
      return new DueBounds(Times.DISTANT_PAST, Times.DISTANT_FUTURE, false, excessNanos);
    }
    long latestNanos = originNanos + offset * RESOLUTION_NANOS;
    int width = flaggedWidth & ~SETTLES_BIT;
    return new DueBounds(
        width == UNKNOWN_WIDTH ? Times.DISTANT_PAST : latestNanos - width * RESOLUTION_NANOS,
        latestNanos,
        (flaggedWidth & SETTLES_BIT) != 0,
        excessNanos,
        deferral);
  }
}
