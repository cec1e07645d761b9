package dev.currant.server;

import static dev.currant.server.TestClient.castList;
import static dev.currant.server.TestClient.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Updates return far more than {@code client_memory_mb} holds, to a client that reads late. Its
 * node a0 stores shard 0 and forwards shard 1.
 */
@Tag("exclusive")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class LargeUpdateReplyTest {
  private static final String VALUE = "v".repeat(1 << 20);
  private static final int UPDATE_COUNT = 200;

  @AutoClose private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        new TestCluster(directory, List.of("a"), 2, Map.of("client_memory_mb", "64"))
            .startAllNodes();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pipelineGetsItsValuesAsFastAsTheClientReads(int shard) throws Exception {
    String key = cluster.findKey("pipelined", shard);
    try (TestClient client = cluster.connectTo("a0")) {
      client.getList("CSET", key, VALUE, "DEADLINE", "60000");
      client.sendText(encodeRenewal("", key).repeat(UPDATE_COUNT));
      waitUntilOutputIsFull();

      for (int index = 0; index < UPDATE_COUNT; index++) {
        assertThat(VALUE.equals(castList(client.readReply()).getFirst())).isTrue();
      }
    }
  }

  @Test
  void taggedUpdatesWaitUntilTheClientReadsTheEarlierValues() throws Exception {
    String key = cluster.findKey("tagged", 0);
    try (TestClient client = cluster.connectTo("a0")) {
      client.getList("CSET", key, VALUE, "DEADLINE", "60000");
      client.sendText(encodeRenewal("TAG 1 ", key).repeat(UPDATE_COUNT));
      waitUntilOutputIsFull();

      for (int index = 0; index < UPDATE_COUNT; index++) {
        Object reply = castList(client.readReply()).get(1);
        assertThat(VALUE.equals(castList(reply).getFirst())).isTrue();
      }
    }
  }

  private void waitUntilOutputIsFull() throws Exception {
    try (TestClient observer = cluster.connectTo("a0")) {
      TestCluster.waitUntil(
          "replies wait for the client", () -> getBufferBytes(observer) > 6 << 20);
    }
  }

  private static long getBufferBytes(TestClient client) throws IOException {
    return Long.parseLong(client.getInfo().getOrDefault("client_buffer_bytes", ""));
  }

  private static String encodeRenewal(String prefix, String key) {
    return encodeCommand(
        (prefix + "CUPDATE 4 GETEX " + key + " EX 600 DEADLINE 60000").split(" ", -1));
  }
}
