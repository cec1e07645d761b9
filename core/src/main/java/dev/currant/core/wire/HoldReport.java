package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * How far past their send times the recent promises of a shard's voters reach.
 *
 * @param ownHoldNanos the longest time from a vote of the sender to its maturity or due time
 * @param knownHoldNanos the longest of the sender and of the voters that it hears
 * @param promisedHoldNanos the longest base hold in the sender's newest watermarks, to any member
 * @param excessMarginNanos the part of the sender's requested hold that a base hold leaves out
 * @param hasTokenlessReads whether the sender has recently had a read without a token
 */
public record HoldReport(
    long ownHoldNanos,
    long knownHoldNanos,
    long promisedHoldNanos,
    long excessMarginNanos,
    boolean hasTokenlessReads)
    implements PacketSection {
  public boolean exceedsHolds(HoldReport other) {
    return ownHoldNanos > other.ownHoldNanos || knownHoldNanos > other.knownHoldNanos;
  }

  public void writeTo(PacketWriter writer) {
    writer
        .beginSection(Section.HOLD_REPORT, 4 * Long.BYTES + 1)
        .putLong(ownHoldNanos)
        .putLong(knownHoldNanos)
        .putLong(promisedHoldNanos)
        .putLong(excessMarginNanos)
        .put((byte) (hasTokenlessReads ? 1 : 0));
  }

  static HoldReport decodeFrom(ByteBuffer buffer) {
    return new HoldReport(
        buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.get() != 0);
  }
}
