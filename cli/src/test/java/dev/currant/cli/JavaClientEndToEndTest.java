package dev.currant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.currant.client.BatchResult;
import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import dev.currant.cluster.ClusterSpec;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.process.Polling;
import dev.currant.protocol.Limits;
import dev.currant.protocol.ReadPath;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The Java client against real nodes. Without the hold, a far replica really is behind. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class JavaClientEndToEndTest {
  private static final int BASE_PORT = 12_810;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final RequestOptions OPTIONS = RequestOptions.DEFAULT.withDeadline(TIMEOUT);
  private static final RequestOptions FIRST_REPLICA = OPTIONS.withConfidence(0);

  private LocalCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    ClusterSpec spec =
        ClusterSpec.DEFAULT.withBasePort(BASE_PORT).withSettings(Map.of("ack_hold", "off"));
    cluster = LocalCluster.startCluster(directory, spec);
  }

  @AfterAll
  void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.stopCluster();
    }
  }

  @Test
  void writesReadsAndDeletesLargestValue() throws IOException {
    byte[] key = new byte[Limits.MAX_KEY_BYTES];
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(value);
    try (CurrantClient client = connectClient("a")) {
      long version = client.set(key, value, OPTIONS).version();
      ReadResult result = client.get(key, OPTIONS.withQuorum(true));
      assertThat(result.getValue()).isEqualTo(value);
      assertThat(result.getVersion()).isEqualTo(version);
      assertThat(result.getPath()).isEqualTo(ReadPath.QUORUM);

      assertThat(client.delete(key, OPTIONS).version()).isGreaterThan(version);
      assertThat(client.get(key, OPTIONS).getValue()).isNull();
    }
  }

  @Test
  void bulkWrittenRowsAreReadInAnotherRegion() throws Exception {
    List<String> keys = IntStream.range(0, 5000).mapToObj(index -> "bulk:" + index).toList();
    try (CurrantClient client = connectClient("a");
        BulkWriter writer = client.createBulkWriter((_, _, _, error) -> fail(error))) {
      for (String key : keys) {
        writer.writeRow(key.getBytes(UTF_8), key.getBytes(UTF_8));
      }
    }
    try (CurrantClient client = connectClient("c")) {
      BatchResult batch = client.getBatch(keys, OPTIONS.withConfidence(1));
      for (int index = 0; index < keys.size(); index++) {
        assertThat(batch.getResult(index).getValueAsString()).isEqualTo(keys.get(index));
      }
    }
  }

  @Test
  void importedTokenMakesFarRegionSeeTheWrite() throws IOException {
    try (CurrantClient writer = connectClient("a");
        CurrantClient reader = connectClient("c")) {
      for (int round = 0; round < 20; round++) {
        long version = writer.set("cart", "round " + round, OPTIONS).version();
        Session session = reader.createSession();
        session.importToken(writer.exportToken());
        assertThat(session.get("cart", FIRST_REPLICA).getVersion()).isEqualTo(version);
      }
    }
  }

  @Test
  void sessionSurvivesFreezeAndKillOfLocalNode() throws IOException {
    try (CurrantClient client = connectClient("a")) {
      client.set("stock", "initial", OPTIONS);
      cluster.pauseNode("a0");
      assertReadsOwnWrite(client, "initial", "frozen");
      cluster.resumeNode("a0");
      assertReadsBecomeLocal(client, "frozen");

      cluster.killNode("a0");
      assertReadsOwnWrite(client, "frozen", "dead");
      cluster.startNode("a0");
      assertReadsBecomeLocal(client, "dead");
    } finally {
      cluster.waitUntilServing(List.of("a0"), TIMEOUT);
    }
  }

  private static void assertReadsOwnWrite(CurrantClient client, String oldValue, String newValue) {
    assertThat(client.get("stock", FIRST_REPLICA).getValueAsString()).isEqualTo(oldValue);
    client.set("stock", newValue, OPTIONS);
    assertThat(client.get("stock", FIRST_REPLICA).getValueAsString()).isEqualTo(newValue);
  }

  private static void assertReadsBecomeLocal(CurrantClient client, String expectedValue)
      throws IOException {
    Polling.Condition readIsLocal =
        () -> {
          long failoverCount = client.getStatistics().failoverCount();
          assertThat(client.get("stock", FIRST_REPLICA).getValueAsString())
              .isEqualTo(expectedValue);
          return client.getStatistics().failoverCount() == failoverCount;
        };
    assertThat(Polling.waitUntil(readIsLocal, TIMEOUT)).isTrue();
  }

  private CurrantClient connectClient(String region) throws IOException {
    return CurrantClient.connect(cluster.getSeedAddresses(region).toArray(String[]::new));
  }
}
