package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * A promise about the votes that come after a position in a stream. Times are on the sender's
 * monotonic clock.
 *
 * @param segmentCount the position: it counts once this many segments are applied
 * @param sentSegmentCount how many segments were transmitted, so that the receiver detects loss
 * @param safeUntilNanos no acknowledgement that counts a later vote of the sender comes earlier,
 *     unless all replicas voted or the receiver coordinates the write
 * @param clock every later vote has a higher hybrid clock; 0 while the sender's log does not yet
 *     cover the start of the stream, and then the watermark promises nothing
 */
public record Watermark(
    StreamIdentity stream,
    long segmentCount,
    long sentSegmentCount,
    long sendNanos,
    long safeUntilNanos,
    long clock) {

  public void writeTo(PacketWriter writer) {
    stream
        .encodeTo(
            writer.beginSection(Section.WATERMARK, StreamIdentity.ENCODED_BYTES + 5 * Long.BYTES))
        .putLong(segmentCount)
        .putLong(sentSegmentCount)
        .putLong(sendNanos)
        .putLong(safeUntilNanos)
        .putLong(clock);
  }

  public static Watermark decodeFrom(ByteBuffer buffer) {
    return new Watermark(
        StreamIdentity.decodeFrom(buffer),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong());
  }
}
