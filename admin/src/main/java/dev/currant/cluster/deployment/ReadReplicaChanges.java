package dev.currant.cluster.deployment;

import dev.currant.cluster.process.Polling;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeState;
import dev.currant.cluster.status.TopologyPublisher;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Adds and removes read replicas of a cluster that {@link Deployment} configured. */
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
      // A removed node that starts with the new topology file must not find its id there.
      String suffix =
          topology.findEntry(position) == null ? "" : ".v" + (topology.topologyVersion() + 1);
      Topology.Node node =
          Deployment.createJoiningNode(
              topology, position.formatNodeId() + suffix, position, hostText);
      var _ = new NodeConfig(template, topology.putNode(node));
      return files.publishNode(topology, node, template, publisher);
    }
  }

  /** Tells the read replica first, so that the voters stream to it until it has drained. */
  public TopologyChange removeReadReplica(String nodeId) throws IOException {
    try (Closeable _ = files.acquireLock()) {
      Topology topology = fetchTopology();
      Topology.Node node = topology.getNode(nodeId);
      Topology changed = topology.removeReadReplica(nodeId);
      if (publisher.exchangeWithNode(node, changed).topology() != null) {
        Polling.waitUntil(
            () ->
                NodeProbe.probeNode(nodeId, node.getAddress(node.region()), publisher.credentials())
                        .state()
                    == NodeState.DOWN,
            DRAIN_TIMEOUT);
      }
      TopologyFile.writeTopology(changed, files.topologyFile());
      return new TopologyChange(
          node, files.getSettingsFile(nodeId), publisher.publishTopology(changed));
    }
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
