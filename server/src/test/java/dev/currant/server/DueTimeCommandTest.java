package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write is visible at once, and due 300 ms later. Node b0 stores the keys, and b1 forwards. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class DueTimeCommandTest {
  @AutoClose private TestCluster cluster;
  @AutoClose private TestClient writer;
  private String token;
  private int keyCount;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        new TestCluster(directory, List.of("a", "b", "c"), 2, Map.of("hold_margin_ms", "300"))
            .startAllNodes();
    writer = cluster.connectTo("a0");
    // The first forwarded request also opens the links.
    try (TestClient client = cluster.connectTo("b1")) {
      token =
          (String) client.getList("CGET", cluster.findKey("due", 0), "DEADLINE", "20000").getLast();
    }
  }

  /** A stall of the test can let the due time pass, so it tries again with another key. */
  @ParameterizedTest
  @CsvSource({"b0, 10", "b0, 4096", "b1, 10", "b1, 10000"})
  void getReturnsThePreviousValueUntilTheDueTime(String nodeId, int valueBytes) throws Exception {
    String oldValue = "o".repeat(valueBytes);
    try (TestClient reader = cluster.connectTo(nodeId)) {
      TestCluster.waitUntil(
          "GET returns the previous value",
          () -> {
            String key = startOverwrite(oldValue);
            String earlyValue = reader.getText("GET", key);
            writer.readReply();
            assertThat(reader.getText("GET", key)).isEqualTo("new");
            return earlyValue.equals(oldValue);
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"b0, SESSION", "b1, SESSION", "b0, CONFIDENCE", "b1, CONFIDENCE"})
  void getIncludesARowThatItsConnectionReadEarly(String nodeId, String option) throws Exception {
    try (TestClient reader = cluster.connectTo(nodeId)) {
      String key = startOverwrite("old");

      List<Object> early =
          reader.getList("CGET", key, option, option.equals("SESSION") ? token : "0");
      String laterValue = reader.getText("GET", key);

      writer.readReply();
      assertThat(early).startsWith("new");
      assertThat(laterValue).isEqualTo("new");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"b0", "b1"})
  void getIncludesARowThatAnAdoptedSessionReadEarly(String nodeId) throws Exception {
    try (TestClient first = cluster.connectTo(nodeId);
        TestClient second = cluster.connectTo(nodeId)) {
      String key = startOverwrite("old");
      String session = (String) first.getList("CGET", key, "SESSION", token).getLast();

      second.sendCommand("CSET", cluster.findKey("other", 0), "v", "SESSION", session);
      second.sendCommand("GET", key);

      writer.readReply();
      assertThat(second.readReplies(2).getLast()).isEqualTo("new");
    }
  }

  /** The lease has listed the change already, so nothing would invalidate the previous value. */
  @Test
  void connectionWithALeaseReadsTheNewestRow() throws Exception {
    try (TestClient reader = cluster.connectTo("b0")) {
      String key = startOverwrite("old");

      reader.runCommand("TAG", "1", "LEASE");
      Object reply = reader.getList("TAG", "2", "GET", key).getLast();

      writer.readReply();
      assertThat(reply).isEqualTo("new");
    }
  }

  @Test
  void explanationNamesTheWaitForADueTime() throws Exception {
    try (TestClient reader = cluster.connectTo("b0")) {
      TestCluster.waitUntil(
          "CEXPLAIN names the due time",
          () -> {
            String key = startOverwrite("old");
            reader.getList("CGET", key, "SESSION", token);
            Object explanation = reader.runCommand("CEXPLAIN", key);
            writer.readReply();
            return explanation.toString().contains("due_time");
          });
    }
  }

  /** Returns a key whose value "new" is visible at b0. The writer's reply is not read yet. */
  private String startOverwrite(String oldValue) throws Exception {
    String key = cluster.findKey("due" + keyCount++ + ":", 0);
    writer.getList("CSET", key, oldValue, "DEADLINE", "20000");
    try (TestClient observer = cluster.connectTo("b0")) {
      writer.sendCommand("CSET", key, "new", "DEADLINE", "20000");
      TestCluster.waitUntil(
          "the new value is visible",
          () -> "new".equals(observer.getList("CGET", key, "CONFIDENCE", "0").getFirst()));
    }
    return key;
  }
}
