package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * The part of a heartbeat between voters that atomic updates need. No answer depends on it.
 *
 * @param sendNanos equal to {@link Watermark#sendNanos} of the same heartbeat
 * @param costNanos the live voter with the lowest cost is the sequencer
 * @param livePeerMask one bit for each voter with which the sender has a working link
 * @param sentClock the stream, up to this heartbeat's watermark, has the sender's own writes that
 *     are stamped up to this clock
 */
public record SequencerStatus(long sendNanos, long costNanos, int livePeerMask, long sentClock)
    implements PacketSection {
  public void writeTo(PacketWriter writer) {
    writer
        .beginSection(Section.SEQUENCER_STATUS, 1 + 3 * Long.BYTES)
        .putLong(sendNanos)
        .putLong(costNanos)
        .put((byte) livePeerMask)
        .putLong(sentClock);
  }

  static SequencerStatus decodeFrom(ByteBuffer buffer) {
    return new SequencerStatus(buffer.getLong(), buffer.getLong(), buffer.get(), buffer.getLong());
  }
}
