package dev.currant.cluster.deployment;

import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeState;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.cluster.status.TopologyPublisher;
import dev.currant.cluster.status.TopologyPublisher.Exchange;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Replaces a node of a cluster that {@link Deployment} configured. See docs/runbook.md. */
public final class NodeReplacement {

  private static final Pattern VERSION_SUFFIX = Pattern.compile("\\.v[0-9]+$");

  private final Path topologyFile;
  private final TopologyPublisher publisher;

  public NodeReplacement(Path topologyFile, ClientCredentials credentials) {
    this.topologyFile = topologyFile;
    this.publisher = new TopologyPublisher(credentials);
  }

  /**
   * Writes the new node's settings and the new topology, and sends the topology to all nodes.
   *
   * @param hostText {@code host} or {@code host:port}; the default port is the old node's
   * @param force whether to skip the checks that the replacement is safe
   */
  public TopologyChange replaceNode(
      String nodeId, String hostText, Path oldSettingsFile, boolean force) throws IOException {
    try (Closeable _ = new DeploymentFiles(topologyFile).acquireLock()) {
      Topology topology = TopologyFile.readTopology(topologyFile);
      Topology.Node oldNode = topology.getNode(nodeId);
      if (oldNode.isReadReplica()) {
        throw new IllegalArgumentException(
            "node %s is a read replica; use 'cluster remove-read-replica' and 'cluster add-read-replica'"
                .formatted(nodeId));
      }
      NodeConfig oldConfig = new NodeConfig(NodeSettings.readSettings(oldSettingsFile), topology);
      TopologyPublisher.requireClusterSecret(oldConfig.getSettings());
      if (topology.regions().size() == 1) {
        throw new IllegalArgumentException("a replacement needs a second region to copy from");
      }
      List<Exchange> exchanges = publisher.exchangeWithNodes(topology);
      topology = TopologyPublisher.mergeReplies(topology, exchanges);
      Topology.Node currentNode = topology.getReplica(oldNode.shard(), oldNode.region());
      if (!currentNode.equals(oldNode)) {
        throw new IllegalStateException(
            "node %s was already replaced by %s; use the files of that replacement"
                .formatted(nodeId, currentNode.id()));
      }
      if (!force) {
        checkSafety(oldNode, oldConfig.getReplicaConfig().writeQuorum(), exchanges);
      }
      String newId =
          VERSION_SUFFIX.matcher(nodeId).replaceFirst("") + ".v" + (topology.topologyVersion() + 1);
      Topology.Node newNode =
          Deployment.createJoiningNode(
              topology, newId, oldNode.getPosition(), hostText, topology.topologyVersion() + 1);
      return new DeploymentFiles(topologyFile)
          .publishNode(topology, newNode, oldConfig.getSettings(), publisher);
    }
  }

  private void checkSafety(Topology.Node oldNode, int writeQuorum, List<Exchange> exchanges) {
    List<Exchange> replicas =
        exchanges.stream()
            .filter(exchange -> exchange.node().shard() == oldNode.shard())
            .filter(exchange -> !exchange.node().isReadReplica())
            .toList();
    if (replicas.stream()
        .anyMatch(exchange -> exchange.node().equals(oldNode) && exchange.topology() != null)) {
      throw new IllegalStateException("node " + oldNode.id() + " still answers; stop it first");
    }
    int donorCount = Math.min(replicas.size() - 1, replicas.size() - writeQuorum + 1);
    List<String> failures =
        replicas.stream()
            .filter(exchange -> !exchange.node().equals(oldNode))
            .map(this::findDonorFailure)
            .flatMap(Optional::stream)
            .toList();
    if (replicas.size() - 1 - failures.size() < donorCount) {
      throw new IllegalStateException(
          "a new node must catch up from %d peers, but some do not serve %s. Bring them back first: node %s may hold the last copy of a write. See --force"
              .formatted(donorCount, failures, oldNode.id()));
    }
    if (writeQuorum > donorCount) {
      throw new IllegalStateException(
          "with write_quorum %d of %d, node %s could serve stale reads if it is merely cut off; make sure that it is powered off, and pass --force"
              .formatted(writeQuorum, replicas.size(), oldNode.id()));
    }
  }

  private Optional<String> findDonorFailure(Exchange exchange) {
    Topology.Node node = exchange.node();
    if (exchange.topology() == null) {
      return Optional.of(node.id() + ": " + exchange.failure());
    }
    NodeStatus status =
        NodeProbe.probeNode(node.id(), node.getAddress(node.region()), publisher.credentials());
    return status.state() == NodeState.SERVING
        ? Optional.empty()
        : Optional.of(node.id() + ": " + status.detail());
  }
}
