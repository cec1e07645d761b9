package dev.currant.server;

import static dev.currant.server.TestClient.castList;
import static dev.currant.server.TestClient.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a0 forwards reads of far more bytes than its {@code client_memory_mb} holds. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ForwardedLargeValueTest {
  private TestCluster cluster;
  private TestClient client;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    Map<String, String> settings = Map.of("client_memory_mb", "64");
    cluster = new TestCluster(directory, List.of("a"), 2, settings).startAllNodes();
    client = cluster.connectTo("a0");
  }

  @AfterAll
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"102400, 3000, false", "1048576, 300, false", "1048576, 300, true"})
  void pipelineGetsEveryValueAndFailsNoOtherClient(int valueBytes, int readCount, boolean tagged)
      throws IOException {
    String value = "v".repeat(valueBytes);
    String key = writeValue("large", value);
    String command = tagged ? encodeCommand("TAG", "1", "GET", key) : encodeCommand("GET", key);
    try (TestClient pipeline = cluster.connectTo("a0")) {
      pipeline.sendText(command.repeat(readCount));
      for (int index = 0; index < 50; index++) {
        assertThat(client.getText("GET", key)).hasSize(valueBytes);
      }
      for (int index = 0; index < readCount; index++) {
        Object reply = tagged ? castList(pipeline.readReply()).get(1) : pipeline.readReply();
        assertThat((String) reply).hasSize(valueBytes);
      }
    }
  }

  @Test
  void pageOfLargeValuesKeepsItsOrderWithWrites() throws IOException {
    String value = "v".repeat(100_000);
    String large = writeValue("paged", value);
    String empty = writeValue("empty", "");
    client.sendText(
        encodeCommand("EXISTS", large, empty)
            + encodeCommand("MGET", large, empty, large)
            + encodeCommand("DEL", large)
            + encodeCommand("GET", large));
    assertThat(client.readReplies(4)).containsExactly(2L, List.of(value, "", value), 1L, null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a0", "a1"})
  void valueOverMaxValueIsReplacedByItsLength(String nodeId) throws IOException {
    String key = writeValue("limited", "12345");
    try (TestClient reader = cluster.connectTo(nodeId)) {
      assertThat(castList(reader.getList("TAG", "1", "CGET", key, "MAXVALUE", "5").get(1)))
          .startsWith("12345");
      assertThat(castList(reader.getList("TAG", "1", "CGET", key, "MAXVALUE", "4").get(1)))
          .startsWith(5L);
      assertThat(
              castList(reader.getList("TAG", "1", "CGET", key, "MAXVALUE", "4", "QUORUM").get(1)))
          .startsWith(5L);
      assertThat(reader.getText("CGET", key, "MAXVALUE", "4")).startsWith("-ERR");
    }
  }

  private String writeValue(String keyPrefix, String value) throws IOException {
    String key = cluster.findKey(keyPrefix, 1);
    client.getList("CSET", key, value, "DEADLINE", "60000");
    return key;
  }
}
