package dev.currant.core.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The receiver's view of a stream.
 *
 * @param appliedSegmentCount the sender may discard this many segments
 * @param missingRanges the first segments that were transmitted but have not arrived
 */
public record StreamAck(int streamId, long appliedSegmentCount, List<Range> missingRanges)
    implements PacketSection {
  public static final int MAX_RANGE_COUNT = 96;

  /** Segment numbers from {@code start} to {@code end}, exclusive. */
  public record Range(long start, long end) {}

  public void writeTo(PacketWriter writer) {
    int bodyBytes = Integer.BYTES + Long.BYTES + 1 + missingRanges.size() * 2 * Character.BYTES;
    ByteBuffer buffer = writer.beginSection(Section.STREAM_ACK, bodyBytes);
    buffer.putInt(streamId).putLong(appliedSegmentCount).put((byte) missingRanges.size());
    for (Range range : missingRanges) {
      buffer.putChar((char) (range.start() - appliedSegmentCount));
      buffer.putChar((char) (range.end() - appliedSegmentCount));
    }
  }

  public static StreamAck decodeFrom(ByteBuffer buffer) {
    int streamId = buffer.getInt();
    long appliedCount = buffer.getLong();
    List<Range> ranges = new ArrayList<>();
    for (int remaining = buffer.get(); remaining > 0; remaining--) {
      ranges.add(new Range(appliedCount + buffer.getChar(), appliedCount + buffer.getChar()));
    }
    return new StreamAck(streamId, appliedCount, ranges);
  }
}
