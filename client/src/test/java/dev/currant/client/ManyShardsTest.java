package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.internal.connection.ConnectPacer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ManyShardsTest {
  private static final int SHARD_COUNT = 333;
  private static final int REGION_COUNT = 3;
  private static final int KEY_COUNT = 5000;

  private final FakeCluster cluster = new FakeCluster(REGION_COUNT, SHARD_COUNT);

  ManyShardsTest() throws IOException {
    AtomicLong version = new AtomicLong(1L << 60);
    for (FakeNode node : cluster.nodes) {
      node.handler = command -> command.replyValue(command.getKey(), version.incrementAndGet());
    }
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void connectionsThreadsAndTheTokenAreBounded() throws InterruptedException {
    List<Thread> earlierThreads = FakeCluster.listClientThreads();
    CurrantClient client = cluster.connectClient();
    String emptyToken = client.exportToken();
    readAllShards(client);

    assertThat(FakeCluster.listClientThreads())
        .filteredOn(thread -> !earlierThreads.contains(thread))
        .hasSize(2);
    assertThat(cluster.getNode(1).getAcceptedCount()).isEqualTo(SHARD_COUNT);
    assertThat(client.exportToken())
        .isNotEqualTo(emptyToken)
        .hasSameSizeAs(emptyToken)
        .matches("[A-Za-z0-9_-]{1,60}");
  }

  @Test
  void reconnectionOfAWholeRegionIsPaced() throws IOException, InterruptedException {
    CurrantClient client = cluster.connectClient();
    FakeNode region = cluster.getNode(0);
    int expectedCount = region.getAcceptedCount() + SHARD_COUNT;
    long startNanos = System.nanoTime();
    region.dropConnections();
    readAllShards(client);
    waitUntil(() -> region.getAcceptedCount() >= expectedCount);

    // A topology refresh may account for a few of the connections.
    int pacedCount = SHARD_COUNT - ConnectPacer.BURST_COUNT - 20;
    assertThat(System.nanoTime() - startNanos)
        .isGreaterThan(pacedCount * ConnectPacer.FIRST_ATTEMPT_INTERVAL_NANOS);
    waitUntil(() -> client.getStatistics().openConnectionCount() == REGION_COUNT * SHARD_COUNT);
  }

  @Test
  void connectsPastARunOfSilentSeeds() throws IOException, InterruptedException {
    try (ServerSocket silent = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      ClientConfig.Builder config =
          ClientConfig.createBuilder().setRegion("r0").setConnectTimeout(Duration.ofSeconds(4));
      for (int index = 0; index < 10_000; index++) {
        config.addSeed(
            "127.0.0.1:" + (index < 100 ? silent.getLocalPort() : cluster.getNode(1).getPort()));
      }
      assertThat(cluster.connectClient(config).getRegion()).isEqualTo("r0");
    }
  }

  @Test
  void failingNodesDelayNoOtherAttempt() {
    ConnectPacer pacer = new ConnectPacer(REGION_COUNT);
    long startNanos = 0;
    for (int count = 0; count < SHARD_COUNT; count++) {
      startNanos = pacer.reserveAttempt(1, true, 0);
    }
    assertThat(startNanos)
        .isEqualTo(
            (SHARD_COUNT - ConnectPacer.BURST_COUNT)
                * ConnectPacer.REPEATED_ATTEMPT_INTERVAL_NANOS);
    assertThat(pacer.reserveAttempt(0, true, 0)).isNotPositive();
    assertThat(pacer.reserveAttempt(1, false, 0)).isNotPositive();
  }

  private static void readAllShards(CurrantClient client) {
    List<CompletableFuture<ReadResult>> reads =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> client.getAsync("key:" + index, LONG_DEADLINE))
            .toList();
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(reads.get(index).join().getValueAsString()).isEqualTo("key:" + index);
    }
  }
}
