package dev.currant.server.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.TestCluster;
import dev.currant.server.forward.NodeHealth;
import dev.currant.server.resp.RespWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlotDiscoveryTest {
  @ParameterizedTest
  @CsvSource({"COLD_CACHE, ok", "DEGRADED, fail", "DOWN, fail"})
  void shardFailsWithoutAReadyCopy(
      NodeHealth peerHealth, String expectedState, @TempDir Path directory) throws Exception {
    RespWriter writer = new RespWriter();
    try (TestCluster layout = new TestCluster(directory, List.of("a", "b", "c"), 1, Map.of())) {
      new SlotDiscovery(
              layout.createConfig("a0"), Map.of("a0", NodeHealth.DEGRADED, "b0", peerHealth))
          .writeInfo(writer);
    }

    assertThat(new String(writer.removeBytes(0), UTF_8)).contains("cluster_state:" + expectedState);
  }
}
