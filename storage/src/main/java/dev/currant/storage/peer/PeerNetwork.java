package dev.currant.storage.peer;

import java.net.InetSocketAddress;
import java.util.List;

/**
 * How a replica reaches the others of its shard over TCP.
 *
 * @param voterCount the members with lower ids are voters, and the others read replicas
 * @param addresses by member id; the element at {@code localIndex} is the address to listen on.
 *     Each connection reads its element again, and resolves it if it is unresolved.
 * @param fingerprint equal on the replicas of one shard, and different on any other node
 */
public record PeerNetwork(
    int localIndex,
    int voterCount,
    List<InetSocketAddress> addresses,
    long fingerprint,
    PeerSockets sockets) {
  /** Creates the network of a shard without read replicas. */
  public PeerNetwork(
      int localIndex, List<InetSocketAddress> addresses, long fingerprint, PeerSockets sockets) {
    this(localIndex, addresses.size(), addresses, fingerprint, sockets);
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
