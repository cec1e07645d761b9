package dev.currant.core.wire;

import dev.currant.core.spi.PeerTransport;
import dev.currant.core.spi.PurgeState;
import java.nio.ByteBuffer;

/** Packs sections into the packets for one peer. Owned by the replica thread. */
public final class PacketWriter {
  /** The largest section that fits behind the header at any replica count. */
  public static final int MAX_SECTION_BYTES = PeerTransport.MAX_PACKET_BYTES - 92;

  /**
   * The header before a larger section may omit the purge state, so no other section follows it.
   */
  public static final int MAX_SHARED_SECTION_BYTES = MAX_SECTION_BYTES - PurgeState.ENCODED_BYTES;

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
      headerWriter.writeHeader(buffer.limit(buffer.capacity() - bodyBytes - 1));
      buffer.limit(
          bodyBytes > MAX_SHARED_SECTION_BYTES
              ? buffer.position() + 1 + bodyBytes
              : buffer.capacity());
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
