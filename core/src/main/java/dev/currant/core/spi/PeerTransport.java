package dev.currant.core.spi;

/** Sends datagrams to the other replicas of the shard. It may lose, repeat and reorder them. */
public interface PeerTransport {
  /** Leaves room for encryption and IP headers under a 1,400-byte datagram. */
  int MAX_PACKET_BYTES = 1340;

  /** Called on the replica thread. Must not block or retain {@code packet}. */
  void sendPacket(int replicaIndex, byte[] packet, int length);
}
