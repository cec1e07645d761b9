package dev.currant.storage.peer;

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
 */
public record PeerNetwork(
    int localIndex,
    int voterCount,
    List<InetSocketAddress> addresses,
    long fingerprint,
    PeerSockets sockets,
    LongSupplier shardIdentity) {

  /** Creates a network that accepts any shard identity, as a move from another shard must. */
  public PeerNetwork(
      int localIndex,
      int voterCount,
      List<InetSocketAddress> addresses,
      long fingerprint,
      PeerSockets sockets) {
    this(localIndex, voterCount, addresses, fingerprint, sockets, () -> Generation.NO_IDENTITY);
  }

  /** Creates the network of a shard without read replicas. */
  public PeerNetwork(
      int localIndex, List<InetSocketAddress> addresses, long fingerprint, PeerSockets sockets) {
    this(localIndex, addresses.size(), addresses, fingerprint, sockets);
  }

  PeerNetwork withShardIdentity(LongSupplier identity) {
    return new PeerNetwork(localIndex, voterCount, addresses, fingerprint, sockets, identity);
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
