package dev.currant.server.replica;

import dev.currant.core.spi.PeerTransport;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.security.ClusterSecret;
import dev.currant.server.security.SecureLink;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's secure links, and the counts of what they refused. Owned by the replica thread. */
final class PacketProtection {
  private static final Logger LOG = LoggerFactory.getLogger(PacketProtection.class);
  private static final int MAX_DATAGRAM_BYTES =
      PeerTransport.MAX_PACKET_BYTES + SecureLink.OVERHEAD_BYTES;
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** By replica index; null at the local one. */
  private final @Nullable SecureLink[] links;

  private final byte[] sendBuffer = new byte[MAX_DATAGRAM_BYTES];
  private final byte[] packetBuffer = new byte[PeerTransport.MAX_PACKET_BYTES];
  private long staleCount;
  private long unauthenticCount;
  private long nextWarningNanos = System.nanoTime();

  PacketProtection(ClusterSecret secret, NodeConfig config) {
    int localIndex = config.getReplicaConfig().replicaIndex();
    links = new @Nullable SecureLink[config.getReplicaConfig().replicaCount()];
    for (int index = 0; index < links.length; index++) {
      if (index != localIndex) {
        links[index] = new SecureLink(secret, config.getNode().shard(), localIndex, index);
      }
    }
  }

  void sendPacket(int replicaIndex, byte[] packet, int length, SecureLink.Listener listener) {
    SecureLink link = links[replicaIndex];
    if (link == null) {
      throw new IllegalArgumentException("replicaIndex " + replicaIndex + " is the local replica");
    }
    listener.sendDatagram(replicaIndex, sendBuffer, link.sealPacket(packet, length, sendBuffer));
  }

  void receiveDatagram(
      byte[] datagram, int length, InetSocketAddress source, SecureLink.Listener listener) {
    int senderIndex = SecureLink.getSenderIndex(datagram, length);
    SecureLink link = senderIndex >= 0 && senderIndex < links.length ? links[senderIndex] : null;
    SecureLink.Outcome outcome =
        link == null || length > MAX_DATAGRAM_BYTES
            ? SecureLink.Outcome.UNAUTHENTIC
            : link.receiveDatagram(datagram, length, packetBuffer, listener);
    if (outcome == SecureLink.Outcome.STALE) {
      staleCount++;
    } else if (outcome == SecureLink.Outcome.UNAUTHENTIC) {
      reportUnauthenticDatagram(source);
    }
  }

  void describeStatus(Map<String, String> status) {
    status.put("peer_datagrams_stale", Long.toString(staleCount));
    status.put("peer_datagrams_unauthentic", Long.toString(unauthenticCount));
  }

  private void reportUnauthenticDatagram(InetSocketAddress source) {
    unauthenticCount++;
    long nowNanos = System.nanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOG.warn(
          "dropped a datagram from {} that failed authentication ({} so far); if it is a peer's,"
              + " compare cluster_secret_file and topology_file on both nodes",
          source,
          unauthenticCount);
    }
  }
}
