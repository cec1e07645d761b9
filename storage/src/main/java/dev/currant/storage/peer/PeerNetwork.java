package dev.currant.storage.peer;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.Generation;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * How a replica reaches the others of its shard over TCP.
 *
 * @param voterCount the members with lower ids are voters, and the others read replicas
 * @param addresses by member id; the element at {@code localIndex} is the address to listen on.
 *     Each connection reads its element again, and resolves it if it is unresolved.
 * @param fingerprint equal on the replicas of one shard, and different on any other node
 * @param shardIdentity the identity that the other end must have, unless either end has none
 * @param featureLevel {@link PeerServices} replaces it with that of the node
 */
public record PeerNetwork(
    int localIndex,
    int voterCount,
    List<InetSocketAddress> addresses,
    long fingerprint,
    PeerSockets sockets,
    LongSupplier shardIdentity,
    FeatureLevel featureLevel) {

  /** Creates a network that accepts any shard identity, as a move from another shard must. */
  public PeerNetwork(
      int localIndex,
      int voterCount,
      List<InetSocketAddress> addresses,
      long fingerprint,
      PeerSockets sockets) {
    this(
        localIndex,
        voterCount,
        addresses,
        fingerprint,
        sockets,
        () -> Generation.NO_IDENTITY,
        FeatureLevel.createFixed(FeatureLevel.RELEASE_0_2));
  }

  /** Creates the network of a shard without read replicas. */
  public PeerNetwork(
      int localIndex, List<InetSocketAddress> addresses, long fingerprint, PeerSockets sockets) {
    this(localIndex, addresses.size(), addresses, fingerprint, sockets);
  }

  PeerNetwork withShardIdentity(LongSupplier identity) {
    return new PeerNetwork(
        localIndex, voterCount, addresses, fingerprint, sockets, identity, featureLevel);
  }

  PeerNetwork withFeatureLevel(FeatureLevel level) {
    return new PeerNetwork(
        localIndex, voterCount, addresses, fingerprint, sockets, shardIdentity, level);
  }

  public boolean isReadReplica() {
    return localIndex >= voterCount;
  }

  InetSocketAddress resolveAddress(int replicaIndex) {
    InetSocketAddress address = addresses.get(replicaIndex);
    return address.isUnresolved()
        ? new InetSocketAddress(address.getHostString(), address.getPort())
        : address;
  }
}
