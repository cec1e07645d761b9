package dev.currant.server;

import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.server.membership.LevelReport;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades nodes to a next release that differs only in its feature level. */
class FeatureLevelTest {
  private static final int OLD_LEVEL = FeatureLevel.NEWEST;
  private static final int NEW_LEVEL = OLD_LEVEL + 1;
  private static final List<String> REGIONS = List.of("a", "b", "c");

  @TempDir Path directory;

  @Test
  void finalizedShardExcludesThePreviousReleaseOnEveryDisk() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, REGIONS, 1, Map.of()).startAllNodes()) {
      upgradeNodes(cluster, "a0", "b0");
      assertThat(sendLevels(cluster, "c0", NEW_LEVEL, NEW_LEVEL))
          .isEqualTo(new LevelReport(OLD_LEVEL, OLD_LEVEL, OLD_LEVEL));
      assertThat(cluster.getNode("c0").getRefusal()).isNotDone();
      upgradeNodes(cluster, "c0");

      waitUntil(
          "a0 has stored the level",
          () -> sendLevels(cluster, "a0", 0, NEW_LEVEL).storedLevel() == NEW_LEVEL);
      cluster.waitUntilWritable("a0");
      assertThat(sendLevels(cluster, "a0", 0, 0).currentLevel()).isEqualTo(OLD_LEVEL);
      assertThat(sendLevels(cluster, "b0", 0, 0).storedLevel()).isEqualTo(OLD_LEVEL);
      upgradeNodes(cluster, "a0");
      waitForNewLevel(cluster, "a0", "b0", "c0");

      cluster.stopNode("c0");
      cluster.setSupportedLevel(OLD_LEVEL);
      assertThatIOException()
          .isThrownBy(() -> cluster.startNode("c0"))
          .withMessageContaining("c0 has feature level " + NEW_LEVEL);
      Files.writeString(directory.resolve("c0/feature-level"), OLD_LEVEL + "\n");
      assertStartIsRefused(cluster, "c0");
      DurableFiles.deleteDirectory(directory.resolve("c0"));
      assertStartIsRefused(cluster, "c0");

      cluster.setSupportedLevel(NEW_LEVEL);
      cluster.startNode("c0");
      cluster.waitUntilWritable("c0");
      assertThat(directory.resolve("c0/feature-level")).hasContent(Integer.toString(NEW_LEVEL));
    }
  }

  @Test
  void levelReachesOtherShards() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, REGIONS, 2, Map.of())) {
      cluster.setSupportedLevel(NEW_LEVEL);
      for (String region : REGIONS) {
        cluster.startNode(region + "0");
      }
      waitForNewLevel(cluster, "a0", "b0", "c0");
      cluster.enableTopologySync();
      cluster.startNode("a1");
      waitForNewLevel(cluster, "a1");
      cluster.stopNode("a1");
      cluster.setSupportedLevel(OLD_LEVEL);
      assertStartIsRefused(cluster, "b1");
    }
  }

  private static void upgradeNodes(TestCluster cluster, String... nodeIds) throws Exception {
    cluster.setSupportedLevel(NEW_LEVEL);
    for (String nodeId : nodeIds) {
      cluster.stopNode(nodeId);
      cluster.startNode(nodeId);
      cluster.waitUntilWritable(nodeId);
    }
  }

  private static void assertStartIsRefused(TestCluster cluster, String nodeId) throws Exception {
    Node node = cluster.startNode(nodeId);
    waitUntil(nodeId + " is refused", () -> node.getRefusal().isDone());
    assertThat(node.getRefusal().get())
        .hasMessageStartingWith("the cluster has feature level " + NEW_LEVEL);
    try (TestClient client = cluster.connectTo(nodeId)) {
      assertThat(client.getText("INFO")).doesNotContain("reachable=1");
      assertThat(client.getText("PING")).contains("LOADING");
    }
    cluster.stopNode(nodeId);
  }

  private static void waitForNewLevel(TestCluster cluster, String... nodeIds) throws Exception {
    for (String nodeId : nodeIds) {
      waitUntil(
          nodeId + " uses the new level",
          () -> sendLevels(cluster, nodeId, 0, 0).currentLevel() == NEW_LEVEL);
    }
  }

  private static LevelReport sendLevels(
      TestCluster cluster, String nodeId, int currentLevel, int storedLevel) throws IOException {
    String[] command =
        LevelReport.formatCommand(
            cluster.getTopology().clusterId(), nodeId, currentLevel, storedLevel);
    try (TestClient client = cluster.connectTo(nodeId)) {
      return LevelReport.parseReply("+" + client.getText(command));
    }
  }
}
