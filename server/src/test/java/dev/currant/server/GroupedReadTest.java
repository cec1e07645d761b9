package dev.currant.server;

import static dev.currant.server.TestClient.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import java.io.IOException;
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

/** Pipelines that read a key between its updates. Their node a0 forwards shard 1. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class GroupedReadTest {
  private static final int SALE_COUNT = 60;
  private static final int STOCK = 50;

  @AutoClose private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, List.of("a"), 2, Map.of()).startAllNodes();
  }

  /** The reads of 30 kB exceed one group's limit, and those of 100 kB join no group. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 10",
    "1, 0, 10",
    "0, 30000, 10",
    "1, 30000, 10",
    "0, 100000, 60",
    "1, 100000, 60"
  })
  void eachReadHasExactlyThePrecedingUpdates(int shard, int paddingBytes, int maxResultCount)
      throws IOException {
    long initialResultCount = countResults(cluster, "a" + shard);

    sellItem(cluster, cluster.findKey("item" + paddingBytes, shard), paddingBytes, "HVALS K");

    assertThat(countResults(cluster, "a" + shard) - initialResultCount)
        .isLessThanOrEqualTo(1 + maxResultCount);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 100000, HGET K stock",
    "1, 100000, HMGET K missing stock stock",
    "0, 0, CGET K DEADLINE 60000",
    "1, 0, CGET K FALLBACK 5"
  })
  void readOfAFewFieldsOrWithOptionsJoinsItsGroup(int shard, int paddingBytes, String read)
      throws IOException {
    long initialResultCount = countResults(cluster, "a" + shard);

    sellItem(cluster, cluster.findKey("selected" + paddingBytes, shard), paddingBytes, read);

    assertThat(countResults(cluster, "a" + shard) - initialResultCount).isLessThan(10);
  }

  /** An expected failure: see journal/bug-1549-read-ends-update-group.md. */
  @Test
  void knownIssueReadOfALargeRowEndsItsGroup() throws IOException {
    long initialResultCount = countResults(cluster, "a0");

    sellItem(cluster, cluster.findKey("large", 0), /* paddingBytes= */ 100_000, "HVALS K");

    assertThat(countResults(cluster, "a0") - initialResultCount).isGreaterThan(STOCK);
  }

  @Test
  void readsEndGroupsUntilTheUpgradeIsFinalized(@TempDir Path directory) throws Exception {
    try (TestCluster earlier = new TestCluster(directory, List.of("a"), 1, Map.of())) {
      earlier.setSupportedLevel(FeatureLevel.RELEASE_0_3);
      earlier.startAllNodes();

      sellItem(earlier, "item", /* paddingBytes= */ 0, "HVALS K");

      assertThat(countResults(earlier, "a0")).isGreaterThan(STOCK);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void everyKindOfReadHasItsUsualReply(int shard) throws IOException {
    String key = cluster.findKey("counter", shard);
    String pipeline =
        "INCR K,GET K,TTL K,MGET K other,HGET K f,EXPIRE K 900,TTL K,STRLEN K,SET K text,TYPE K,TTL K,"
            + "GETDEL K,EXISTS K,TTL K,GET K,HSET K f v,HGETALL K,MGET K,HEXISTS K g,HDEL K f,HGET K f,PERSIST K\r\n";
    try (TestClient client = cluster.connectTo("a0")) {
      client.sendText(pipeline.replace(" K", " " + key).replace(",", "\r\n"));

      assertThat(client.readReplies(22).toString().replaceAll("WRONGTYPE[^,]*", "WRONGTYPE"))
          .isEqualTo(
              "[1, 1, -1, [1, null], -WRONGTYPE, 1, 900, 1, OK, string, -1,"
                  + " text, 0, -2, null, 1, [f, v], [null], 0, 1, null, 0]");
    }
  }

  @Test
  void readsBetweenRefusedUpdatesSucceed(@TempDir Path directory) throws Exception {
    try (TestCluster pair =
            new TestCluster(directory, List.of("a", "b"), 1, Map.of()).startAllNodes();
        TestClient client = pair.connectTo("a0")) {
      client.getList("CSET", "stock", "7", "DEADLINE", "60000");
      pair.stopNode("b0");
      TestCluster.waitUntil(
          "updates are refused",
          () -> client.getText("GETEX", "other", "EX", "9").startsWith("-UNAVAILABLE"));

      client.sendText("INCR stock\r\nGET stock\r\n".repeat(2));

      assertThat(client.readReplies(4).stream().map(reply -> ("" + reply).split(" ", 2)[0]))
          .containsExactly("-UNAVAILABLE", "7", "-UNAVAILABLE", "7");
    }
  }

  private static void sellItem(TestCluster shop, String key, int paddingBytes, String read)
      throws IOException {
    try (TestClient client = shop.connectTo("a0")) {
      String padding = "p".repeat(paddingBytes);
      client.getList(
          "CUPDATE",
          "6",
          "HSET",
          key,
          "stock",
          "" + STOCK,
          "padding",
          padding,
          "DEADLINE",
          "60000");
      String sale = encodeCommand("CINCRBY", key, "-1", "FIELD", "stock", "MIN", "0");
      client.sendText(
          (sale + encodeCommand(read.replace(" K", " " + key).split(" ", -1))).repeat(SALE_COUNT));

      for (long stock = STOCK - 1; stock >= STOCK - SALE_COUNT; stock--) {
        assertThat("" + client.readReply()).startsWith(stock < 0 ? "-CONFLICT" : "[" + stock + ",");
        // The stock is the first number in each kind of reply.
        assertThat(("" + client.readReply()).replaceAll("^[^0-9]*([0-9]+)(?s).*", "$1"))
            .isEqualTo("" + Math.max(0, stock));
      }
    }
  }

  private static long countResults(TestCluster shop, String nodeId) throws IOException {
    try (TestClient client = shop.connectTo(nodeId)) {
      return Long.parseLong(client.getInfo().getOrDefault("update_results", ""));
    }
  }
}
