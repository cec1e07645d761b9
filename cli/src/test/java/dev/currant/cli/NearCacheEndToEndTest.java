package dev.currant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.ClientConfig;
import dev.currant.client.Commands;
import dev.currant.client.CurrantClient;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.cluster.LocalCluster;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Versions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java client's near cache against real nodes with default settings. */
class NearCacheEndToEndTest {
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(60));

  @Test
  void hitsAreNeverOlderThanAnAcknowledgedWrite(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster().assertSuccess();
      LocalCluster nodes = cluster.attachCluster();
      try (CurrantClient writer = connectClient(nodes, "a");
          CurrantClient reader = connectClient(nodes, "c")) {
        assertThat(awaitHit(reader, "missing", Versions.NEVER_WRITTEN).getValue()).isNull();
        for (int round = 0; round < 10; round++) {
          long version =
              (round % 2 == 0 ? writer : reader).set("price", "round " + round, OPTIONS).version();
          assertThat(awaitHit(reader.createSession(), "price", version).getValueAsString())
              .isEqualTo("round " + round);
        }
        awaitHit(
            () -> reader.getBatch(List.of("missing", "price"), OPTIONS).getResult(1),
            reader.get("price", OPTIONS).getVersion());
        assertThat(reader.get("price", OPTIONS.withConfidence(1)).getPath())
            .isNotEqualTo(ReadPath.LEASE);
        assertThat(reader.get("price", OPTIONS.withQuorum(true)).getPath())
            .isEqualTo(ReadPath.QUORUM);

        nodes.killNode("c0");
        long version = writer.delete("price", OPTIONS).version();
        assertThat(reader.get("price", OPTIONS).getValue()).isNull();
        nodes.startNode("c0");
        assertThat(awaitHit(reader, "price", version).getValue()).isNull();
        assertThat(reader.getStatistics().nearCacheHitCount()).isGreaterThanOrEqualTo(13);
        assertThat(reader.getStatistics().nearCacheMissCount()).isGreaterThanOrEqualTo(12);
      }
    }
  }

  private static ReadResult awaitHit(Commands commands, String key, long expectedVersion) {
    return awaitHit(() -> commands.get(key, OPTIONS), expectedVersion);
  }

  /** Never sleeps: a hit needs the lease of the preceding read, which lasts about 12 ms. */
  private static ReadResult awaitHit(Supplier<ReadResult> read, long expectedVersion) {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    ReadResult result;
    do {
      assertThat(System.nanoTime() - deadlineNanos).as("time until a hit").isNegative();
      result = read.get();
    } while (result.getPath() != ReadPath.LEASE);
    assertThat(result.getVersion()).isEqualTo(expectedVersion);
    assertThat(result.getConfidence()).isEqualTo(1);
    return result;
  }

  private static CurrantClient connectClient(LocalCluster cluster, String region)
      throws IOException {
    ClientConfig.Builder builder =
        ClientConfig.createBuilder().setRegion(region).setNearCacheBytes(1 << 20);
    cluster.getSeedAddresses(region).forEach(builder::addSeed);
    return CurrantClient.connect(builder.build());
  }
}
