package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sampled read reaches {@code INFO readstages} by each path that a reply can take. */
final class ReadStagesInfoTest {
  @ParameterizedTest
  @CsvSource({
    "GET other, untagged_\\d+:count=",
    "TAG 1 CGET other, \\ntagged_\\d+:count=",
    "CSET key x DEADLINE 60000;GET other, untagged_\\d+:count=.*order=",
    "CSET key x DEADLINE 60000;GET key, untagged_\\d+:count=.*gate_earlier_command="
  })
  void sampledReadIsReportedOnlyInTheNamedSection(
      String pipeline, String expectedPattern, @TempDir Path directory) throws Exception {
    List<String> commands = List.of(pipeline.split(";", -1));
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      TestCluster.waitUntil(
          "INFO readstages matches " + expectedPattern,
          () -> {
            client.sendText(String.join("\r\n", commands) + "\r\nINFO readstages\r\n");
            return ("" + client.readReplies(commands.size() + 1).getLast())
                .matches("(?s).*" + expectedPattern + ".*");
          });

      assertThat(client.getInfo().keySet()).noneMatch(name -> name.contains("tagged_"));
    }
  }
}
