package dev.currant.server;

import static dev.currant.server.TestClient.castList;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.ChangeCursor;
import dev.currant.protocol.JobKeys;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JobKeysTest {
  @Test
  void scansKeyCountsAndChangesOmitJobRecords(@TempDir Path directory) throws Exception {
    String jobKey = new String(JobKeys.createKey("record"), ISO_8859_1);
    String userKey = jobKey.substring(0, jobKey.indexOf(':'));
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      String cursor = (String) client.getList("CHANGES", ChangeCursor.NOW).getFirst();
      client.runCommand("SET", jobKey, "progress");
      client.runCommand("CDEL", jobKey + "2");
      client.runCommand("SET", userKey, "value");

      assertThat(client.runCommand("GET", jobKey)).isEqualTo("progress");
      assertThat(client.runCommand("DBSIZE")).isEqualTo(1L);
      assertThat(castList(client.getList("SCAN", "0").get(1))).containsExactly(userKey);
      assertThat(castList(client.getList("CHANGES", cursor).get(2)))
          .extracting(change -> castList(change).getFirst())
          .containsExactly(userKey);
    }
  }
}
