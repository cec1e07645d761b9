package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers what Valkey lacks. The client's node a0 stores shard 0 and forwards shard 1. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class UpdateCommandsTest {
  @AutoClose private TestCluster cluster;
  private TestClient client;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, List.of("a", "b", "c"), 2, Map.of()).startAllNodes();
    warmUpUpdates();
  }

  /**
   * A node's own warm-up does this too. Without it, the first long pipeline can occupy a replica
   * thread for so long on a busy machine that the node takes it for a pause.
   */
  private void warmUpUpdates() throws IOException {
    for (String nodeId : List.of("a0", "b0", "c0")) {
      try (TestClient buyer = cluster.connectTo(nodeId)) {
        for (int round = 0; round < 20; round++) {
          String key = cluster.findKey("warm-up", round % 2);
          buyer.sendText(
              TestClient.encodeCommand("CINCRBY", key, "1", "FIELD", "stock").repeat(50));
          var _ = buyer.readReplies(50);
        }
      }
    }
  }

  @BeforeEach
  void openClient() throws IOException {
    client = cluster.connectTo("a0");
  }

  @AfterEach
  void closeClient() throws IOException {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pipelinesInThreeRegionsSellEachUnitOnce(int shard) throws IOException {
    String key = cluster.findKey("stock", shard);
    client.runCommand("HSET", key, "stock", "5000");
    String pipeline =
        TestClient.encodeCommand("CINCRBY", key, "-1", "FIELD", "stock", "MIN", "0").repeat(2000);

    List<Long> soldUnits = new ArrayList<>();
    try (TestClient second = cluster.connectTo("b0");
        TestClient third = cluster.connectTo("c0")) {
      List<TestClient> buyers = List.of(client, second, third);
      for (TestClient buyer : buyers) {
        buyer.sendText(pipeline);
      }
      for (TestClient buyer : buyers) {
        List<Long> units =
            buyer.readReplies(2000).stream()
                .filter(
                    reply ->
                        !reply.equals("-CONFLICT the result would be below MIN; the value is 0"))
                .map(reply -> (Long) TestClient.castList(reply).getFirst())
                .toList();
        assertThat(units.reversed()).isSorted();
        soldUnits.addAll(units);
      }
    }

    assertThat(soldUnits.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, 5000).boxed().toList());
    assertThat(client.getText("HGET", key, "stock")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void versionOfAnUpdateIsTheConditionOfTheNext(int shard) throws IOException {
    String key = cluster.findKey("versioned", shard);
    String missing = (String) client.getList("CGET", key).get(1);
    String created =
        (String) client.getList("CSET", key, "1", "IFVERSION", missing, "EX", "900").getFirst();

    assertThat(client.getText("CDEL", key, "IFVERSION", missing))
        .startsWith("-CONFLICT")
        .endsWith(created);
    assertThat((Long) client.runCommand("TTL", key)).isBetween(800L, 900L);
    String incremented = (String) client.getList("CINCRBY", key, "1").get(1);
    assertThat(client.getList("CDEL", key, "IFVERSION", incremented)).hasSize(2);
    assertThat(client.runCommand("GET", key)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deletedKeyKeepsItsSequenceNumberUntilAPlainWrite(int shard) throws IOException {
    String key = cluster.findKey("feed", shard);
    client.getList("CDEL", key, "SEQUENCE", "7");

    assertThat(client.getText("CSET", key, "old", "SEQUENCE", "7")).startsWith("-CONFLICT");
    client.runCommand("SET", key, "plain");
    assertThat(client.getList("CSET", key, "new", "SEQUENCE", "0")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pageInAnotherRegionHasTheHashOfItsToken(int shard) throws IOException {
    String key = cluster.findKey("item", shard);
    List<Object> update =
        client.getList("CUPDATE", "6", "HSET", key, "b", "2", "a", "1", "DEADLINE", "9000");
    assertThat(update).hasSize(3).startsWith(2L);

    try (TestClient far = cluster.connectTo("c0")) {
      List<Object> page =
          far.getList("CMGET", "2", key, key, "CONFIDENCE", "0", "SESSION", (String) update.get(2));
      assertThat(TestClient.castList(page.getFirst()))
          .hasSize(2)
          .allSatisfy(
              item ->
                  assertThat(TestClient.castList(item))
                      .startsWith(List.of("a", "1", "b", "2"), update.get(1)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void largestValuesWorkAndLargerOnesAreRefused(int shard) throws IOException {
    String key = cluster.findKey("large", shard);
    String value = "v".repeat(Limits.MAX_VALUE_BYTES);
    client.getList("CSET", key, value, "DEADLINE", "20000");

    assertThat(
            client
                .getList(
                    "CUPDATE", "6", "SET", key, value, "IFEQ", value, "GET", "DEADLINE", "20000")
                .getFirst()
                .equals(value))
        .isTrue();
    client.getList("CDEL", key, "DEADLINE", "20000");
    assertThat(client.getText("HSET", key, "a", value, "b", value, "c", value))
        .startsWith("-ERR update has");
    client.getList("CUPDATE", "4", "HSET", key, "a", value.substring(5), "DEADLINE", "20000");
    assertThat(client.getText("CUPDATE", "4", "HSET", key, "b", "", "DEADLINE", "20000"))
        .startsWith("-ERR the hash would have");

    List<String> read = new ArrayList<>(List.of("HMGET", key));
    read.addAll(Collections.nCopies(10_000, "a"));
    assertThat(client.getText(read.toArray(String[]::new))).startsWith("-ERR reply exceeds");
  }

  @Test
  void updatesAndExpiryNeedAFinalizedUpgrade(@TempDir Path directory) throws Exception {
    try (TestCluster earlier = new TestCluster(directory, List.of("a"), 1, Map.of())) {
      earlier.setSupportedLevel(FeatureLevel.RELEASE_0_2);
      try (TestClient connection = earlier.startAllNodes().connectTo("a0")) {
        connection.sendText(
            "INCR k\r\nHSET k f v\r\nSETEX k 9 v\r\nCSET k v PX 9\r\nCDEL k SEQUENCE 1\r\n");

        assertThat(connection.readReplies(5))
            .allSatisfy(
                reply ->
                    assertThat((String) reply).startsWith("-ERR").contains("finalize-upgrade"));
        assertThat(connection.getText("SET", "k", "v")).isEqualTo("OK");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writeBehindAnUpdateKeepsItsAttributes(int shard) throws IOException {
    String key = cluster.findKey("attributes", shard);
    client.sendText(
        TestClient.encodeCommand("INCR", key)
            + TestClient.encodeCommand(
                "CSET", key, "v", "ATTRIBUTES", "deadline=9000000000000 sequence=9"));
    client.readReplies(2);

    assertThat((Long) client.runCommand("TTL", key)).isPositive();
    assertThat(client.getText("CSET", key, "old", "SEQUENCE", "3")).startsWith("-CONFLICT");
  }

  @Test
  void infoCountsExpiredKeys() throws Exception {
    client.runCommand("SET", cluster.findKey("expiring", 0), "v", "PX", "1");

    TestCluster.waitUntil(
        "a voter has counted the expiry",
        () -> {
          for (String nodeId : List.of("a0", "b0", "c0")) {
            try (TestClient voter = cluster.connectTo(nodeId)) {
              List<String> lines =
                  voter
                      .getText("INFO")
                      .lines()
                      .filter(line -> line.startsWith("expired_keys:"))
                      .toList();
              assertThat(lines).hasSize(1);
              if (!lines.contains("expired_keys:0")) {
                return true;
              }
            }
          }
          return false;
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readReportsTheBlindWriteThatAStoreRespects(int shard) throws IOException {
    String key = cluster.findKey("stored", shard);
    long blindVersion = parseVersion(client.getList("CSET", key, "1", "SEQUENCE", "4").getFirst());
    long writeVersion = parseVersion(client.getList("CINCRBY", key, "1").get(1));

    Object reply = client.getList("TAG", "1", "CGET", key, "MAXVALUE", "9", "WITHMETADATA").get(1);

    assertThat(TestClient.castList(reply).getFirst())
        .isEqualTo(List.of("2", 0L, 0L, writeVersion, 4L, blindVersion));
    assertThat(client.runCommand("CSTORE", key, "row", "", "" + (blindVersion - 1))).isEqualTo(0L);
    assertThat(client.runCommand("CSTORE", key, "row", "", "" + blindVersion)).isEqualTo(1L);
    assertThat(client.getText("GET", key)).isEqualTo("row");
    assertThat(client.getText("CSTORE", key, "row", "hash", "0")).startsWith("-ERR CSTORE: ");
  }

  private static long parseVersion(Object text) {
    return HexFormat.fromHexDigitsToLong((String) text);
  }

  @Test
  void conditionAfterCommonOptionsAppliesToEveryTaggedCommandOfAPipeline() throws IOException {
    client.sendText("TAG 1 CINCRBY empty -1 DEADLINE 9000 MIN 0\r\n".repeat(3));

    assertThat(client.readReplies(3))
        .allSatisfy(
            reply ->
                assertThat((String) TestClient.castList(reply).get(1)).startsWith("-CONFLICT"));
  }

  @ParameterizedTest
  @CsvSource({
    "CINCRBY invalid 1 MIN 2 MAX 1, MIN 2 is above MAX 1",
    "CINCRBY invalid 1 MIN 0 MIN 1, option MIN is given twice",
    "CINCRBY invalid 1 EX 5, unknown option",
    "CINCRBY invalid 1 FIELD, needs a value",
    "CINCRBY invalid 1 BACKFILL, an atomic update cannot have",
    "CSET invalid v EX 1 PX 1, only one of",
    "CSET invalid v IFVERSION ffffffffffffffff, 16 hex digits",
    "CSET invalid v SEQUENCE -1, SEQUENCE is",
    "CSET invalid v REQUESTID 1, only an atomic update",
    "CUPDATE 2 GET invalid, GET is not one of",
    "CUPDATE 3 INCR invalid, count is",
    "CUPDATE 2 HSET invalid, wrong number of arguments",
    "UPDATEGROUP invalid 1 x, update record is invalid"
  })
  void malformedUpdateChangesNothing(String command, String expectedError) throws IOException {
    assertThat(client.getText(command.split(" ", -1))).startsWith("-ERR").contains(expectedError);
    assertThat(client.runCommand("EXISTS", "invalid")).isEqualTo(0L);
  }
}
