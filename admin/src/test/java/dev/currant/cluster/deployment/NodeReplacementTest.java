package dev.currant.cluster.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.cluster.status.ClientCredentials;
import dev.currant.server.config.Address;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.ReshardStep;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files that forced replacements write while no node runs. */
final class NodeReplacementTest {
  private static final int SHARD_COUNT = 4;
  private static final int FIRST_PORT = 22_600;

  @TempDir private Path directory;

  @BeforeEach
  void configureCluster() throws IOException {
    List<String> hosts = Collections.nCopies(SHARD_COUNT, "127.0.0.1");
    new Deployment(
            new TreeMap<>(Map.of("east", hosts, "west", hosts)),
            0,
            FIRST_PORT,
            Path.of("data"),
            Map.of("metrics_port", "9400"),
            true)
        .writeFiles(directory);
  }

  @Test
  void concurrentReplacementsAllReachTheTopologyFile() throws Exception {
    List<Future<Topology.Node>> results = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int index = 0; index < SHARD_COUNT; index++) {
        int shardIndex = index;
        results.add(threads.submit(() -> replaceNode(shardIndex)));
      }
    }

    assertThat(readNodes()).containsAll(results.stream().map(Future::resultNow).toList());
  }

  @Test
  void replacementGetsAMetricsPortThatIsFreeOnItsHost() throws IOException {
    Path file = directory.resolve("west-0.conf");
    NodeSettings.readSettings(file).withValue(Setting.METRICS_PORT, "9400").writeSettings(file);
    replaceNode(0);

    assertThat(readNodes())
        .map(
            node ->
                NodeSettings.readSettings(directory.resolve(node.id() + ".conf"))
                    .getInteger(Setting.METRICS_PORT))
        .doesNotHaveDuplicates();
  }

  @Test
  void metricsHostFollowsTheNodeOnlyIfItWasTheAddressOfTheTemplate() throws IOException {
    Path remote = directory.resolve("remote");
    new Deployment(
            new TreeMap<>(Map.of("east", List.of("192.0.2.1"), "west", List.of("192.0.2.2"))),
            0,
            FIRST_PORT,
            Path.of("data"),
            Map.of("metrics_port", "9400"),
            true)
        .writeFiles(remote);
    DeploymentFiles files = new DeploymentFiles(remote.resolve("topology.json"));
    Topology.Node node = TopologyFile.readTopology(files.topologyFile()).getNode("west-0");
    NodeSettings template = NodeSettings.readSettings(files.getSettingsFile("east-0"));

    for (var expected :
        Map.of(
                "192.0.2.1",
                "192.0.2.2",
                "127.0.0.1",
                "127.0.0.1",
                "0.0.0.0",
                "0.0.0.0",
                // Another name of the template's host, which resolves without DNS.
                "::ffff:192.0.2.1",
                "192.0.2.2",
                "198.51.100.1",
                "198.51.100.1")
            .entrySet()) {
      files.writeSettings(node, template.withValue(Setting.METRICS_HOST, expected.getKey()));
      assertThat(
              NodeSettings.readSettings(files.getSettingsFile("west-0"))
                  .getText(Setting.METRICS_HOST))
          .isEqualTo(expected.getValue());
    }
  }

  @Test
  void repeatedGrowthMayNameAHostWhoseNodeWasReplaced() {
    Path file = directory.resolve("topology.json");
    Topology initial = TopologyFile.readTopology(file);
    DeployedShardHosts hosts =
        new DeployedShardHosts(
            file, Map.of("east", List.of("192.0.2.1"), "west", List.of("192.0.2.2")));
    int shardCount = SHARD_COUNT + 1;
    Topology grown =
        initial.applyStep(
            new ReshardStep(1, 1, shardCount, hosts.planNodes(initial, shardCount), List.of()));
    Topology replaced =
        grown.putNode(
            Deployment.createNode(
                "west-4.v9",
                grown.getReplica(SHARD_COUNT, "west").getPosition(),
                new Address("192.0.2.3", FIRST_PORT),
                9));

    assertThat(hosts.planNodes(replaced, shardCount)).isEmpty();
    DeployedShardHosts otherHosts =
        new DeployedShardHosts(file, Map.of("east", List.of("192.0.2.4")));
    assertThatThrownBy(() -> otherHosts.planNodes(replaced, shardCount))
        .hasMessageContaining("192.0.2.4");
  }

  @Test
  void repeatedGrowthMayNameAHostWhoseReadReplicaWasRemoved() {
    Path file = directory.resolve("topology.json");
    Topology initial =
        TopologyFile.readTopology(file)
            .putNode(
                Deployment.createNode(
                    "east-0-r1",
                    new Topology.Position(0, "east", 1),
                    new Address("192.0.2.9", FIRST_PORT),
                    2));
    DeployedShardHosts hosts =
        new DeployedShardHosts(
            file, Map.of("east", List.of("192.0.2.1", "192.0.2.2"), "west", List.of("192.0.2.3")));
    int shardCount = SHARD_COUNT + 1;
    Topology grown =
        initial
            .applyStep(
                new ReshardStep(1, 1, shardCount, hosts.planNodes(initial, shardCount), List.of()))
            .removeReadReplica("east-4-r1");

    assertThat(hosts.planNodes(grown, shardCount)).isEmpty();
    DeployedShardHosts otherHosts =
        new DeployedShardHosts(file, Map.of("east", List.of("192.0.2.1", "192.0.2.4")));
    assertThatThrownBy(() -> otherHosts.planNodes(grown, shardCount))
        .hasMessageContaining("192.0.2.4");
  }

  private Topology.Node replaceNode(int shardIndex) throws IOException {
    String nodeId = "west-" + shardIndex;
    return new NodeReplacement(
            directory.resolve("topology.json"), new ClientCredentials(null, null))
        .replaceNode(
            nodeId,
            "127.0.0.1:" + (FIRST_PORT + 50 + 2 * shardIndex),
            directory.resolve(nodeId + ".conf"),
            true)
        .node();
  }

  private List<Topology.Node> readNodes() {
    return TopologyFile.readTopology(directory.resolve("topology.json")).nodes();
  }
}
