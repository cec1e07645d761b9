package dev.currant.core.wire;

import java.nio.ByteBuffer;

/**
 * Tells a donor that its transfer piles up, or delays the requests which the receiver forwards. On
 * a link that queues each flow separately, the donor's datagrams do not show that.
 */
public record CongestionNotice() implements PacketSection {
  public void writeTo(PacketWriter writer) {
    writer.beginSection(Section.CONGESTION_NOTICE, Short.BYTES).putShort((short) 0);
  }

  static CongestionNotice decodeFrom(ByteBuffer buffer) {
    int bodyBytes = Short.toUnsignedInt(buffer.getShort());
    buffer.position(buffer.position() + bodyBytes);
    return new CongestionNotice();
  }
}
