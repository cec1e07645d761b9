package dev.currant.server;

import static dev.currant.server.TestClient.encodeCommand;
import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many connections, each within its limits, together exceed {@code client_memory_mb}. */
final class ClientMemoryTest {
  private static final long BUDGET_BYTES = 32 << 20;
  private static final String LARGE_VALUE = "v".repeat(1 << 20);

  private final List<TestClient> clients = new ArrayList<>();
  @AutoClose private TestCluster cluster;
  private TestClient monitor;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    Map<String, String> settings = Map.of("client_memory_mb", "64", "io_threads", "1");
    cluster = new TestCluster(directory, List.of("a"), 2, settings).startAllNodes();
    monitor = openClient();
  }

  @AfterEach
  void closeClients() throws IOException {
    for (TestClient client : clients) {
      client.close();
    }
  }

  @Test
  void repliesBehindAPendingCommandStayWithinTheBudget() throws Exception {
    String key = writeLargeValue(0);
    String write = encodeCommand("CSET", "{" + key + "}other", "v", "DEADLINE", "60000", "LOCAL");
    CompletableFuture<Void> pauseEnd = new CompletableFuture<>();
    cluster.getNode("a0").getSupervisor().getReplicaThread().execute(pauseEnd::join);
    try {
      for (int index = 0; index < 60; index++) {
        openClient().sendText(write);
      }
      waitUntil("the writes are read", () -> countClientsAfter("cset") == 60);
      for (TestClient client : clients.subList(1, clients.size())) {
        client.sendCommand("CGET", key, "CONFIDENCE", "0");
      }
      // Each round trip lets the only I/O thread poll its sockets.
      for (int index = 0; index < 60; index++) {
        monitor.runCommand("ECHO", "poll");
      }
      assertThat(
              cluster
                  .getNode("a0")
                  .getIoThreads()
                  .getFirst()
                  .getResources()
                  .requestBudget
                  .getUsedBytes())
          .isLessThan(BUDGET_BYTES + 2L * LARGE_VALUE.length());
    } finally {
      pauseEnd.complete(null);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$61000\r\n", "SET k "})
  void smallIncompleteCommandsStayWithinTheBudget(String header) throws Exception {
    for (int index = 0; index < 700; index++) {
      openClient().sendText(header + "v".repeat(60_000));
      assertThat(getNumber("client_buffer_bytes")).isLessThan(BUDGET_BYTES + (1 << 20));
    }
    waitUntil(
        "stalled clients are evicted", () -> getNumber("client_buffer_bytes") <= BUDGET_BYTES / 2);
  }

  @Test
  void connectionPoolGetsEveryForwardedLargeValue() throws Exception {
    String key = writeLargeValue(1);
    for (int index = 0; index < 150; index++) {
      openClient();
    }
    List<TestClient> readers = clients.subList(1, clients.size());
    for (TestClient reader : readers) {
      reader.sendCommand("CMGET", "2", key, "{" + key + "}missing", "DEADLINE", "60000");
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var reply :
          readers.stream()
              .map(reader -> executor.submit(() -> reader.readReply().toString().length()))
              .toList()) {
        assertThat(reply.get()).isGreaterThan(LARGE_VALUE.length());
      }
    }
  }

  /** The last read has its value, but cannot complete before the earlier read of its key. */
  @Test
  void fetchedValueDoesNotKeepAnEarlierReadFromFetching() throws Exception {
    String largeKey = writeLargeValue(1);
    String localKey = cluster.findKey("local", 0);
    TestClient client = openClient();
    CompletableFuture<Void> pauseEnd = new CompletableFuture<>();
    cluster.getNode("a0").getSupervisor().getReplicaThread().execute(pauseEnd::join);
    try {
      client.sendText(
          "CSET %s v DEADLINE 60000 LOCAL\r\nMGET %s%s\r\nGET %s\r\n"
              .formatted(localKey, localKey, (" " + largeKey).repeat(9), largeKey));
      // Meanwhile, the GET makes its two round trips on the same link.
      for (int index = 0; index < 5; index++) {
        monitor.runCommand("GET", largeKey);
      }
    } finally {
      pauseEnd.complete(null);
    }

    assertThat(client.readReplies(3).getLast()).isEqualTo(LARGE_VALUE);
  }

  private String writeLargeValue(int shardIndex) throws Exception {
    String key = cluster.findKey("large", shardIndex);
    waitUntil("the value is saved", () -> monitor.getText("SET", key, LARGE_VALUE).equals("OK"));
    return key;
  }

  private TestClient openClient() throws IOException {
    clients.add(cluster.connectTo("a0"));
    return clients.getLast();
  }

  private long countClientsAfter(String commandName) throws IOException {
    return monitor
        .getText("CLIENT", "LIST")
        .lines()
        .filter(line -> line.contains("cmd=" + commandName))
        .count();
  }

  private long getNumber(String infoField) throws IOException {
    return Long.parseLong(monitor.getInfo().get(infoField));
  }
}
