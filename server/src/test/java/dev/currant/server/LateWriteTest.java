package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client is connected to a0, which stores shard 0 and forwards shard 1. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class LateWriteTest {
  private static final long MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);

  @AutoClose private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, List.of("a"), 2, Map.of()).startAllNodes();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writeIsStampedOnlyBetweenAfterAndBefore(int shard) throws IOException {
    String key = cluster.findKey("bounded", shard);
    long clock = fetchShardClock(shard);
    String past = Long.toString(clock);
    String future = Long.toString(clock + MINUTE_NANOS);
    try (TestClient client = cluster.connectTo("a0")) {
      List<Object> committed =
          client.getList("CSET", key, "saved", "AFTER", past, "BEFORE", future);
      assertThat(Long.parseLong((String) committed.getFirst(), 16))
          .isBetween(clock, clock + MINUTE_NANOS);
      assertThat(client.getText("CSET", key, "late", "BEFORE", past)).startsWith("-UNAVAILABLE");
      assertThat(client.getText("CDEL", key, "AFTER", future)).startsWith("-UNAVAILABLE");
      assertThat(client.getList("TAG", "1", "CMSET", "1", key, "late", "BULK", "BEFORE", past))
          .asString()
          .contains("-UNAVAILABLE");
      assertThat(client.getText("GET", key)).isEqualTo("saved");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lateWritesOnAFreshConnectionAreRefused(int shard) throws IOException {
    String key = cluster.findKey("fresh", shard);
    long sendNanos = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() - 1300);
    try (TestClient client = cluster.connectTo("a0")) {
      client.sendText(
          "TAG 1 CGET %1$s CLOCK %2$d\r\nTAG 2 CSET %1$s late CLOCK %2$d\r\n"
              .formatted(key, sendNanos));
      assertThat(client.readReplies(2)).asString().contains("[2, -UNAVAILABLE");
      assertThat(client.getText("GET", key)).isNull();
    }
  }

  @Test
  void probeForAnotherClusterIsRefused() throws IOException {
    try (TestClient client = cluster.connectTo("a0")) {
      assertThat(client.getText("HEALTH", "other"))
          .isEqualTo("-UNAVAILABLE this node's cluster_id is 'test', not 'other'");
    }
  }

  private long fetchShardClock(int shard) throws IOException {
    try (TestClient client = cluster.connectTo("a" + shard)) {
      return Long.parseLong(client.getText("HEALTH", "test").replaceFirst(".* ", ""));
    }
  }
}
