package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.command.NodeServices;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IsolationTest {
  @Test
  void pingFailsAtAnIsolatedNodeButNotInAnIsolatedRegion(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a", "b", "c"), 2, Map.of("io_threads", "1"))
                .startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      List.of("b0", "c0").forEach(cluster::stopNode);
      awaitReply(client, "a1 is healthy", "-LOADING " + NodeServices.ISOLATION_REASON);

      List.of("b1", "c1").forEach(cluster::stopNode);
      awaitReply(client, "a1 is isolated too", "PONG");

      cluster.stopNode("a1");
      try (ServerSocket silentNode = new ServerSocket()) {
        silentNode.setReuseAddress(true);
        silentNode.bind(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), cluster.getPort("a1")));
        awaitReply(client, "a1 is silent", "-LOADING " + NodeServices.ISOLATION_REASON);
      }
      awaitReply(client, "a1 refuses connections", "PONG");
      assertThat(client.getText("HEALTH")).isEqualTo("DEGRADED");
    }
  }

  /** An expected failure of bug 1749: the region is cut off, so the reply should be PONG. */
  @Test
  void knownIssuePingFailsInAnIsolatedRegionWhoseOtherHostIsSilent(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a", "b", "c"), 2, Map.of("io_threads", "1"))
                .startAllNodes();
        TestClient client = cluster.connectTo("a0");
        ServerSocket silentNode = new ServerSocket()) {
      cluster.stopNode("a1");
      silentNode.setReuseAddress(true);
      silentNode.bind(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), cluster.getPort("a1")));
      List.of("b0", "c0", "b1", "c1").forEach(cluster::stopNode);

      awaitReply(client, "a1 is silent", "-LOADING " + NodeServices.ISOLATION_REASON);
    }
  }

  private static void awaitReply(TestClient client, String situation, String expectedReply)
      throws Exception {
    TestCluster.waitUntil(
        "PING gets %s while %s".formatted(expectedReply, situation),
        () -> client.getText("PING").equals(expectedReply));
  }
}
