package dev.currant.cluster;

import dev.currant.server.config.Address;
import dev.currant.server.config.ReadingRegions;
import dev.currant.server.config.ReshardState;
import dev.currant.server.config.SlotMap;
import dev.currant.server.config.Topology;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Assigns a local cluster's ports. Each node has one client port and one peer port per region: it
 * listens on those of its own region, and the emulator on the others. Client ports start at the
 * base port, peer ports 500 above it, and the emulator's control port is the last of the 1,000.
 */
final class PortLayout {
  private static final String HOST = "127.0.0.1";
  private static final int PEER_PORT_OFFSET = 500;
  private static final int CONTROL_PORT_OFFSET = 999;
  private static final int MAX_BASE_PORT = 65_535 - CONTROL_PORT_OFFSET;

  private PortLayout() {}

  static void validateBasePort(int basePort) {
    if (basePort < 1 || basePort > MAX_BASE_PORT) {
      throw new IllegalArgumentException(
          "base-port is %d; it must be from 1 to %d".formatted(basePort, MAX_BASE_PORT));
    }
  }

  /** Throws unless the cluster's nodes fit in its ports. One on separate machines need not. */
  static void validateShardCount(ClusterSpec spec) {
    int shardCount = spec.shardCount();
    int regionCount = spec.listRegions().size();
    int maxShardCount = (CONTROL_PORT_OFFSET - PEER_PORT_OFFSET) / (regionCount * regionCount);
    if (shardCount > maxShardCount) {
      throw new IllegalArgumentException(
          "shards is %d; with %d regions it must be from 1 to %d to fit in 1,000 ports"
              .formatted(shardCount, regionCount, maxShardCount));
    }
  }

  static Address getControlAddress(ClusterSpec spec) {
    return new Address(HOST, spec.basePort() + CONTROL_PORT_OFFSET);
  }

  static Topology createTopology(ClusterSpec spec, String clusterId, long topologyVersion) {
    List<String> regions = spec.listVotingRegions();
    List<Topology.Node> nodes = new ArrayList<>();
    for (int shard = 0; shard < spec.shardCount(); shard++) {
      for (String region : regions) {
        nodes.add(createNode(spec, spec.shardCount(), new Topology.Position(shard, region, 0), 0));
      }
    }
    return new Topology(
        clusterId,
        topologyVersion,
        regions,
        spec.listEmptyRegions(),
        Topology.createEvenShards(spec.shardCount()),
        nodes,
        /* readReplicaEntries= */ List.of(),
        ReshardState.INITIAL);
  }

  static Topology.Node createNode(
      ClusterSpec spec, Topology topology, Topology.Position position, long joinedVersion) {
    return createNode(spec, new SlotMap(topology).countInitialShards(), position, joinedVersion);
  }

  private static Topology.Node createNode(
      ClusterSpec spec, int initialShardCount, Topology.Position position, long joinedVersion) {
    List<String> regions = spec.listRegions();
    int portOffset = computeNodeIndex(spec, initialShardCount, position) * regions.size();
    if (PEER_PORT_OFFSET + portOffset + regions.size() > CONTROL_PORT_OFFSET) {
      throw new IllegalArgumentException(
          "node %s does not fit in 1,000 ports; use fewer shards or read replicas"
              .formatted(position.formatNodeId()));
    }
    int firstPort = spec.basePort() + portOffset;
    return new Topology.Node(
        position.formatNodeId(),
        position,
        assignAddresses(regions, firstPort),
        assignAddresses(regions, firstPort + PEER_PORT_OFFSET),
        joinedVersion);
  }

  /** Returns a number that is unique in the cluster, and independent of which other nodes exist. */
  static int computeNodeIndex(ClusterSpec spec, int initialShardCount, Topology.Position position) {
    List<String> regions = spec.listRegions();
    int copyNumber =
        position.copyIndex() == 0 ? 0 : ReadingRegions.computeCopyNumber(position.copyIndex());
    int groupIndex =
        position.shard() < initialShardCount
            ? copyNumber * initialShardCount + position.shard()
            : position.shard() * (1 + Topology.MAX_COPY_INDEX) + copyNumber;
    return groupIndex * regions.size() + regions.indexOf(position.region());
  }

  /** Throws unless the ports of {@code node} that {@code viewerRegion} uses can be bound. */
  static void requireFreePorts(Topology.Node node, String viewerRegion) throws IOException {
    requireFreePort(node.getAddress(viewerRegion));
    requireFreePort(node.getPeerAddress(viewerRegion));
  }

  static void requireFreePort(Address address) throws IOException {
    InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    try (ServerSocket tcpSocket = new ServerSocket();
        DatagramSocket udpSocket = new DatagramSocket(null)) {
      tcpSocket.bind(socketAddress);
      udpSocket.bind(socketAddress);
    } catch (IOException exception) {
      throw new IOException(
          "cannot listen on %s (%s); stop the process that uses the port or choose another --base-port"
              .formatted(address, exception.getMessage()),
          exception);
    }
  }

  private static Map<String, Address> assignAddresses(List<String> regions, int firstPort) {
    Map<String, Address> addresses = new HashMap<>();
    for (String region : regions) {
      addresses.put(region, new Address(HOST, firstPort + addresses.size()));
    }
    return addresses;
  }
}
