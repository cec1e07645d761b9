package dev.currant.core.wire;

import dev.currant.core.spi.PeerTransport;
import java.nio.ByteBuffer;

/** Packs sections into the packets for one peer. Owned by the replica thread. */
public final class PacketWriter {
  /** The largest section that fits behind the header at any replica count. */
  public static final int MAX_SECTION_BYTES = PeerTransport.MAX_PACKET_BYTES - 92;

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
      headerWriter.writeHeader(buffer);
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
