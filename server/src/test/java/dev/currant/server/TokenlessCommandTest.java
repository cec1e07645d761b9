package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Region a gives its writes no due times. All votes arrive at once, so such a write is acknowledged
 * long before the other regions' hold ends.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class TokenlessCommandTest {
  private static final Duration HOLD = Duration.ofMillis(300);

  @AutoClose private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    Map<String, String> settings = new HashMap<>();
    settings.put("hold_margin_ms", Long.toString(HOLD.toMillis()));
    cluster = new TestCluster(directory, List.of("a", "b", "c"), 2, settings);
    List<String> nodeIds = List.of("a0", "a1", "b0", "b1", "c0", "c1");
    for (String nodeId : nodeIds) {
      settings.put("ack_hold", nodeId.startsWith("a") ? "off" : "always");
      cluster.startNode(nodeId);
    }
    for (String nodeId : nodeIds) {
      cluster.waitUntilWritable(nodeId);
    }
    // The first forwarded request also opens the links.
    try (TestClient client = cluster.connectTo("b1")) {
      client.getList("CGET", cluster.findKey("held", 0), "DEADLINE", "20000");
    }
  }

  /** A value that grows during the first wait is copied for each item, and waits again. */
  @Test
  void waitingValuesAreCharged() throws Exception {
    String key = cluster.findKey("growing", 0);
    try (TestClient writer = cluster.connectTo("a0");
        TestClient reader = cluster.connectTo("a0")) {
      TestCluster.waitUntil(
          "client_request_bytes includes the waiting values",
          () -> {
            writer.getList("CSET", key, "v".repeat(2000), "DEADLINE", "20000");
            reader.sendCommand("MGET", key, key, key, key);
            writer.getList("CSET", key, "v".repeat(1 << 20), "DEADLINE", "20000");
            Thread.sleep(HOLD.dividedBy(2));
            writer.getList("CSET", key, "v".repeat(1 << 20), "DEADLINE", "20000");
            Thread.sleep(HOLD.multipliedBy(3).dividedBy(4));
            long requestBytes = Long.parseLong(writer.getInfo().get("client_request_bytes"));
            reader.readReply();
            return requestBytes >= 4 << 20;
          });
    }
  }

  @Test
  void readDoesNotTakeANewRowFromAnEarlierReadWithAToken() throws Exception {
    String key = cluster.findKey("shared", 0);
    try (TestClient writer = cluster.connectTo("a0");
        TestClient reader = cluster.connectTo("c0")) {
      String token = (String) reader.getList("CGET", key, "DEADLINE", "20000").getLast();
      CompletableFuture<Void> pauseEnd = new CompletableFuture<>();
      cluster.getNode("c0").getSupervisor().getReplicaThread().execute(pauseEnd::join);
      long resumeNanos;
      try {
        reader.sendCommand("CGET", key, "QUORUM", "SESSION", token, "DEADLINE", "20000");
        reader.sendCommand("CGET", key, "DEADLINE", "20000");
        reader.runCommand("TAG", "1", "ECHO", "executed");
        writer.getList("CSET", key, "new", "DEADLINE", "20000");
      } finally {
        resumeNanos = System.nanoTime();
        pauseEnd.complete(null);
      }

      assertThat(TestClient.castList(reader.readReplies(2).getLast())).startsWith("new");
      assertThat(Duration.ofNanos(System.nanoTime() - resumeNanos)).isGreaterThan(HOLD);
    }
  }

  /** If each hold began after the last, the later reads would return the later write. */
  @Test
  void readsWithAndWithoutATokenOverlap() throws Exception {
    String key = cluster.findKey("mixed", 0);
    try (TestClient writer = cluster.connectTo("a0");
        TestClient reader = cluster.connectTo("a0")) {
      TestCluster.waitUntil(
          "the last read starts within the first one's hold",
          () -> {
            String token =
                (String) writer.getList("CSET", key, "first", "DEADLINE", "20000").getLast();
            reader.sendCommand("GET", key);
            reader.sendCommand("CGET", key, "SESSION", token);
            reader.sendCommand("GET", key);
            Thread.sleep(HOLD.dividedBy(6));
            writer.getList("CSET", key, "second", "DEADLINE", "20000");
            return "first".equals(reader.readReplies(3).getLast());
          });
    }
  }

  @Test
  void newKeyIsCountedOnlyAfterTheHold() throws Exception {
    List<Duration> elapsedTimes = new ArrayList<>();
    try (TestClient writer = cluster.connectTo("a0");
        TestClient reader = cluster.connectTo("b0")) {
      TestCluster.waitUntil(
          "DBSIZE is answered within its deadline",
          () -> {
            long startNanos = System.nanoTime();
            writer.getList("CSET", cluster.findKey("counted", 0), "v", "DEADLINE", "20000");
            if (!(reader.runCommand("DBSIZE") instanceof Long)) {
              return false;
            }
            elapsedTimes.add(Duration.ofNanos(System.nanoTime() - startNanos));
            return true;
          });
    }
    assertThat(elapsedTimes.getFirst()).isGreaterThan(HOLD);
  }

  @ParameterizedTest
  @CsvSource({
    "b0, GET %s",
    "b1, GET %s",
    "b1, MGET %1$s %1$s",
    "b0, TAG 1 CGET %s",
    "b0, CSCAN 0 MATCH %s WITHVALUES",
    "b1, CSCAN 0 MATCH %s WITHVALUES"
  })
  void newRowIsReturnedOnlyAfterTheHold(String nodeId, String command) throws Exception {
    String key = cluster.findKey("held", 0);
    String value = nodeId + command;
    try (TestClient writer = cluster.connectTo("a0");
        TestClient reader = cluster.connectTo(nodeId)) {
      long startNanos = System.nanoTime();
      writer.getList("CSET", key, value, "DEADLINE", "20000");

      Object reply = reader.runCommand(command.formatted(key).split(" ", -1));

      assertThat(reply.toString()).contains(value);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(HOLD);
    }
  }
}
