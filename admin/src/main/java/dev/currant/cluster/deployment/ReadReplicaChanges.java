package dev.currant.cluster.deployment;

import dev.currant.cluster.process.Polling;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeState;
import dev.currant.cluster.status.TopologyPublisher;
import dev.currant.cluster.upgrade.UpgradeFinalizer;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.ReadingRegions;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;

/**
 * Adds and removes read replicas and reading regions of a cluster that {@link Deployment}
 * configured.
 */
public final class ReadReplicaChanges {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(70);

  private final DeploymentFiles files;
  private final TopologyPublisher publisher;

  public ReadReplicaChanges(Path topologyFile, ClientCredentials credentials) {
    this.files = new DeploymentFiles(topologyFile);
    this.publisher = new TopologyPublisher(credentials);
  }

  /**
   * Adds a read replica with the shard, region and settings of the node {@code nodeId}.
   *
   * @param hostText {@code host} or {@code host:port}
   */
  public TopologyChange addReadReplica(String nodeId, String hostText) throws IOException {
    try (Closeable _ = files.acquireLock()) {
      Topology topology = fetchTopology();
      Topology.Position position = topology.getFreePosition(nodeId);
      NodeSettings template = NodeSettings.readSettings(files.getSettingsFile(nodeId));
      TopologyPublisher.requireClusterSecret(template);
      Topology.Node node = createNode(topology, position, hostText, topology.topologyVersion() + 1);
      var _ = new NodeConfig(template, topology.putNode(node));
      return files.publishNode(topology, node, template, publisher);
    }
  }

  /**
   * Adds a region without voters. Each node gets the settings of its shard's first voter.
   *
   * @param hosts one per shard for the first copies, and optionally one per shard for the second
   */
  public List<TopologyChange> addReadingRegion(String region, List<String> hosts)
      throws IOException {
    try (Closeable _ = files.acquireLock()) {
      Topology topology = fetchTopology();
      int shardCount = topology.shards().size();
      if (hosts.size() % shardCount != 0 || hosts.size() > shardCount * Topology.MAX_COPY_INDEX) {
        throw new IllegalArgumentException(
            "--hosts has %d hosts; it needs one per shard, which is %d, or twice that for two copies"
                .formatted(hosts.size(), shardCount));
      }
      Topology changed =
          ReadingRegions.addRegion(
              topology,
              region,
              hosts.size() / shardCount,
              (position, current) -> {
                int hostIndex =
                    (ReadingRegions.computeCopyNumber(position.copyIndex()) - 1) * shardCount
                        + position.shard();
                return createNode(
                    current, position, hosts.get(hostIndex), topology.topologyVersion() + 1);
              });
      new UpgradeFinalizer(topology, publisher.credentials())
          .requireLevel(FeatureLevel.RELEASE_0_3, "a reading region");
      SequencedMap<Topology.Node, NodeSettings> templates = new LinkedHashMap<>();
      for (Topology.Node node : listMissingNodes(changed, topology)) {
        NodeSettings template =
            NodeSettings.readSettings(
                files.getSettingsFile(topology.getReplicas(node.shard()).getFirst().id()));
        TopologyPublisher.requireClusterSecret(template);
        templates.put(node, template);
      }
      return files.publishNodes(changed, templates, publisher);
    }
  }

  public TopologyChange removeReadReplica(String nodeId) throws IOException {
    return removeNodes(topology -> topology.removeReadReplica(nodeId)).getFirst();
  }

  /** Returns one change per removed node, and none if the region was removed before. */
  public List<TopologyChange> removeReadingRegion(String region) throws IOException {
    return removeNodes(topology -> ReadingRegions.removeRegion(topology, region));
  }

  /** Tells the removed nodes first, so that the voters stream to them until they have drained. */
  private List<TopologyChange> removeNodes(UnaryOperator<Topology> removal) throws IOException {
    try (Closeable _ = files.acquireLock()) {
      Topology topology = fetchTopology();
      Topology changed = removal.apply(topology);
      List<Topology.Node> removedNodes = listMissingNodes(topology, changed);
      List<Topology.Node> drainingNodes =
          publisher.exchangeWithNodes(removedNodes, changed).stream()
              .filter(exchange -> exchange.topology() != null)
              .map(TopologyPublisher.Exchange::node)
              .toList();
      Polling.waitUntil(
          () ->
              NodeProbe.probeNodes(drainingNodes, publisher.credentials()).stream()
                  .allMatch(status -> status.state() == NodeState.DOWN),
          DRAIN_TIMEOUT);
      TopologyFile.writeTopology(changed, files.topologyFile());
      Map<String, String> failures = publisher.publishTopology(changed);
      return removedNodes.stream()
          .map(node -> new TopologyChange(node, files.getSettingsFile(node.id()), failures))
          .toList();
    }
  }

  private static Topology.Node createNode(
      Topology topology, Topology.Position position, String hostText, long joinedVersion) {
    // A removed node that starts with the new topology file must not find its id there.
    String suffix = topology.findEntry(position) == null ? "" : ".v" + joinedVersion;
    return Deployment.createJoiningNode(
        topology, position.formatNodeId() + suffix, position, hostText, joinedVersion);
  }

  /** Returns the read replicas of {@code topology} that {@code other} lacks. */
  private static List<Topology.Node> listMissingNodes(Topology topology, Topology other) {
    List<Topology.Node> nodes = new ArrayList<>(topology.listReadReplicas());
    nodes.removeAll(other.listReadReplicas());
    return nodes;
  }

  /** Returns the file's topology with the changes that the nodes know. */
  private Topology fetchTopology() throws IOException {
    Topology topology = TopologyFile.readTopology(files.topologyFile());
    List<TopologyPublisher.Exchange> exchanges = publisher.exchangeWithNodes(topology);
    if (exchanges.stream().allMatch(exchange -> exchange.topology() == null)) {
      throw new IOException(
          "no node confirmed the topology, so nothing was changed; %s: %s"
              .formatted(exchanges.getFirst().node().id(), exchanges.getFirst().failure()));
    }
    return TopologyPublisher.mergeReplies(topology, exchanges);
  }
}
