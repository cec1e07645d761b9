package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * At 3 of 5 a replacement proceeds without one peer. For up to 10 s that peer then exchanges
 * packets with both the replaced node and the informed peers.
 */
final class FiveRegionReplacementTest {
  private static final String OLD_NODE = "e0";
  private static final String NEW_NODE = "e0.v8";
  private static final String UNINFORMED_NODE = "d0";
  private static final List<String> INFORMED_PEERS = List.of("a0", "b0", "c0");

  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;
  private String acknowledgedVersion = "";

  @BeforeEach
  void startCluster() throws Exception {
    List<String> regions = List.of("a", "b", "c", "d", "e");
    cluster = new TestCluster(directory, regions, 1, Map.of("io_threads", "1")).startAllNodes();
  }

  @Test
  void uninformedPeerAndReplacedNodeMissNoWriteAndFormNoQuorum() throws Exception {
    TestCluster.waitUntil("the old node writes", () -> tryWrite(OLD_NODE, "20000"));
    cluster.replaceNode(OLD_NODE, NEW_NODE);
    cluster.startNode(NEW_NODE);
    for (String nodeId : INFORMED_PEERS) {
      cluster.sendTopology(nodeId);
      writeAndReadEverywhere();
    }
    cluster.waitUntilWritable(NEW_NODE);

    TestCluster.waitUntil(
        "the uninformed peer is shut out",
        () -> {
          writeAndReadEverywhere();
          return !tryWrite(UNINFORMED_NODE, "2000");
        });
    assertThat(tryWrite(OLD_NODE, "1000")).isFalse();

    cluster.sendTopology(UNINFORMED_NODE);
    // That peer may list a higher incarnation from the old node, which reopens the new replica.
    for (String nodeId : List.of(UNINFORMED_NODE, NEW_NODE)) {
      TestCluster.waitUntil(nodeId + " writes", () -> tryWrite(nodeId, "20000"));
      TestCluster.waitUntil("the new node reads", () -> checkRead(NEW_NODE, "20000"));
    }
  }

  /** Any of these requests may fail, but none may contradict an acknowledged write. */
  private void writeAndReadEverywhere() throws IOException {
    List<String> nodeIds = List.of(NEW_NODE, OLD_NODE, UNINFORMED_NODE, "a0");
    for (String writerId : nodeIds) {
      if (tryWrite(writerId, "700")) {
        for (String readerId : nodeIds) {
          checkRead(readerId, "50");
        }
      }
    }
  }

  private boolean tryWrite(String nodeId, String deadlineMillis) throws IOException {
    if (runCommand(nodeId, "CSET", "k", nodeId, "DEADLINE", deadlineMillis, "LOCAL")
        instanceof List<?> reply) {
      String version = (String) reply.getFirst();
      assertThat(version).as("the version from %s", nodeId).isGreaterThan(acknowledgedVersion);
      acknowledgedVersion = version;
      return true;
    }
    return false;
  }

  /** Returns whether the node answered. */
  private boolean checkRead(String nodeId, String deadlineMillis) throws IOException {
    if (runCommand(nodeId, "CGET", "k", "CONFIDENCE", "1", "DEADLINE", deadlineMillis, "LOCAL")
        instanceof List<?> reply) {
      assertThat((String) reply.get(1))
          .as("the version at %s", nodeId)
          .isGreaterThanOrEqualTo(acknowledgedVersion);
      return true;
    }
    return false;
  }

  /** A new connection has no session, which could hide a stale read. */
  private Object runCommand(String nodeId, String... arguments) throws IOException {
    try (TestClient client = cluster.connectTo(nodeId)) {
      return client.runCommand(arguments);
    }
  }
}
