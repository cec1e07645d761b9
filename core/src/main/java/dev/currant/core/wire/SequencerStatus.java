package dev.currant.core.wire;

import dev.currant.protocol.Limits;
import java.nio.ByteBuffer;

/**
 * The part of a heartbeat between voters that atomic updates need.
 *
 * @param sendNanos equal to {@link Watermark#sendNanos} of the same heartbeat
 * @param costNanos the live voter with the lowest cost is the sequencer
 * @param livePeerMask one bit for each voter with which the sender has a working link
 * @param sentClock the stream, up to this heartbeat's watermark, has the sender's own writes that
 *     are stamped up to this clock
 * @param hasUnsentResult whether the sender may still send a result, or an abandoned conditional
 *     write, up to {@code sentClock}. Always false below feature level 3.
 */
public record SequencerStatus(
    long sendNanos, long costNanos, int livePeerMask, long sentClock, boolean hasUnsentResult)
    implements PacketSection {
  /** Shares the byte of {@code livePeerMask}. */
  private static final int UNSENT_RESULT_BIT = 1 << Limits.MAX_REPLICA_COUNT;

  public void writeTo(PacketWriter writer) {
    writer
        .beginSection(Section.SEQUENCER_STATUS, 1 + 3 * Long.BYTES)
        .putLong(sendNanos)
        .putLong(costNanos)
        .put((byte) (livePeerMask | (hasUnsentResult ? UNSENT_RESULT_BIT : 0)))
        .putLong(sentClock);
  }

  static SequencerStatus decodeFrom(ByteBuffer buffer) {
    long sendNanos = buffer.getLong();
    long costNanos = buffer.getLong();
    int bits = buffer.get();
    return new SequencerStatus(
        sendNanos,
        costNanos,
        bits & ~UNSENT_RESULT_BIT,
        buffer.getLong(),
        (bits & UNSENT_RESULT_BIT) != 0);
  }
}
