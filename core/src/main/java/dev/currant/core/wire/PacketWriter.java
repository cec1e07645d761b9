package dev.currant.core.wire;

import dev.currant.core.spi.PeerTransport;
import dev.currant.core.spi.PurgeState;
import java.nio.ByteBuffer;

/** Packs sections into the packets for one peer. Owned by the replica thread. */
public final class PacketWriter {
  /** A section code and the header at any replica count, without the purge state. */
  private static final int OVERHEAD_BYTES = 92;

  /** The largest section of a stream segment, which is never fragmented. */
  public static final int MAX_SEGMENT_SECTION_BYTES =
      PacketFragments.MAX_UNFRAGMENTED_BYTES - OVERHEAD_BYTES;

  /** The largest section of any other type. */
  public static final int MAX_SECTION_BYTES =
      PeerTransport.MAX_PACKET_BYTES - OVERHEAD_BYTES - PurgeState.ENCODED_BYTES;

  /**
   * No other section follows a larger one. If it is a segment, the header may omit the purge state.
   * Otherwise the packet may be fragmented.
   */
  private static final int MAX_SHARED_SECTION_BYTES =
      MAX_SEGMENT_SECTION_BYTES - PurgeState.ENCODED_BYTES;

  /** Writes the header of a new packet. */
  public interface HeaderWriter {
    void writeHeader(ByteBuffer buffer);
  }

  private final ByteBuffer buffer = ByteBuffer.allocate(PeerTransport.MAX_PACKET_BYTES);
  private final PeerTransport transport;
  private final int peerIndex;
  private final HeaderWriter headerWriter;

  public PacketWriter(PeerTransport transport, int peerIndex, HeaderWriter headerWriter) {
    this.transport = transport;
    this.peerIndex = peerIndex;
    this.headerWriter = headerWriter;
  }

  /** Returns the buffer, with room for {@code bodyBytes}, sending the open packet if needed. */
  public ByteBuffer beginSection(Section section, int bodyBytes) {
    if (buffer.remaining() <= bodyBytes) {
      flushPacket();
    }
    if (buffer.position() == 0) {
      boolean isSegment =
          section == Section.SEGMENT
              || section == Section.SEGMENT_PARITY
              || section == Section.WINDOW_PARITY;
      int maxBytes = isSegment ? PacketFragments.MAX_UNFRAGMENTED_BYTES : buffer.capacity();
      headerWriter.writeHeader(buffer.limit(maxBytes - bodyBytes - 1));
      buffer.limit(
          bodyBytes > MAX_SHARED_SECTION_BYTES
              ? buffer.position() + 1 + bodyBytes
              : PacketFragments.MAX_UNFRAGMENTED_BYTES);
    }
    return buffer.put(section.getCode());
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated here, with offset 0.
  public void flushPacket() {
    if (buffer.position() > 0) {
      transport.sendPacket(peerIndex, buffer.array(), buffer.position());
      buffer.clear();
    }
  }
}
