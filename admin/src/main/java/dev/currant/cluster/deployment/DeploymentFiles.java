package dev.currant.cluster.deployment;

import dev.currant.cluster.status.TopologyPublisher;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The topology file of a cluster on several hosts, and the settings files beside it. */
record DeploymentFiles(Path topologyFile) {
  Path getSettingsFile(String nodeId) {
    return topologyFile.resolveSibling(nodeId + ".conf");
  }

  /** A command holds this from its read of the topology file to its write. */
  Closeable acquireLock() throws IOException {
    // Reports a wrong path before a lock file is created there.
    var _ = TopologyFile.readTopology(topologyFile);
    return FileLocks.acquireLock(topologyFile.resolveSibling(topologyFile.getFileName() + ".lock"));
  }

  /** Writes the settings of {@code node} and the topology that includes it, and tells all nodes. */
  TopologyChange publishNode(
      Topology topology, Topology.Node node, NodeSettings template, TopologyPublisher publisher)
      throws IOException {
    return publishNodes(topology.putNode(node), Map.of(node, template), publisher).getFirst();
  }

  /** As {@link #publishNode}, for the new nodes of {@code changed}. */
  List<TopologyChange> publishNodes(
      Topology changed, Map<Topology.Node, NodeSettings> templates, TopologyPublisher publisher)
      throws IOException {
    for (Map.Entry<Topology.Node, NodeSettings> entry : templates.entrySet()) {
      writeSettings(entry.getKey(), assignMetricsPort(entry.getValue(), changed, entry.getKey()));
    }
    TopologyFile.writeTopology(changed, topologyFile);
    Map<String, String> failures = publisher.publishTopology(changed);
    templates.keySet().forEach(node -> failures.remove(node.id()));
    return templates.keySet().stream()
        .map(node -> new TopologyChange(node, getSettingsFile(node.id()), failures))
        .toList();
  }

  void writeSettings(Topology.Node node, NodeSettings template) throws IOException {
    createSettings(template, node).writeSettings(getSettingsFile(node.id()));
  }

  /** Raises {@code metrics_port} past those of the other nodes on the host of {@code node}. */
  NodeSettings assignMetricsPort(NodeSettings template, Topology topology, Topology.Node node) {
    if (template.isNone(Setting.METRICS_PORT)) {
      return template;
    }
    int port = template.getInteger(Setting.METRICS_PORT);
    String host = node.getAddress(node.region()).host();
    for (Topology.Node other : topology.listAllNodes()) {
      if (other.getAddress(other.region()).host().equals(host)
          && Files.exists(getSettingsFile(other.id()))) {
        NodeSettings settings = NodeSettings.readSettings(getSettingsFile(other.id()));
        if (!settings.isNone(Setting.METRICS_PORT)) {
          port = Math.max(port, settings.getInteger(Setting.METRICS_PORT) + 1);
        }
      }
    }
    return template.withValue(Setting.METRICS_PORT, Integer.toString(port));
  }

  private NodeSettings createSettings(NodeSettings template, Topology.Node node) {
    Path dataDirectory =
        Path.of(template.getText(Setting.DATA_DIRECTORY)).resolveSibling(node.id());
    NodeSettings settings =
        template
            .withValue(Setting.NODE_ID, node.id())
            .withValue(Setting.DATA_DIRECTORY, dataDirectory.toString());

    String metricsHost = template.getText(Setting.METRICS_HOST);
    if (!metricsHost.matches("localhost|127\\..*|\\[?::1]?")
        && TopologyFile.readTopology(topologyFile).listAllNodes().stream()
            .anyMatch(other -> isSameHost(other.getAddress(other.region()).host(), metricsHost))) {
      settings = settings.withValue(Setting.METRICS_HOST, node.getAddress(node.region()).host());
    }
    return template.getText(Setting.LISTEN_HOST).matches("0\\.0\\.0\\.0|\\[?::]?")
        ? settings
        : settings.withValue(Setting.LISTEN_HOST, node.getAddress(node.region()).host());
  }

  /** Compares the addresses too, unless {@code metricsHost} is a wildcard or does not resolve. */
  private static boolean isSameHost(String host, String metricsHost) {
    if (host.equals(metricsHost)) {
      return true;
    }
    try {
      InetAddress address = InetAddress.getByName(metricsHost);
      return !address.isAnyLocalAddress()
          && !address.isLoopbackAddress()
          && List.of(InetAddress.getAllByName(host)).contains(address);
    } catch (UnknownHostException exception) {
      return false;
    }
  }
}
