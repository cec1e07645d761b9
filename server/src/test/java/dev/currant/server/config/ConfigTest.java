package dev.currant.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.api.AckHold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ConfigTest {
  private static final String SETTINGS = "node_id=b0\ntopology_file=t.json\ndata_directory=data\n";
  private static final String TOPOLOGY =
      """
      {"cluster_id": "shop", "topology_version": 1, "regions": ["a", "b"],
       "shards": [{"slots": [[0, 99], [100, 16383]]}],
       "nodes": [
        {"id": "a0", "region": "a", "shard": 0, "addresses": {"a": "h:1", "b": "[::1]:2"},
         "peer_addresses": {"a": "h:3"}},
        {"id": "b0", "region": "b", "shard": 0, "addresses": {"b": "h:4"},
         "peer_addresses": {"b": "h:5"}}]}
      """;

  @TempDir Path directory;

  @Test
  void filesAsEditorsSaveThemAreAccepted() throws IOException {
    String settings = "\uFEFF# comment\n\n" + SETTINGS + " ACK_HOLD = Off \nheartbeat_ms=0.5";
    NodeConfig config = readConfig(settings.replace("\n", "\r\n"), "\uFEFF" + TOPOLOGY);
    assertThat(config.getReplicaConfig().ackHold()).isEqualTo(AckHold.OFF);
    assertThat(config.getReplicaConfig().heartbeatNanos()).isEqualTo(500_000);
    assertThat(config.getReplicaConfig().replicaIndex()).isEqualTo(1);
    assertThat(config.getReplicaConfig().writeQuorum()).isEqualTo(2);
    assertThat(config.getStorageOptions().dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.getClientListenAddress().getAddress().isLoopbackAddress()).isTrue();
    Topology.Node peer = config.getTopology().getNode("a0");
    assertThat(peer.getAddress("b")).isEqualTo(new Address("::1", 2));
    assertThat(peer.getPeerAddress("b")).isEqualTo(new Address("h", 3));
  }

  @Test
  void noBreakSpacesAreSpaces() throws IOException {
    String settings = SETTINGS.replace("=", "=\u00A0").replace("\n", "\u00A0\n");
    NodeConfig config = readConfig(settings, TOPOLOGY.replace(' ', '\u00A0'));
    assertThat(config.getStorageOptions().dataDirectory()).isEqualTo(directory.resolve("data"));
  }

  @Test
  void topologySurvivesARoundTrip() throws IOException {
    Topology topology = readConfig(SETTINGS, TOPOLOGY).getTopology();
    TopologyFile.writeTopology(topology, directory.resolve("copy.json"));
    assertThat(TopologyFile.readTopology(directory.resolve("copy.json"))).isEqualTo(topology);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ack_holt=off            | line 4: unknown setting 'ack_holt'; the settings are [node_id
          ack_hold=sometimes      | ack_hold is 'sometimes'; it must be one of
          io_threads=0            | io_threads is '0'; it must be auto, or an integer from 1 to
          node_id=a0              | node_id is set twice
          io_threads 2            | must have the form name=value
          marker_directory=m # x  | a comment needs a line of its own
          replica_count=3         | replica_count is 3; it must be 2
          write_quorum=1          | write_quorum is 1
          marker_directory=data/m | must be outside data_directory
          """)
  void invalidSettingIsNamed(String line, String expectedText) {
    assertThatThrownBy(() -> readConfig(SETTINGS + line, TOPOLOGY))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [100,         | [101,         | slot 100 is in no shard
          [100,         | [99,          | slot 99 is in two slot ranges
          "id": "b0"    | "id": "a0"    | two nodes have the id 'a0'
          "id": "b0"    | "id": "x"     | node_id is 'b0'; the topology has the nodes [a0, x]
          ["a", "b"]    | ["a","b","c"] | shard 0 has 0 nodes in region 'c'
          {"b": "h:4"}  | {"a": "h:4"}  | no entry for its region 'b'
          h:5           | h             | must have the form host:port
          "shards"      | "shard"       | unknown field 'shard'
          "shop",       | "shop"        | line 1: invalid JSON
          """)
  void invalidTopologyIsNamed(String original, String replacement, String expectedText) {
    assertThatThrownBy(() -> readConfig(SETTINGS, TOPOLOGY.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedText);
  }

  @Test
  void documentationHasExactlyTheSettingsTable() throws IOException {
    assertThat(Files.readAllLines(Path.of("../docs/settings.md")))
        .containsSequence(Arrays.stream(Setting.values()).map(ConfigTest::formatRow).toList())
        .filteredOn(line -> line.matches("\\| `\\w+` (\\|[^|]+){3}\\|"))
        .hasSize(Setting.values().length);
  }

  private static String formatRow(Setting setting) {
    String defaultValue = setting.getDefaultValue();
    return "| `%s` | %s | %s | %s |"
        .formatted(
            setting.getName(),
            defaultValue == null ? "required" : "`" + defaultValue + "`",
            setting.describeValidValues(),
            setting.getDescription());
  }

  @Test
  void environmentOverridesTheFile() throws IOException {
    Path file = Files.writeString(directory.resolve("node.conf"), SETTINGS + "max_hold_ms=100\n");
    NodeSettings settings =
        NodeSettings.readSettings(
            file,
            Map.of(
                "CURRANT_SET_MAX_HOLD_MS",
                " 200 ",
                "CURRANT_SET_USERS_FILE",
                "users.conf",
                "CURRANT_METRICS_PORT",
                "tcp://10.0.0.1:9740"));

    assertThat(settings.getText(Setting.MAX_HOLD_MS)).isEqualTo("200");
    assertThat(settings.getPath(Setting.USERS_FILE)).isEqualTo(directory.resolve("users.conf"));
    assertThat(settings.isNone(Setting.METRICS_PORT)).isTrue();
  }

  @Test
  void environmentReplacesTheFile() {
    Map<String, String> environment =
        Map.of(
            "CURRANT_SET_NODE_ID",
            "a0",
            "CURRANT_SET_TOPOLOGY_FILE",
            "topology.json",
            "CURRANT_SET_DATA_DIRECTORY",
            "data");

    assertThat(NodeSettings.readSettings(null, environment).getPath(Setting.DATA_DIRECTORY))
        .isEqualTo(Path.of("data"));
    assertThatThrownBy(() -> NodeSettings.readSettings(null, Map.of()))
        .hasMessageStartingWith("node_id is missing");
    assertThatThrownBy(() -> NodeSettings.readSettings(null, Map.of("CURRANT_SET_CACHE_MB", "1")))
        .hasMessageStartingWith("environment variable CURRANT_SET_CACHE_MB: ");
    assertThatThrownBy(
            () -> NodeSettings.readSettings(null, Map.of("CURRANT_SET_ACK_HOLD", "sometimes")))
        .hasMessageContaining("CURRANT_SET_ACK_HOLD: ack_hold is 'sometimes'");
  }

  private NodeConfig readConfig(String settings, String topology) throws IOException {
    Files.writeString(directory.resolve("t.json"), topology);
    return NodeConfig.readConfig(Files.writeString(directory.resolve("node.conf"), settings));
  }
}
