package dev.currant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Real processes. The tests share one cluster, and each leaves all its nodes serving. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterEndToEndTest {
  private static final List<String> REGIONS = List.of("a", "b", "c");

  private Path directory;
  @AutoClose private TestCluster cluster;
  private LocalCluster control;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    cluster = new TestCluster(directory.resolve("with space"));
    cluster.startCluster().assertSuccess();
    control = cluster.attachCluster();
  }

  @Test
  void clusterJsonHasTheDocumentedShape() throws IOException {
    String text = Files.readString(directory.resolve("with space/cluster.json"));
    JsonNode json = JsonMapper.shared().readTree(text);
    JsonNode node = json.get("nodes").get(0);
    assertThat(json.get("nodes").size()).isEqualTo(3);
    assertThat(node.get("id").stringValue()).isEqualTo("a0");
    assertThat(node.get("region").stringValue()).isEqualTo("a");
    assertThat(node.get("shard").intValue()).isZero();
    assertThat(node.get("slots").toString()).isEqualTo("[[0,16383]]");
    assertThat(node.get("addresses").get("b").stringValue())
        .isEqualTo("127.0.0.1:" + (cluster.getBasePort() + 1));
    assertThat(Path.of(node.get("data_directory").stringValue())).isNotEmptyDirectory();
    for (JsonNode pid : List.of(node.get("pid"), json.get("emulator_pid"))) {
      assertThat(ProcessHandle.of(pid.longValue()).flatMap(process -> process.info().command()))
          .hasValueSatisfying(command -> assertThat(command).endsWith("/java"));
    }
  }

  @Test
  void writeInEachRegionIsReadInAllRegions() throws IOException {
    for (String region : REGIONS) {
      writeValue(region, "price", "from-" + region);
      assertValueInAllRegions("price", "from-" + region);
    }
  }

  @Test
  void remoteClientPaysTheHandshakeAndTheRoundTrip() throws IOException {
    long startNanos = System.nanoTime();
    assertThat(cluster.sendRequest("c", "a0", "PING")).isEqualTo("+PONG");
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(2 * 70_000_000L);
  }

  @Test
  void nodeCatchesUpFromACurrentAnOldAndAnEmptyDisk() throws IOException {
    Path oldDisk = directory.resolve("old-disk");
    writeValue("a", "stock", "initial");
    control.copyDataDirectory("c0", oldDisk);
    cluster.runCommand("start-node", "c0").assertFailure("node c0 is still running");
    for (String disk : List.of("current", "old", "empty")) {
      control.killNode("c0");
      assertThat(cluster.runCommand("status").assertSuccess()).containsPattern("c0 .* down");
      writeValue("a", "stock", disk);
      if (disk.equals("old")) {
        control.restoreDataDirectory("c0", oldDisk);
      } else if (disk.equals("empty")) {
        control.wipeNode("c0");
      }
      cluster.runCommand("start-node", "c0").assertSuccess();
      control.waitUntilServing(List.of("c0"), TestCluster.TIMEOUT);
      assertValueInAllRegions("stock", disk);
    }
  }

  @Test
  void isolatedRegionFailsExplicitlyAndRecovers() throws IOException {
    writeValue("a", "seller", "open");
    assertValueInAllRegions("seller", "open");
    try {
      cluster.runCommand("link", "a", "c", "--cut").assertSuccess();
      assertThat(cluster.runCommand("link", "c", "b", "--cut").assertSuccess())
          .containsPattern("b<->c .* cut");
      writeValue("a", "seller", "closed");
      assertThat(cluster.sendRequest("c", "c0", "CGET seller CONFIDENCE 1"))
          .matches("-(DEADLINE|UNAVAILABLE) .*");
    } finally {
      cluster.runCommand("link", "a", "c", "--restore").assertSuccess();
      cluster.runCommand("link", "b", "c", "--restore").assertSuccess();
    }
    assertValueInAllRegions("seller", "closed");
  }

  @Test
  void linkChangesAccumulateUntilRestored() {
    cluster.runCommand("link", "a", "b", "--rtt-ms", "14").assertSuccess();
    assertThat(cluster.runCommand("link", "b", "a", "--one-way", "--loss-percent=0.5").output())
        .containsPattern("a->b +14 +0 +0 ")
        .containsPattern("b->a +14 +0 +0.5 ");
    assertThat(cluster.runCommand("link", "a", "b", "--restore").output())
        .containsPattern("a<->b +12 +0 +0 ");
    cluster.runCommand("link", "a", "x").assertFailure("no region 'x'");
  }

  @Test
  void stopEndsPausedNodesAndStartReusesTheData() throws IOException {
    writeValue("b", "title", "kept");
    cluster.startCluster("--jitter-ms", "1").assertFailure("is running with other options");
    control.pauseNode("b0");
    assertThat(cluster.runCommand("status").assertSuccess()).containsPattern("b0 .* paused");
    assertThat(cluster.listProcesses()).hasSize(4);
    cluster.runCommand("stop").assertSuccess();
    assertThat(cluster.listProcesses()).isEmpty();

    cluster.startCluster("--shards", "2").assertFailure("a cluster with --shards 1");
    cluster.startCluster().assertSuccess();
    assertValueInAllRegions("title", "kept");
  }

  private void writeValue(String region, String key, String value) throws IOException {
    assertThat(cluster.requireReply(region, "SET " + key + " " + value)).isEqualTo("+OK");
  }

  private void assertValueInAllRegions(String key, String expectedValue) throws IOException {
    for (String region : REGIONS) {
      assertThat(cluster.requireReply(region, "GET " + key))
          .as("region " + region)
          .isEqualTo(expectedValue);
    }
  }
}
