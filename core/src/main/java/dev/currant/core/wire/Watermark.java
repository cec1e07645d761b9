package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * A promise about the votes that come after a position in a stream. Times are on the sender's
 * monotonic clock.
 *
 * @param segmentCount the position: it counts once this many segments are applied
 * @param sentSegmentCount how many segments were transmitted, so that the receiver detects loss
 * @param echoNanos the latest send time, on the receiver's clock, that the sender had received
 * @param clock every later vote has a higher hybrid clock; 0 while the sender's log does not yet
 *     cover the start of the stream, and then the watermark promises nothing
 * @param extensionNanos how much later than usual the next watermark may be sent; {@code promise}
 *     reaches that much further than the receiver requested
 */
public record Watermark(
    StreamIdentity stream,
    long segmentCount,
    long sentSegmentCount,
    long sendNanos,
    long echoNanos,
    HoldPromise promise,
    long clock,
    long extensionNanos)
    implements PacketSection {

  public void writeTo(PacketWriter writer) {
    stream
        .encodeTo(
            writer.beginSection(Section.WATERMARK, StreamIdentity.ENCODED_BYTES + 10 * Long.BYTES))
        .putLong(segmentCount)
        .putLong(sentSegmentCount)
        .putLong(sendNanos)
        .putLong(echoNanos)
        .putLong(promise.safeUntilNanos())
        .putLong(promise.baseSafeUntilNanos())
        .putLong(promise.heldSafeUntilNanos())
        .putLong(promise.holdSequence())
        .putLong(clock)
        .putLong(extensionNanos);
  }

  public static Watermark decodeFrom(ByteBuffer buffer) {
    return new Watermark(
        StreamIdentity.decodeFrom(buffer),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        new HoldPromise(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong()),
        buffer.getLong(),
        buffer.getLong());
  }
}
