package dev.currant.server;

import static dev.currant.server.TestClient.castList;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 920: the tools of release 0.2.0 cannot store attributes, so they must not get such rows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class EarlierExportTest {
  private static final String TOOL_OPTIONS = " COUNT 10000 CONFIDENCE 1 DEADLINE 10000";

  private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, List.of("a"), 2, Map.of()).startAllNodes();
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SET %s 5 EX 1000", "CSET %s 5 SEQUENCE 5", "CDEL %s SEQUENCE 5", "HSET %s f 5"})
  void onlyEarlierToolsAreRefusedRowsWithAttributes(String writeFormat) throws IOException {
    String key = cluster.findKey("item", 0);
    try (TestClient owner = cluster.connectTo("a0");
        TestClient forwarder = cluster.connectTo("a1")) {
      owner.getList("CSET", key, "plain");
      // A pass has one page for each shard.
      String secondPageCursor = (String) owner.getList("CHANGES", "now").getFirst();
      String cursor = (String) owner.getList("CHANGES", secondPageCursor).getFirst();
      owner.getList("CUPDATE", "3", "GETSET", key, "updated");
      List<String> pageCommands = List.of("CSCAN 0 WITHVALUES", "CHANGES " + cursor);
      for (String command : pageCommands) {
        assertThat(sendTagged(owner, command + TOOL_OPTIONS)).asString().contains("updated");
      }

      assertThat(owner.getText("GETDEL", key)).isEqualTo("updated");
      assertThat(sendTagged(owner, writeFormat.formatted(key))).asString().doesNotStartWith("-");

      for (TestClient client : List.of(owner, forwarder)) {
        for (String command : pageCommands) {
          assertThat(sendTagged(client, command + TOOL_OPTIONS))
              .asString()
              .startsWith("-ERR")
              .contains("release 0.3.0 or later");
          assertThat(
                  List.of(
                      sendTagged(client, command + TOOL_OPTIONS + " MAXVALUE 1048576"),
                      sendTagged(client, command + " COUNT 10000"),
                      sendTagged(client, command + " COUNT 1000 CONFIDENCE 1"),
                      client.getList((command + TOOL_OPTIONS).split(" "))))
              .allSatisfy(reply -> assertThat(reply).isInstanceOf(List.class));
        }
      }
    }
  }

  /** Bugs 109 and 1642. */
  @Test
  void earlierImportsAreRefused() throws IOException {
    String boundScan = "CSCAN 0 WITHVALUES COUNT 1 CONFIDENCE 1 DEADLINE 10000";
    String checkpointWrite = "CSET \377\0currant-job:user:prices:checkpoint:content:0 {}";
    try (TestClient client = cluster.connectTo("a0")) {
      for (String command : List.of(boundScan, checkpointWrite)) {
        assertThat(sendTagged(client, command)).asString().startsWith("-ERR import, delete");
      }
      assertThat(
              List.of(
                  sendTagged(client, boundScan + " MAXVALUE 1048576"),
                  sendTagged(client, "CSCAN 0 WITHVALUES COUNT 1 CONFIDENCE 1"),
                  sendTagged(client, checkpointWrite + " IFVERSION 0000000000000000")))
          .allSatisfy(reply -> assertThat(reply).isInstanceOf(List.class));
    }
  }

  private static Object sendTagged(TestClient client, String command) throws IOException {
    client.sendText(TestClient.encodeCommand(("TAG 1 " + command).split(" ")));
    return castList(client.readReply()).get(1);
  }
}
