package dev.currant.server;

import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueuedWriteTest {
  private static final int CLIENT_TIMEOUT_MILLIS = 50;

  @Test
  void pipelineThatEndsWithQuitAndAHalfCloseKeepsItsWrites(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster =
        new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes()) {
      for (int attemptIndex = 0; attemptIndex < 10; attemptIndex++) {
        try (TestClient client = cluster.connectTo("a0")) {
          client.runCommand("PING");
          Thread.sleep(CLIENT_TIMEOUT_MILLIS);
          // Each SET waits for the GET before it.
          client.sendText("SET key value\r\nGET key\r\n".repeat(20) + "QUIT\r\n");
          client.shutDownOutput();
          if (client.readReplies(41).stream()
              .noneMatch(reply -> String.valueOf(reply).startsWith("-"))) {
            return;
          }
        }
      }
      // A pause of a busy host may fail one attempt.
      throw new AssertionError("all 10 pipelines had a refused write");
    }
  }

  /** On a busy host, the stall may be so long that the replica refuses the write in any case. */
  @ParameterizedTest
  @CsvSource({
    "a0, false, false",
    "a0, true, false",
    "a1, false, false",
    "a1, true, false",
    "a0, false, true",
    "a1, false, true"
  })
  void writeThatWaitsInTheReplicaIsDroppedOnceItsClientHasClosed(
      String nodeId, boolean resetsConnection, boolean sendsQuit, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 2, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo(nodeId)) {
      String key = cluster.findKey("key", 0);
      CompletableFuture<Void> stallStart = new CompletableFuture<>();
      CompletableFuture<Void> stallEnd = new CompletableFuture<>();
      try {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(nodeId));
            TestClient timedOut = new TestClient(socket)) {
          socket.setSoLinger(resetsConnection, 0);
          waitUntil("a0 writes", () -> timedOut.getText("SET", key, "before").equals("OK"));
          cluster
              .getNode("a0")
              .getSupervisor()
              .getReplicaThread()
              .execute(
                  () -> {
                    stallStart.complete(null);
                    stallEnd.join();
                  });
          stallStart.join();
          timedOut.sendCommand("SET", key, "abandoned");
          Thread.sleep(CLIENT_TIMEOUT_MILLIS);
          if (sendsQuit) {
            timedOut.sendCommand("QUIT");
          }
        }
        awaitCancellation(cluster, nodeId, client, key);
      } finally {
        stallEnd.complete(null);
      }

      String laterKey = cluster.findKey("later", 0);
      waitUntil("a0 writes again", () -> client.getText("SET", laterKey, "v").equals("OK"));
      waitUntil("a0 reads", () -> !client.getText("GET", key).startsWith("-"));
      assertThat(client.getText("GET", key)).isEqualTo("before");
    }
  }

  /** Each round passes the I/O threads of {@code nodeId}, its router and its link to a0. */
  private static void awaitCancellation(
      TestCluster cluster, String nodeId, TestClient client, String key) throws Exception {
    for (int round = 0; round < 5; round++) {
      for (var thread : cluster.getNode(nodeId).getIoThreads()) {
        thread.getEventLoop().submit(() -> {}).get();
      }
      client.runCommand("CGET", key, "CONFIDENCE", "0", "DEADLINE", "300");
      Thread.sleep(2);
    }
  }
}
