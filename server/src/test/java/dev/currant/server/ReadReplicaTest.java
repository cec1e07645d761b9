package dev.currant.server;

import static dev.currant.server.TestClient.castList;
import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two shards in three regions, with a read replica of shard 0 in region a. */
class ReadReplicaTest {
  private static final String READ_REPLICA = "a0-r1";

  @AutoClose private TestCluster cluster;
  private String key;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, List.of("a", "b", "c"), 2, Map.of());
    cluster.addReadReplica("a0");
    cluster.startAllNodes();
    key = cluster.findKey("key", 0);
    runCommand("b0", "CSET", key, "first");
    cluster.startNode(READ_REPLICA);
    waitUntilReady(READ_REPLICA);
    waitUntilReady("a0");
  }

  @Test
  void answersTaggedAndReadOnlyReadsAndForwardsTheRest() throws Exception {
    try (TestClient client = cluster.connectTo(READ_REPLICA)) {
      assertThat(castList(runTagged(client, "CGET", key, "LOCAL")).getFirst()).isEqualTo("first");
      assertThat(runTagged(client, "CSET", key, "refused", "LOCAL"))
          .asString()
          .startsWith("-UNAVAILABLE");
      runCommand(READ_REPLICA, "CSET", key, "second");
      waitUntil("the voter answers", () -> countLocalReads(client, "second") == 0);
      client.runCommand("READONLY");
      assertThat(countLocalReads(client, "second")).isOne();
      client.runCommand("READWRITE");
      waitUntil("the voter answers again", () -> countLocalReads(client, "second") == 0);

      runTagged(client, "CMSET", "2", "{" + key + "}1", "1", "{" + key + "}2", "2", "BULK");
      try (TestClient voter = cluster.connectTo("b0")) {
        runTagged(voter, "CMSET", "2", "{" + key + "}3", "3", "{" + key + "}4", "4", "BULK");
        for (String suffix : List.of("1", "2", "3", "4")) {
          assertThat(
                  castList(runTagged(client, "CGET", "{" + key + "}" + suffix, "LOCAL")).getFirst())
              .isEqualTo(suffix);
        }
        waitUntil(
            "the copies are equal", () -> client.getText("DIGEST").equals(voter.getText("DIGEST")));
      }

      assertThat(castList(castList(client.getList("TOPOLOGY").getLast()).getFirst())).hasSize(2);
      List<Object> shard =
          castList(castList(client.getList("TOPOLOGY", "a", "READREPLICAS").getLast()).getFirst());
      assertThat(castList(shard.get(1))).hasSize(3);
      assertThat(castList(shard.get(2)))
          .containsExactly(
              List.of(READ_REPLICA, "a", "127.0.0.1", (long) cluster.getPort(READ_REPLICA)));
    }
  }

  @Test
  void takesOverWhileTheVoterIsDown() throws Exception {
    waitForSlotOwners("a0", READ_REPLICA);
    cluster.stopNode("a0");
    waitForSlotOwners(READ_REPLICA);
    runCommand(READ_REPLICA, "CSET", key, "second");
    for (String nodeId : List.of(READ_REPLICA, "a1")) {
      assertThat(runCommand(nodeId, "CGET", key)).startsWith("second").contains("quorum");
    }
    try (TestClient forwarder = cluster.connectTo("a1");
        TestClient readReplica = cluster.connectTo(READ_REPLICA)) {
      waitUntil(
          "a1 forwards to the read replica",
          () -> {
            assertThat(castList(runTagged(forwarder, "CGET", key))).startsWith("second");
            return !readReplica.getInfo().get("reads_watermark").equals("0");
          });
    }
    cluster.startNode("a0");
    waitForSlotOwners("a0", READ_REPLICA);
    waitUntil(
        "the voter answers from its copy",
        () -> runCommand(READ_REPLICA, "CGET", key).contains("watermark"));
  }

  @Test
  void countsNeitherAsVoterNorAsDonor() throws Exception {
    cluster.stopNode("a0");
    cluster.stopNode("b0");
    try (TestClient client = cluster.connectTo("c0")) {
      assertThat(client.getText("CSET", key, "unsaved", "DEADLINE", "300"))
          .matches("-(UNKNOWN|UNAVAILABLE) .*");
    }
    cluster.replaceNode("a0", "a0.v2");
    cluster.sendTopology("c0");
    cluster.sendTopology(READ_REPLICA);
    cluster.startNode("a0.v2");
    try (TestClient client = cluster.connectTo("a0.v2")) {
      waitUntil("it waits for b0", () -> client.getText("PING").contains("caught up from 1 of 2"));
    }
    cluster.startNode("b0");
    waitUntilReady("a0.v2");
    runCommand("a0.v2", "CSET", key, "second");
    try (TestClient client = cluster.connectTo(READ_REPLICA)) {
      assertThat(client.runCommand("READONLY")).isEqualTo("OK");
      assertThat(client.getList(addDeadline(Stream.of("CGET", key, "LOCAL")))).startsWith("second");
      assertThat(castList(runTagged(client, "CGET", key, "LOCAL", "QUORUM"))).startsWith("second");
    }
  }

  @Test
  void clusterCommandsShowDeadShard() throws Exception {
    try (TestClient client = cluster.connectTo("b1")) {
      cluster.stopNode("b0");
      waitUntil(
          "b0 is listed as failed",
          () -> client.getText("CLUSTER", "NODES").contains("master,fail"));
      assertThat(client.getList("CLUSTER", "SHARDS").getFirst())
          .asString()
          .contains("health, fail");
      waitUntil(
          "other regions serve the shard",
          () -> client.getText("CLUSTER", "INFO").contains("cluster_state:ok"));
      List.of("a0", "c0").forEach(cluster::stopNode);
      waitUntil(
          "the shard has failed",
          () ->
              client
                  .getText("CLUSTER", "INFO")
                  .matches("(?s).*cluster_state:fail.*cluster_slots_fail:8192.*"));
    }
  }

  private List<Object> runCommand(String nodeId, String... arguments) throws IOException {
    try (TestClient client = cluster.connectTo(nodeId)) {
      return client.getList(addDeadline(Stream.of(arguments)));
    }
  }

  private static Object runTagged(TestClient client, String... arguments) throws IOException {
    return client
        .getList(addDeadline(Stream.concat(Stream.of("TAG", "1"), Stream.of(arguments))))
        .get(1);
  }

  private static String[] addDeadline(Stream<String> arguments) {
    return Stream.concat(arguments, Stream.of("DEADLINE", "20000")).toArray(String[]::new);
  }

  /** Reads the key once, and returns how many reads the node answered from its own copy. */
  private long countLocalReads(TestClient client, String expectedValue) throws IOException {
    long previousCount = getReadCount(client);
    assertThat(client.getList(addDeadline(Stream.of("CGET", key)))).startsWith(expectedValue);
    return getReadCount(client) - previousCount;
  }

  private static long getReadCount(TestClient client) throws IOException {
    Map<String, String> info = client.getInfo();
    return Long.parseLong(info.get("reads_watermark")) + Long.parseLong(info.get("reads_quorum"));
  }

  private void waitUntilReady(String nodeId) throws Exception {
    try (TestClient client = cluster.connectTo(nodeId)) {
      waitUntil(nodeId + " is ready", () -> client.getText("PING").equals("PONG"));
    }
  }

  private void waitForSlotOwners(String... nodeIds) throws Exception {
    List<Long> expectedPorts =
        Stream.of(nodeIds).map(nodeId -> (long) cluster.getPort(nodeId)).toList();
    try (TestClient client = cluster.connectTo("a1")) {
      waitUntil(
          "shard 0 is at " + expectedPorts,
          () ->
              castList(client.getList("CLUSTER", "SLOTS").getFirst()).stream()
                  .skip(2)
                  .map(node -> (Long) castList(node).get(1))
                  .toList()
                  .equals(expectedPorts));
    }
  }
}
