package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * What a serving member tells a recovering one, which has no earlier time to keep if the wall
 * clocks in its reach disagree. Advisory.
 *
 * @param wallLeadNanos the sender's wall time minus the time of its deadline clock
 */
public record DeadlineClockReport(long wallLeadNanos) implements PacketSection {
  public void writeTo(PacketWriter writer) {
    writer
        .beginSection(Section.DEADLINE_CLOCK_REPORT, Character.BYTES + Long.BYTES)
        .putChar((char) Long.BYTES)
        .putLong(wallLeadNanos);
  }

  static DeadlineClockReport decodeFrom(ByteBuffer buffer) {
    int bodyBytes = buffer.getChar();
    if (bodyBytes != Long.BYTES) {
      throw new IllegalArgumentException(
          "a deadline clock report has " + bodyBytes + " bytes instead of " + Long.BYTES);
    }
    return new DeadlineClockReport(buffer.getLong());
  }
}
