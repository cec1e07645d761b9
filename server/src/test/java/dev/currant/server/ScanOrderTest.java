package dev.currant.server;

import static dev.currant.server.TestClient.castList;
import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands that read many rows follow the order, routing and options of {@code CGET}. */
final class ScanOrderTest {
  @TempDir Path directory;

  @Test
  void laterCommandsWaitForAScan() throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      waitUntil("a0 writes", () -> client.getText("SET", "other", "0").equals("OK"));
      // These run one at a time, so the scan starts long after the tagged write has finished.
      client.sendText(
          "SET other 1\r\nGET other\r\n".repeat(10)
              + "SCAN 0 MATCH key*\r\nGET key\r\nSET key2 later\r\n"
              + "TAG 1 SET key new\r\n");
      List<Object> replies = client.readReplies(24);
      assertThat(castList(replies.get(21)).get(1)).isEqualTo(List.of("key"));
      assertThat(replies).endsWith("new", "OK");
    }
  }

  @Test
  void scanForAnotherTypeIsEmptyAtEveryShard() throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 2, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a1")) {
      assertThat(client.runCommand("SCAN", "0", "TYPE", "list")).isEqualTo(List.of("0", List.of()));
    }
  }

  @Test
  void readReplicaSendsPlainScansToTheVoter() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, List.of("a"), 1, Map.of())) {
      String readReplicaId = cluster.addReadReplica("a0");
      cluster.startAllNodes().startNode(readReplicaId);
      try (TestClient voter = cluster.connectTo("a0");
          TestClient client = cluster.connectTo(readReplicaId)) {
        waitUntil("the read replica is ready", () -> client.getText("PING").equals("PONG"));
        voter.getList("CSET", "key", "v".repeat(100_000), "DEADLINE", "20000");
        client.getList("CSCAN", "0", "WITHVALUES", "DEADLINE", "20000");
        assertThat(voter.getText("CLIENT", "LIST")).contains("large-replies=1");
        assertThat(client.getList("SCAN", "0", "TYPE", "list")).containsExactly("0", List.of());
        client.runCommand("READONLY");
        client.getList("CSCAN", "0", "WITHVALUES", "DEADLINE", "20000");
        assertThat(voter.getText("CLIENT", "LIST")).contains("large-replies=1");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"CSCAN, 0", "CHANGES, NOW"})
  void forwardedScanKeepsQuorum(String commandName, String cursor) throws Exception {
    Map<String, String> settings = Map.of("cluster_secret_file", "none");
    try (TestCluster cluster = new TestCluster(directory, List.of("a"), 2, settings);
        ServerSocket owner =
            new ServerSocket(cluster.getPort("a0"), 1, InetAddress.getLoopbackAddress())) {
      cluster.startNode("a1");
      try (TestClient client = cluster.connectTo("a1")) {
        client.sendCommand(commandName, cursor, "QUORUM", "DEADLINE", "20000");
        try (TestClient link = new TestClient(owner.accept())) {
          List<Object> command = castList(link.readReply());
          while (command.contains("HEALTH")) {
            link.sendText("*2\r\n+0\r\n+READY 1\r\n");
            command = castList(link.readReply());
          }
          assertThat(command).contains(commandName, "QUORUM");
        }
      }
    }
  }
}
