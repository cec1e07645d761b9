package dev.currant.server;

import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two shards in one region. Node a0 stops, and has a read replica. */
final class ShutdownTest {
  @AutoClose private TestCluster cluster;
  @AutoClose private TestClient client;
  private String key;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, List.of("a"), 2, Map.of());
    String readReplicaId = cluster.addReadReplica("a0");
    cluster.startAllNodes().startNode(readReplicaId);
    key = cluster.findKey("key", 0);
    client = cluster.connectTo("a0");
    try (TestClient probe = cluster.connectTo(readReplicaId)) {
      waitUntil("the read replica is ready", () -> probe.getText("HEALTH").equals("READY"));
    }
    waitUntil("a0 reaches it", () -> !client.getText("CLUSTER", "NODES").contains("fail"));
    waitUntil("a0 writes", () -> client.getText("SET", key, "0").equals("OK"));
  }

  @Test
  void redirectsOnlyTheLastReadOfAPipelineAndRefusesLaterWrites() throws Exception {
    startRedirects();
    client.sendText(
        "GET %1$s\r\nSET %1$s 1\r\nGET %1$s\r\nSET %1$s 2\r\nGET %1$s\r\n".formatted(key));
    assertThat(client.readReplies(4)).containsExactly("0", "OK", "1", "OK");
    assertThat((String) client.readReply()).startsWith("-MOVED ");
    for (int index = 0; index < 12; index++) {
      assertThat(client.getText("SET", key, "3")).startsWith("-UNAVAILABLE ");
    }
    assertThat(client.getList("TAG", "1", "GET", key)).containsExactly("1", "2");
  }

  @Test
  void neverRedirectsAfterAKeyOfAnotherShard() throws Exception {
    String foreignKey = cluster.findKey("key", 1);
    waitUntil("a0 forwards", () -> client.getText("GET", foreignKey) == null);
    try (TestClient batchClient = cluster.connectTo("a0")) {
      startRedirects();
      assertThat(client.getText("GET", key)).isEqualTo("0");
      assertThat(batchClient.getList("MGET", key, foreignKey)).containsExactly("0", null);
    }
  }

  /** Bug 1323. */
  @Test
  void neverRedirectsAfterARefusedWriteOfAnotherShard() throws Exception {
    startRedirects();
    assertThat(client.getText("GET", key)).startsWith("-MOVED ");
    assertThat(client.getText("DEL", key, cluster.findKey("key", 1))).startsWith("-UNAVAILABLE ");

    assertThat(client.getText("GET", key)).isEqualTo("0");
  }

  @Test
  void redirectsToADegradedCopyIfNoneIsHealthy() throws Exception {
    CompletableFuture<Void> pauseEnd = new CompletableFuture<>();
    cluster.getNode("a0-r1").getSupervisor().getReplicaThread().execute(pauseEnd::join);
    try (TestClient otherClient = cluster.connectTo("a0-r1")) {
      waitUntil("a0-r1 is degraded", () -> otherClient.getText("HEALTH").contains("DEGRADED"));
      startRedirects();
    } finally {
      pauseEnd.complete(null);
    }
  }

  /** The probe ignores its redirects, which keeps the node serving for the maximum duration. */
  private void startRedirects() throws Exception {
    TestClient probe = cluster.connectTo("a0");
    Node node = cluster.getNode("a0");
    Thread.ofPlatform().start(() -> node.closeAfterDelay(Duration.ZERO));
    waitUntil("a0 redirects", () -> probe.getText("GET", key).startsWith("-MOVED "));
    Thread.ofPlatform()
        .start(
            new FutureTask<>(
                () -> {
                  try (probe) {
                    waitUntil("a0 closes the connection", () -> probe.getText("GET", key) == null);
                  }
                  return null;
                }));
  }
}
