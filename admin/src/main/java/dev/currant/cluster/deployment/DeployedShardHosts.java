package dev.currant.cluster.deployment;

import dev.currant.cluster.reshard.ShardHosts;
import dev.currant.cluster.status.TopologyPublisher;
import dev.currant.server.config.Address;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes the files of the shards that are added to a cluster that {@link Deployment} configured.
 */
public final class DeployedShardHosts implements ShardHosts {
  private final DeploymentFiles files;
  private final Map<String, List<String>> hostsByRegion;

  /**
   * {@code hostsByRegion} has the hosts of the added shards, in the order of {@link Deployment}.
   */
  public DeployedShardHosts(Path topologyFile, Map<String, List<String>> hostsByRegion) {
    this.files = new DeploymentFiles(topologyFile);
    this.hostsByRegion = Map.copyOf(hostsByRegion);
  }

  @Override
  public List<Topology.Node> planNodes(Topology topology, int shardCount) {
    if (!topology.listAllRegions().containsAll(hostsByRegion.keySet())) {
      throw new IllegalArgumentException(
          "--region names %s; the regions are %s"
              .formatted(hostsByRegion.keySet(), topology.listAllRegions()));
    }
    if (shardCount <= topology.shards().size()) {
      hostsByRegion.forEach((region, hosts) -> requireKnownHosts(topology, region, hosts));
      return List.of();
    }
    Set<Address> usedAddresses = Deployment.collectAddresses(topology.listAllNodes());
    List<Topology.Node> nodes = new ArrayList<>();
    for (String region : topology.listAllRegions()) {
      TopologyPublisher.requireClusterSecret(readTemplate(topology, region));
      List<Topology.Position> positions =
          topology.listAddedPositions(shardCount).stream()
              .filter(position -> position.region().equals(region))
              .toList();
      List<String> hosts = hostsByRegion.getOrDefault(region, List.of());
      if (hosts.size() != positions.size()) {
        throw new IllegalArgumentException(
            "--region %s has %d hosts; it needs %d, one per added node, those of the voters first"
                .formatted(region, hosts.size(), positions.size()));
      }
      int defaultPort = Deployment.getDefaultPort(topology, 0, region);
      for (int index = 0; index < hosts.size(); index++) {
        Topology.Position position = positions.get(index);
        Address address = Deployment.reserveAddress(hosts.get(index), defaultPort, usedAddresses);
        nodes.add(Deployment.createNode(selectNodeId(topology, position), position, address, 0));
      }
    }
    return nodes;
  }

  @Override
  public void applyTopology(Topology topology) throws IOException {
    try (Closeable _ = files.acquireLock()) {
      for (Topology.Node node : topology.listAllNodes()) {
        if (topology.shards().get(node.shard()).addedStep() > 0
            && topology.shards().get(node.shard()).slots().isEmpty()
            && !Files.exists(files.getSettingsFile(node.id()))) {
          NodeSettings template = readTemplate(topology, node.region());
          files.writeSettings(node, files.assignMetricsPort(template, topology, node));
        }
      }
      TopologyFile.writeTopology(
          TopologyFile.readTopology(files.topologyFile()).mergeChanges(topology),
          files.topologyFile());
    }
  }

  @Override
  public Optional<String> describeStart(Topology.Node node) {
    return Optional.of(
        "on %s, run 'currant server --config %s.conf' with copies of that file, %s and the secret files"
            .formatted(node.getAddress(node.region()).host(), node.id(), files.topologyFile()));
  }

  private NodeSettings readTemplate(Topology topology, String region) {
    Topology.Node template =
        topology.listRegionMembers(0, region).stream()
            .findFirst()
            .orElse(topology.getReplicas(0).getFirst());
    return NodeSettings.readSettings(files.getSettingsFile(template.id()));
  }

  /** A removed node's data directory may still exist under its id. */
  private String selectNodeId(Topology topology, Topology.Position position) {
    String nodeId = position.formatNodeId();
    return Files.exists(files.getSettingsFile(nodeId))
        ? nodeId + ".v" + (topology.topologyVersion() + 1)
        : nodeId;
  }

  /**
   * A repeated command names the hosts that it has added, whose nodes may have been replaced or
   * removed.
   */
  private static void requireKnownHosts(Topology topology, String region, List<String> hosts) {
    int lastAddedStep = topology.shards().getLast().addedStep();
    List<Topology.Node> nodes =
        Stream.concat(topology.nodes().stream(), topology.readReplicaEntries().stream())
            .filter(node -> node.region().equals(region))
            .filter(
                node ->
                    node.removedVersion() == 0
                        || topology.shards().get(node.shard()).addedStep() == lastAddedStep)
            .toList();
    long replacedCount =
        nodes.stream()
            .filter(
                node ->
                    lastAddedStep > 0
                        && topology.shards().get(node.shard()).addedStep() == lastAddedStep
                        && node.joinedVersion() > 0)
            .count();
    List<String> unknownHosts =
        hosts.stream()
            .filter(
                host ->
                    nodes.stream()
                        .map(node -> node.getAddress(region))
                        .noneMatch(
                            address -> address.equals(Deployment.parseHost(host, address.port()))))
            .toList();
    if (unknownHosts.size() > replacedCount) {
      throw new IllegalArgumentException(
          "--region names the host %s, but no shard is to be added: the cluster has %d. To change the hosts of a shard without slots, first remove it with a lower --shards"
              .formatted(unknownHosts.getFirst(), topology.shards().size()));
    }
  }
}
