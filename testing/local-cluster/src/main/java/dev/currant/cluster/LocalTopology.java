package dev.currant.cluster;

import dev.currant.server.config.Topology;
import java.util.ArrayList;
import java.util.List;

/**
 * Derives a local cluster's topology from its previous one, whose changes the nodes have stored.
 */
final class LocalTopology {
  private LocalTopology() {}

  /** Returns the topology with the ports and the read replicas that {@code spec} specifies. */
  static Topology deriveTopology(ClusterSpec spec, Topology previous) {
    long version = previous.topologyVersion();
    Topology topology =
        new Topology(
            previous.clusterId(),
            version,
            previous.regions(),
            previous.readingRegions(),
            previous.shards(),
            previous.nodes().stream()
                .map(
                    voter ->
                        voter.joinedVersion() > 0
                            ? voter
                            : PortLayout.createNode(spec, previous, voter.getPosition(), 0))
                .toList(),
            previous.readReplicaEntries(),
            previous.resharding());
    List<Topology.Position> positions = listReadReplicaPositions(spec, previous);
    for (Topology.Node node : topology.listReadReplicas()) {
      if (!positions.contains(node.getPosition())) {
        topology = topology.putNode(node.withRemovedVersion(version + 1));
      }
    }
    for (Topology.Position position : positions) {
      Topology.Node entry = topology.findEntry(position);
      if (entry == null
          || !entry.equals(
              PortLayout.createNode(spec, previous, position, entry.joinedVersion()))) {
        topology = topology.putNode(PortLayout.createNode(spec, previous, position, version + 1));
      }
    }
    return topology;
  }

  private static List<Topology.Position> listReadReplicaPositions(
      ClusterSpec spec, Topology previous) {
    if (spec.readReplicaCount().isEmpty()) {
      return previous.listReadReplicas().stream().map(Topology.Node::getPosition).toList();
    }
    List<Topology.Position> positions = new ArrayList<>();
    previous.listReadReplicas().stream()
        .filter(node -> !previous.hasVoters(node.region()))
        .forEach(node -> positions.add(node.getPosition()));
    for (int copyIndex = 1; copyIndex <= spec.readReplicaCount().getAsInt(); copyIndex++) {
      for (Topology.Node voter : previous.nodes()) {
        positions.add(new Topology.Position(voter.shard(), voter.region(), copyIndex));
      }
    }
    return positions;
  }
}
