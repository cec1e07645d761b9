package dev.currant.cluster;

import dev.currant.cluster.process.JvmProcess;
import dev.currant.cluster.reshard.ReshardTarget;
import dev.currant.cluster.reshard.Resharder;
import dev.currant.cluster.reshard.ShardHosts;
import dev.currant.cluster.status.TopologyPublisher;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Starts and stops the nodes of a local cluster as its shards are added and removed. */
record LocalShardHosts(ClusterDirectory directory) implements ShardHosts {
  Topology reshardCluster(ReshardTarget target, boolean force, Consumer<String> reporter)
      throws IOException {
    try (Closeable _ = directory.acquireReshardLock()) {
      ClusterProcesses.readProcesses(directory).requireEmulator();
      Topology topology = directory.readTopology();
      String nodeId = topology.nodes().getFirst().id();
      TopologyPublisher.requireClusterSecret(
          NodeSettings.readSettings(directory.getConfigFile(nodeId)));
      return new Resharder(topology, this, directory.readCredentials(nodeId), reporter)
          .reshardCluster(target, force);
    }
  }

  @Override
  public List<Topology.Node> planNodes(Topology topology, int shardCount) throws IOException {
    ClusterSpec spec = directory.readState().spec();
    List<Topology.Node> nodes =
        topology.listAddedPositions(shardCount).stream()
            .map(position -> PortLayout.createNode(spec, topology, position, 0))
            .toList();
    // The emulator keeps the other regions' ports of a node that was removed.
    for (Topology.Node node : nodes) {
      PortLayout.requireFreePorts(node, node.region());
    }
    return nodes;
  }

  @Override
  public void applyTopology(Topology topology) throws IOException {
    try (Closeable _ = directory.acquireLock()) {
      ClusterProcesses existing = ClusterProcesses.readProcesses(directory);
      existing.requireEmulator();
      Topology merged = directory.readTopology().mergeChanges(topology);
      removeNodes(existing, merged.shards().size());
      ClusterState state =
          new ClusterPlan(directory, existing.state().spec(), merged)
              .writeConfigFiles()
              .withPids(existing.state());
      directory.writeState(state);
      ClusterProcesses processes = new ClusterProcesses(directory, state);
      // Any request makes the emulator add the routes of new nodes.
      processes.updateLinks(List.of());
      for (LocalNode node : state.listAllNodes()) {
        processes = node.pid() == 0 ? processes.spawnNode(node.id()) : processes;
      }
    }
  }

  @Override
  public Optional<String> describeStart(Topology.Node node) throws IOException {
    JvmProcess process = ClusterProcesses.readProcesses(directory).getNodeProcess(node.id());
    return process.isRunning()
        ? Optional.empty()
        : Optional.of(
            "see %s, and run 'cluster start-node %s'".formatted(process.logFile(), node.id()));
  }

  private void removeNodes(ClusterProcesses processes, int shardCount) throws IOException {
    List<String> nodeIds =
        processes.state().listAllNodes().stream()
            .filter(node -> node.shard() >= shardCount)
            .map(LocalNode::id)
            .toList();
    JvmProcess.stopProcesses(nodeIds.stream().map(processes::getNodeProcess).toList());
    // A read replica that was removed earlier has kept its data directory.
    Stream<String> readReplicaIds =
        directory.readTopology().readReplicaEntries().stream()
            .filter(node -> node.shard() >= shardCount)
            .map(Topology.Node::id);
    for (String nodeId : Stream.concat(nodeIds.stream(), readReplicaIds).distinct().toList()) {
      FileTrees.deleteTree(directory.getDataDirectory(nodeId));
    }
  }
}
