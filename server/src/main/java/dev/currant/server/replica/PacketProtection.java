package dev.currant.server.replica;

import dev.currant.core.spi.PeerTransport;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Topology;
import dev.currant.server.security.ClusterSecret;
import dev.currant.server.security.RotatingLink;
import dev.currant.server.security.SecureLink;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's secure links, and the counts of what they refused. Owned by the replica thread. */
final class PacketProtection {
  private static final Logger LOG = LoggerFactory.getLogger(PacketProtection.class);
  private static final int MAX_DATAGRAM_BYTES =
      PeerTransport.MAX_PACKET_BYTES + SecureLink.OVERHEAD_BYTES;
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_OVERLAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Time for both handshakes once the peer has shown that it has the new keys. */
  private static final long FINAL_OVERLAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** By member id; null for a member that is no peer. */
  private final @Nullable RotatingLink[] links;

  /** Their established sessions bridge the time in which only one side has the new keys. */
  private final @Nullable RotatingLink[] previousLinks;

  private List<ClusterSecret> secrets;
  private final long[] overlapEndNanos;
  private final int localIndex;
  private final AtomicInteger contactedPeerMask = new AtomicInteger();
  private volatile int peerMask;
  private List<Topology.Node> voters = List.of();
  private Map<Integer, Topology.Node> peers = Map.of();

  private final byte[] sendBuffer = new byte[MAX_DATAGRAM_BYTES];
  private final byte[] packetBuffer = new byte[PeerTransport.MAX_PACKET_BYTES];
  private long staleCount;
  private long unauthenticCount;
  private long nextWarningNanos = System.nanoTime();

  PacketProtection(List<ClusterSecret> secrets, NodeConfig config) {
    this.secrets = secrets;
    int memberIdCount = config.getTopology().getMemberIdCount();
    links = new @Nullable RotatingLink[memberIdCount];
    previousLinks = new @Nullable RotatingLink[memberIdCount];
    overlapEndNanos = new long[memberIdCount];
    localIndex = config.getReplicaConfig().replicaIndex();
    updateMembers(config);
  }

  /**
   * The keys depend on the shard's voters, so a replaced node is shut out, and so is a peer that
   * starts without knowing of the replacement: it could otherwise form a second quorum with the
   * replaced node.
   */
  void updateMembers(NodeConfig config) {
    List<Topology.Node> changedVoters = config.getTopology().getReplicas(config.getNode().shard());
    Map<Integer, Topology.Node> changedPeers = config.getTopology().getPeers(config.getNode());
    for (int memberId = 0; memberId < links.length; memberId++) {
      Topology.Node peer = changedPeers.get(memberId);
      boolean isSamePeer = Objects.equals(peer, peers.get(memberId));
      if (!isSamePeer || !changedVoters.equals(voters)) {
        previousLinks[memberId] = isSamePeer ? links[memberId] : null;
        overlapEndNanos[memberId] = System.nanoTime() + MAX_OVERLAP_NANOS;
        int peerIndex = memberId;
        links[memberId] =
            peer == null
                ? null
                : new RotatingLink(
                    peerIndex,
                    secret ->
                        new SecureLink(
                            deriveLinkSecret(secret, changedVoters, config.getNode(), peer),
                            peer.shard(),
                            localIndex,
                            peerIndex),
                    secrets);
      }
    }
    voters = changedVoters;
    peers = changedPeers;
    peerMask = peers.keySet().stream().mapToInt(memberId -> 1 << memberId).sum();
  }

  void updateSecrets(List<ClusterSecret> changedSecrets) {
    secrets = changedSecrets;
    Stream.concat(Arrays.stream(links), Arrays.stream(previousLinks))
        .filter(Objects::nonNull)
        .forEach(link -> link.updateSecrets(changedSecrets));
  }

  /** A read replica's identity enters the keys of its own links only. */
  private static ClusterSecret deriveLinkSecret(
      ClusterSecret secret,
      List<Topology.Node> shardVoters,
      Topology.Node localNode,
      Topology.Node peer) {
    List<String> identities =
        Stream.concat(
                shardVoters.stream().filter(node -> node.joinedVersion() > 0),
                Stream.of(localNode, peer).filter(Topology.Node::isReadReplica))
            .map(Topology.Node::formatIdentity)
            .toList();
    return identities.isEmpty() ? secret : secret.deriveSecret("members " + identities);
  }

  /** Returns one bit per peer of which no packet arrived since the last call. Thread-safe. */
  int takeSilentPeerMask() {
    return ~contactedPeerMask.getAndSet(0) & peerMask;
  }

  void sendPacket(int replicaIndex, byte[] packet, int length, SecureLink.Listener listener) {
    RotatingLink link = links[replicaIndex];
    if (link == null) {
      throw new IllegalArgumentException("replicaIndex " + replicaIndex + " is not a peer");
    }
    link.sendPacket(packet, length, sendBuffer, listener);
    RotatingLink previous = previousLinks[replicaIndex];
    if (previous != null && System.nanoTime() - overlapEndNanos[replicaIndex] > 0) {
      previousLinks[replicaIndex] = null;
    } else if (previous != null) {
      previous.sendPacket(packet, length, sendBuffer, listener);
    }
  }

  void receiveDatagram(
      byte[] datagram, int length, InetSocketAddress source, SecureLink.Listener listener) {
    int senderIndex = SecureLink.getSenderIndex(datagram, length);
    RotatingLink link = senderIndex >= 0 && senderIndex < links.length ? links[senderIndex] : null;
    RotatingLink previous = link == null ? null : previousLinks[senderIndex];
    if (previous != null && previous.continuesSession(datagram, length)) {
      link = previous;
    }
    SecureLink.Outcome outcome =
        link == null || length > MAX_DATAGRAM_BYTES
            ? SecureLink.Outcome.UNAUTHENTIC
            : link.receiveDatagram(datagram, length, packetBuffer, listener);
    if (previous != null && !previous.equals(link) && outcome == SecureLink.Outcome.ACCEPTED) {
      overlapEndNanos[senderIndex] =
          Math.min(overlapEndNanos[senderIndex], System.nanoTime() + FINAL_OVERLAP_NANOS);
    }
    if (outcome == SecureLink.Outcome.STALE) {
      staleCount++;
    } else if (outcome == SecureLink.Outcome.UNAUTHENTIC) {
      reportUnauthenticDatagram(source);
    } else if ((contactedPeerMask.get() & 1 << senderIndex) == 0) {
      contactedPeerMask.accumulateAndGet(1 << senderIndex, (mask, bit) -> mask | bit);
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
              + " compare the release, cluster_secret_file and topology_file on both nodes",
          source,
          unauthenticCount);
    }
  }
}
