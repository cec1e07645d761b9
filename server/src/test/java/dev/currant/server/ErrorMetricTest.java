package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The errors that depend on a key's value count as errors of their requests. */
final class ErrorMetricTest {
  @ParameterizedTest
  @CsvSource({
    "CINCRBY stock -1 MIN 0 DEADLINE 60000, -CONFLICT",
    "HGET text field, -WRONGTYPE",
    "CSET text x DEADLINE 60000;HGET text field, -WRONGTYPE"
  })
  void errorOfTheLastCommandIsCounted(
      String pipeline, String expectedError, @TempDir Path directory) throws Exception {
    List<String> commands = List.of(pipeline.split(";", -1));
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      client.getList("CSET", "text", "x", "DEADLINE", "60000");
      String initialCount = client.getInfo().get("request_errors");

      TestCluster.waitUntil(
          "a sampled request has the error",
          () -> {
            client.sendText(String.join("\r\n", commands) + "\r\n");
            assertThat("" + client.readReplies(commands.size()).getLast())
                .startsWith(expectedError);
            return !client.getInfo().getOrDefault("request_errors", "").equals(initialCount);
          });
    }
  }
}
