package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.api.Replica;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Topology;
import dev.currant.server.membership.Membership;
import dev.currant.server.membership.TopologyExchange;
import dev.currant.server.replica.ReplicaSupervisor;
import dev.currant.server.replica.SystemClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** These nodes do not exchange topologies, so a replaced one keeps running as if cut off. */
final class NodeReplacementTest {
  /** Several of the supervisor's checks. */
  private static final long REPLICA_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory, List.of("a", "b", "c"), 1, Map.of());
  }

  @Test
  void replacedNodeFailsCertainReadsWritesAndSessionsOfItsSuccessors() throws Exception {
    cluster.startAllNodes();
    String nodeId = "c0";
    for (String successorId : List.of("c0.v8", "c0.v9")) {
      try (TestClient oldClient = cluster.connectTo(nodeId)) {
        oldClient.getList("CSET", "k", "old", "DEADLINE", "20000");
        cluster.replaceNode(nodeId, successorId);
        cluster.sendTopology("a0");
        cluster.sendTopology("b0");
        cluster.startNode(successorId);
        cluster.waitUntilWritable(successorId);
        String token = writeInNewSession(successorId);

        assertThat(oldClient.runCommand("CGET", "k", "LOCAL", "CONFIDENCE", "1"))
            .asString()
            .startsWith("-");
        assertThat(oldClient.runCommand("CGET", "k", "LOCAL", "CONFIDENCE", "0", "SESSION", token))
            .asString()
            .startsWith("-");
        assertThat(oldClient.runCommand("CSET", "k", "lost", "LOCAL")).asString().startsWith("-");
      }
      nodeId = successorId;
    }
  }

  @Test
  void recoveringNodeDiscardsItsCatchUpFromTheReplacedNode() throws Exception {
    cluster.startAllNodes();
    cluster.stopNode("b0");
    cluster.stopNode("a0");
    Files.move(directory.resolve("a0"), directory.resolve("lost"));
    cluster.startNode("a0");
    waitUntilCaughtUpFrom("a0", 1);

    cluster.replaceNode("c0", "c0.v8");
    cluster.sendTopology("a0");
    waitUntilCaughtUpFrom("a0", 0);
    cluster.startNode("b0");
    waitUntilCaughtUpFrom("a0", 1);
    cluster.startNode("c0.v8");
    cluster.waitUntilWritable("a0");
  }

  @Test
  void keysChangeBeforeTheAddress() throws Exception {
    cluster.startAllNodes();
    cluster.stopNode("c0");
    cluster.replaceNode("c0", "c0.v8");
    cluster.startNode("c0.v8");
    waitUntilCaughtUpFrom("c0.v8", 0);

    // The key change waits behind this task, which sends heartbeats to the current addresses.
    ReplicaSupervisor supervisor = cluster.getNode("a0").getSupervisor();
    Replica replica = supervisor.getInstance().replica();
    CompletableFuture.runAsync(
            () -> {
              supervisor.updateMembers(cluster.createConfig("a0"));
              long startNanos = System.nanoTime();
              while (System.nanoTime() - startNanos < REPLICA_STALL_NANOS) {
                LockSupport.parkNanos(replica.poll() - System.nanoTime());
              }
            },
            supervisor.getReplicaThread())
        .join();
    cluster.sendTopology("b0");
    cluster.waitUntilWritable("c0.v8");
    try (TestClient client = cluster.connectTo("c0.v8")) {
      assertThat(client.getInfo()).containsEntry("peer_datagrams_unauthentic", "0");
    }
  }

  @Test
  void laterMergeDoesNotEraseTheRecordOfARetirement() throws IOException {
    NodeConfig config = cluster.createConfig("c0");
    Topology firstReplacement = cluster.replaceNode("c0", "c0.v8");
    Topology.Node otherNode = cluster.replaceNode("a0", "a0.v9").getNode("a0.v9");
    Membership membership = new Membership(config, new SystemClock());
    membership.mergeTopology(firstReplacement);
    membership.mergeTopology(config.getTopology().putNode(otherNode));

    assertThat(membership.getRetirement()).isDone();
    assertThatThrownBy(() -> Membership.recoverConfig(config))
        .hasMessageContaining("replaced by c0.v8");
  }

  @Test
  void membersAreNotStoredInAForeignDirectory() throws Exception {
    cluster.replaceNode("c0", "c0.v8");
    var config = cluster.createConfig("a0");
    Path dataDirectory = Files.createDirectories(config.getStorageOptions().dataDirectory());
    Files.writeString(dataDirectory.resolve("identity"), "format_version=2\ncluster_id=other\n");

    assertThatThrownBy(() -> Membership.recoverConfig(config))
        .hasMessageContaining("cluster_id other");

    assertThat(dataDirectory.resolve("members.json")).doesNotExist();
  }

  @Test
  void digestIsConfirmedOnlyWhileTheReplacementsAreEqual() throws Exception {
    cluster.startAllNodes();
    String oldDigest = TopologyExchange.computeDigest(cluster.createConfig("a0").getTopology());
    Topology topology = cluster.replaceNode("c0", "c0.v8");
    String newDigest = TopologyExchange.computeDigest(topology);
    try (TestClient client = cluster.connectTo("a0")) {
      assertThat(client.getText("MERGETOPOLOGY", oldDigest)).endsWith("OK");
      assertThat(client.getText("MERGETOPOLOGY", newDigest)).startsWith("-");
      cluster.sendTopology("a0");
      assertThat(client.getText("MERGETOPOLOGY", oldDigest)).startsWith("-");
      assertThat(client.getText("MERGETOPOLOGY", newDigest)).endsWith("OK");
    }
  }

  /** Returns a token that only this node has contributed to. */
  private String writeInNewSession(String nodeId) throws IOException {
    try (TestClient client = cluster.connectTo(nodeId)) {
      return (String) client.getList("CSET", "k", "new", "LOCAL", "DEADLINE", "20000").getLast();
    }
  }

  private void waitUntilCaughtUpFrom(String nodeId, int peerCount) throws Exception {
    String expected = "caught up from " + peerCount + " of 2";
    try (TestClient client = cluster.connectTo(nodeId)) {
      TestCluster.waitUntil(
          nodeId + " has " + expected,
          () -> client.getInfo().getOrDefault("waiting_for", "").contains(expected));
    }
  }
}
