package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * How far past their send times the recent promises of a shard's voters reach.
 *
 * @param ownHoldNanos the longest promise of the sender, to any member
 * @param knownHoldNanos the longest of the sender and of the voters that it hears
 */
public record HoldReport(long ownHoldNanos, long knownHoldNanos) implements PacketSection {
  public void writeTo(PacketWriter writer) {
    writer
        .beginSection(Section.HOLD_REPORT, 2 * Long.BYTES)
        .putLong(ownHoldNanos)
        .putLong(knownHoldNanos);
  }

  static HoldReport decodeFrom(ByteBuffer buffer) {
    return new HoldReport(buffer.getLong(), buffer.getLong());
  }
}
