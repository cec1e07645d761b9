package dev.currant.core.wire;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.PeerTransport;
import dev.currant.protocol.KeyHash;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a packet over {@link #MAX_UNFRAGMENTED_BYTES} into two fragments, and reassembles it. Only
 * quorum requests and replies can be that large, and they are retried after a loss. Owned by the
 * replica thread.
 *
 * <pre>type (1) | hash of the packet (8) | one half of the packet</pre>
 */
public final class PacketFragments {
  /**
   * With 60 bytes of encryption and 48 of UDP and IPv6 headers, this fits an MTU of 1,200: the
   * minimum of IPv6, less 80 bytes for a tunnel.
   */
  static final int MAX_UNFRAGMENTED_BYTES = 1092;

  /** Both types differ from the first byte of a {@link PacketHeader}. */
  private static final byte FIRST_HALF = (byte) 0xf1;

  private static final byte SECOND_HALF = (byte) 0xf2;
  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final int TABLE_SIZE = 256;
  private static final long HASH_SEED = 1;

  private record Fragment(byte type, long packetHash, ByteBuffer body) {}

  /** The unmatched fragments, by hash. A collision drops the older one. */
  private final @Nullable Fragment[] table = new @Nullable Fragment[TABLE_SIZE];

  /**
   * Returns a transport that fragments large packets at a level where all peers reassemble them.
   */
  public static PeerTransport wrapTransport(PeerTransport transport, FeatureLevel featureLevel) {
    return (peerIndex, packet, length) -> {
      if (length > MAX_UNFRAGMENTED_BYTES && featureLevel.isAtLeast(FeatureLevel.RELEASE_0_3)) {
        sendFragments(transport, peerIndex, packet, length);
      } else {
        transport.sendPacket(peerIndex, packet, length);
      }
    };
  }

  private static void sendFragments(
      PeerTransport transport, int peerIndex, byte[] packet, int length) {
    long packetHash = KeyHash.hashBytes(HASH_SEED, packet, 0, length);
    int firstLength = length / 2;
    byte[] fragment = new byte[PeerTransport.MAX_PACKET_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(fragment);
    buffer.put(FIRST_HALF).putLong(packetHash).put(packet, 0, firstLength);
    transport.sendPacket(peerIndex, fragment, buffer.position());
    buffer
        .put(0, SECOND_HALF)
        .position(HEADER_BYTES)
        .put(packet, firstLength, length - firstLength);
    transport.sendPacket(peerIndex, fragment, buffer.position());
  }

  /**
   * Returns {@code datagram} if it is no fragment, the packet if it completes one, and otherwise
   * null.
   */
  public @Nullable ByteBuffer reassemblePacket(ByteBuffer datagram) {
    byte type = datagram.remaining() < HEADER_BYTES ? 0 : datagram.get(datagram.position());
    if (type != FIRST_HALF && type != SECOND_HALF) {
      return datagram;
    }
    long packetHash = datagram.position(datagram.position() + 1).getLong();
    int index = Math.floorMod(packetHash, TABLE_SIZE);
    Fragment other = table[index];
    if (other == null || other.packetHash != packetHash || other.type == type) {
      ByteBuffer body = ByteBuffer.allocate(datagram.remaining()).put(datagram).flip();
      table[index] = new Fragment(type, packetHash, body);
      return null;
    }
    table[index] = null;
    byte[] packet = new byte[other.body.remaining() + datagram.remaining()];
    ByteBuffer.wrap(packet)
        .put(type == FIRST_HALF ? datagram : other.body)
        .put(type == FIRST_HALF ? other.body : datagram);
    return KeyHash.hashBytes(HASH_SEED, packet, 0, packet.length) == packetHash
        ? ByteBuffer.wrap(packet)
        : null;
  }
}
