package dev.currant.cluster.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentTest {
  @TempDir Path directory;

  @Test
  void writesFilesThatANodeAccepts() throws IOException {
    createDeployment(List.of("one.example", " ONE.example"), List.of("[::1]:9000", "two.example"))
        .writeFiles(directory);
    NodeConfig config = NodeConfig.readConfig(directory.resolve("east-1.conf"));
    assertThat(config.getNode().shard()).isEqualTo(1);
    assertThat(config.getNode().getAddress("west")).hasToString("one.example:7402");
    assertThat(config.getNode().getPeerAddress("west")).hasToString("one.example:7403");
    assertThat(config.getTopology().getNode("west-0").getAddress("east")).hasToString("[::1]:9000");
    assertThat(config.getSettings().getText(Setting.LISTEN_HOST)).isEqualTo("one.example");
    assertThat(config.getSettings().getText(Setting.ACK_HOLD)).isEqualTo("off");
    assertThat(config.getSettings().getPath(Setting.DATA_DIRECTORY))
        .isEqualTo(directory.resolve("data/east-1"));
  }

  @Test
  void assignsLaterHostsToReadReplicas() {
    SequencedMap<String, List<String>> hosts =
        new TreeMap<>(Map.of("east", List.of("v0", "v1", "r0", "r1")));
    assertThat(
            new Deployment(hosts, 1, 7400, directory, Map.of(), true).getTopology().listAllNodes())
        .map(node -> node.id() + " " + node.getAddress("east"))
        .containsExactly(
            "east-0 v0:7400", "east-1 v1:7400", "east-0-r1 r0:7400", "east-1-r1 r1:7400");
    assertThatThrownBy(() -> new Deployment(hosts, 2, 7400, directory, Map.of(), true))
        .hasMessageContaining("it needs 3 per shard");
  }

  @Test
  void keepsAnExistingTopology() throws IOException {
    Deployment deployment = createDeployment(List.of("one.example"), List.of("two.example"));
    deployment.writeFiles(directory);
    assertThatThrownBy(() -> deployment.writeFiles(directory))
        .hasMessageContaining("topology.json exists");
  }

  @Test
  void refusesUnequalRegionsAndOverlappingPorts() {
    assertThatThrownBy(() -> createDeployment(List.of("one.example"), List.of("x", "y")))
        .hasMessageContaining("region 'east' has 1 hosts and region 'west' has 2");
    assertThatThrownBy(() -> createDeployment(List.of("x:7000"), List.of("x:7001")))
        .hasMessageContaining("x:7001 overlaps");
  }

  @Test
  void readerOfASettingsFileNeverSeesARewriteInProgress() throws IOException {
    createDeployment(List.of("one.example"), List.of("two.example")).writeFiles(directory);
    Path file = directory.resolve("east-0.conf");
    byte[] expected = Files.readAllBytes(file);

    try (InputStream reader = Files.newInputStream(file)) {
      NodeSettings.readSettings(file).withValue(Setting.ACK_HOLD, "always").writeSettings(file);
      assertThat(reader).hasBinaryContent(expected);
    }
  }

  private static Deployment createDeployment(List<String> eastHosts, List<String> westHosts) {
    return new Deployment(
        new TreeMap<>(Map.of("east", eastHosts, "west", westHosts)),
        0,
        7400,
        Path.of("data"),
        Map.of("ACK_HOLD", "off"),
        true);
  }
}
