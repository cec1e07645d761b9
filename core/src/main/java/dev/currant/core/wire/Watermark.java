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
    long extensionNanos,
    ExpiryPromise expiry)
    implements PacketSection {

  /** Creates a watermark that promises nothing about expiry. */
  public Watermark(
      StreamIdentity stream,
      long segmentCount,
      long sentSegmentCount,
      long sendNanos,
      long echoNanos,
      HoldPromise promise,
      long clock,
      long extensionNanos) {
    this(
        stream,
        segmentCount,
        sentSegmentCount,
        sendNanos,
        echoNanos,
        promise,
        clock,
        extensionNanos,
        ExpiryPromise.NONE);
  }

  public void writeTo(PacketWriter writer) {
    boolean hasExpiry = expiry.boundClock() != 0;
    ByteBuffer buffer =
        writer.beginSection(
            hasExpiry ? Section.WATERMARK_WITH_EXPIRY : Section.WATERMARK,
            StreamIdentity.ENCODED_BYTES + (hasExpiry ? 12 : 10) * Long.BYTES);
    stream
        .encodeTo(buffer)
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
    if (hasExpiry) {
      buffer.putLong(expiry.promisedClock()).putLong(expiry.boundClock());
    }
  }

  public static Watermark decodeFrom(ByteBuffer buffer, boolean hasExpiry) {
    return new Watermark(
        StreamIdentity.decodeFrom(buffer),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        new HoldPromise(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong()),
        buffer.getLong(),
        buffer.getLong(),
        hasExpiry ? new ExpiryPromise(buffer.getLong(), buffer.getLong()) : ExpiryPromise.NONE);
  }
}
