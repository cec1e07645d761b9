package dev.currant.cluster;

import dev.currant.cluster.deployment.SharedSettings;
import dev.currant.cluster.process.MachineResources;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import dev.currant.server.config.SlotMap;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The topology and node settings that follow from a spec. Construction validates them all. */
final class ClusterPlan {
  private final ClusterDirectory directory;
  private final ClusterSpec spec;
  private final Topology topology;
  private final List<NodeConfig> nodeConfigs;

  /** Plans a new cluster. */
  ClusterPlan(ClusterDirectory directory, ClusterSpec spec, String clusterId) {
    this(
        directory,
        spec,
        LocalTopology.deriveTopology(spec, PortLayout.createTopology(spec, clusterId, 1)));
  }

  ClusterPlan(ClusterDirectory directory, ClusterSpec spec, Topology topology) {
    this.directory = directory;
    this.spec = spec.withShardCount(topology.shards().size());
    this.topology = topology;
    MachineResources share =
        MachineResources.detectResources().computeNodeShare(topology.listAllNodes().size());
    this.nodeConfigs =
        topology.listAllNodes().stream().map(node -> createConfig(node, share)).toList();
  }

  Topology getTopology() {
    return topology;
  }

  /** Returns the parameters that existing data depends on, in the form of their options. */
  String describeShape() {
    return "--shards %d --regions %d%s --set write_quorum=%d"
        .formatted(
            spec.shardCount(),
            topology.regions().size(),
            spec.emptyRegionCount() == 0 ? "" : " --empty-regions " + spec.emptyRegionCount(),
            nodeConfigs.getFirst().getReplicaConfig().writeQuorum());
  }

  /**
   * Writes the secret, the topology and the settings files, and returns a state without processes.
   */
  ClusterState writeConfigFiles() throws IOException {
    SecretFiles.createSecretFile(directory.getSecretFile());
    TopologyFile.writeTopology(topology, directory.getTopologyFile());
    for (NodeConfig config : nodeConfigs) {
      var file = directory.getConfigFile(config.getNode().id());
      Files.createDirectories(file.resolveSibling(""));
      config.getSettings().writeSettings(file);
    }
    List<LocalNode> nodes = topology.nodes().stream().map(this::createLocalNode).toList();
    List<LocalNode> readReplicas =
        topology.listReadReplicas().stream().map(this::createLocalNode).toList();
    return new ClusterState(nodes, readReplicas, 0, topology.clusterId(), spec);
  }

  private NodeConfig createConfig(Topology.Node node, MachineResources share) {
    Map<String, String> values = new HashMap<>();
    values.put(Setting.IO_THREADS.getName(), Integer.toString(Math.min(share.coreCount(), 16)));
    values.put(Setting.CACHE_SIZE_MB.getName(), Integer.toString(share.computeCacheMb()));
    values.put(Setting.CLUSTER_SECRET_FILE.getName(), directory.getSecretFile().toString());
    values.putAll(spec.settings());
    SharedSettings.shiftMetricsPort(
        values,
        PortLayout.computeNodeIndex(
            spec, new SlotMap(topology).countInitialShards(), node.getPosition()));
    SharedSettings.putNodeSettings(
        values, node.id(), directory.getTopologyFile(), directory.getDataDirectory(node.id()));
    return new NodeConfig(NodeSettings.parseSettings(values), topology);
  }

  private LocalNode createLocalNode(Topology.Node node) {
    Map<String, String> addresses = new TreeMap<>();
    node.addresses().forEach((region, address) -> addresses.put(region, address.toString()));
    return new LocalNode(
        node.id(),
        node.region(),
        node.shard(),
        0,
        directory.getDataDirectory(node.id()).toString(),
        directory.getLogFile(node.id()).toString(),
        topology.shards().get(node.shard()).slots().stream()
            .map(range -> List.of(range.first(), range.last()))
            .toList(),
        addresses);
  }
}
