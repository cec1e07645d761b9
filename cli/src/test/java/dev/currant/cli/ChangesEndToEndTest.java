package dev.currant.cli;

import static dev.currant.cli.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.BulkWriter;
import dev.currant.client.Change;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.process.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The changes feed, checked against the acknowledged writes while node processes fail. */
@Timeout(400)
class ChangesEndToEndTest {
  private static final List<String> REGIONS = List.of("a", "b", "c");
  private static final List<String> NODE_IDS = List.of("a0", "b0", "c0");
  private static final RequestOptions OPTIONS = RequestOptions.DEFAULT.withConfidence(1);
  private static final RequestOptions LONG_DEADLINE = OPTIONS.withDeadline(Duration.ofSeconds(30));

  private final List<CurrantClient> clients = new ArrayList<>();
  private final Map<String, Long> acknowledgedVersions = new ConcurrentHashMap<>();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private volatile boolean stopped;
  @TempDir private Path directory;
  private TestCluster cluster;
  private LocalCluster nodes;

  @AfterEach
  void stopCluster() throws IOException {
    clients.forEach(CurrantClient::close);
    cluster.close();
  }

  @Test
  void coversEveryAcknowledgedWriteThroughKillsAndWipes() throws Exception {
    startCluster(1024);
    ChangeConsumer local = createConsumer();
    ChangeConsumer roaming = createConsumer();
    ChangeConsumer late = createConsumer();
    Random random = new Random(1);
    List<Runnable> steps = new ArrayList<>();
    steps.add(() -> local.checkPass(clients.getFirst(), 1000));
    steps.add(() -> roaming.checkPass(clients.get(random.nextInt(3)), 50));
    for (CurrantClient client : clients) {
      Random writerRandom = new Random(steps.size());
      steps.add(() -> writeRows(client, writerRandom));
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> tasks = new ArrayList<>();
      steps.forEach(step -> tasks.add(threads.submit(() -> repeatUntilStopped(step))));
      try {
        injectFaults();
      } finally {
        stopped = true;
      }
      for (Future<?> task : tasks) {
        task.get();
      }
    }
    for (ChangeConsumer consumer : List.of(local, roaming, late)) {
      consumer.checkPass(clients.getFirst(), 1000);
      assertThat(consumer.rows).containsKey("backfilled:999");
      for (Change change : consumer.rows.values()) {
        ReadResult current = clients.getFirst().get(change.key(), LONG_DEADLINE);
        assertThat(change.version()).isEqualTo(current.getVersion());
        assertThat(change.value()).isEqualTo(current.getValue());
      }
    }
  }

  @Test
  void cursorExpiresOnlyOnceNoReplicaHasItsChanges() throws Exception {
    startCluster(4);
    CurrantClient client = clients.getFirst();
    String oldCursor = client.fetchChangeCursor(LONG_DEADLINE);
    Polling.Condition isExpired =
        () -> {
          client.set("large", "x".repeat(200_000), LONG_DEADLINE);
          return cluster
              .sendRequest("a", "a0", "CHANGES " + oldCursor)
              .startsWith("-ERR the cursor has expired");
        };
    waitUntil(isExpired);
    assertThatThrownBy(() -> client.readChanges(oldCursor, 10, LONG_DEADLINE))
        .isInstanceOf(CurrantException.InvalidRequestException.class)
        .hasMessageContaining("the cursor has expired");

    // The wiped node gets these rows in a snapshot, which bypasses its log.
    ChangeConsumer consumer = createConsumer();
    while (acknowledgedCount.get() < 100) {
      writeRows(client, new Random(acknowledgedCount.get()));
    }
    nodes.killNode("a0");
    nodes.wipeNode("a0");
    restartNodes("a0");
    assertThat(
            cluster.sendRequest("a", "a0", "CHANGES " + consumer.cursor + " LOCAL DEADLINE 30000"))
        .isEqualTo("-UNAVAILABLE this replica's log starts after the cursor");
    assertThat(cluster.sendRequest("a", "a0", "CHANGES " + consumer.cursor + " DEADLINE 30000"))
        .isEqualTo("*4");
    consumer.checkPass(client, 10);
  }

  private ChangeConsumer createConsumer() {
    return new ChangeConsumer(clients.getFirst(), acknowledgedVersions, () -> stopped);
  }

  private void startCluster(int logRetentionMb) throws IOException {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster
        .startCluster("--set=warm_up=false", "--set=log_retention_mb=" + logRetentionMb)
        .assertSuccess();
    nodes = cluster.attachCluster();
    for (String region : REGIONS) {
      clients.add(cluster.connectClient(region));
    }
  }

  private void injectFaults() throws Exception {
    awaitWrites();
    nodes.killNode("a0");
    nodes.copyDataDirectory("a0", directory.resolve("old-disk"));
    try (BulkWriter writer =
        clients
            .getLast()
            .createBulkWriter(
                (_, _, _, error) -> {
                  throw error;
                })) {
      for (int index = 0; index < 1000; index++) {
        writer.backfillRow(("backfilled:" + index).getBytes(UTF_8), new byte[1]);
        writer.backfillRow(("shared:" + index).getBytes(UTF_8), new byte[1]);
      }
    }
    awaitWrites();
    restartNodes("a0");
    awaitWrites();
    nodes.killNode("b0");
    nodes.wipeNode("b0");
    restartNodes("b0");
    awaitWrites();
    for (String nodeId : NODE_IDS) {
      nodes.killNode(nodeId);
    }
    nodes.restoreDataDirectory("a0", directory.resolve("old-disk"));
    restartNodes("a0", "b0", "c0");
    awaitWrites();
  }

  private void restartNodes(String... nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      nodes.startNode(nodeId);
    }
    nodes.waitUntilServing(NODE_IDS, TestCluster.TIMEOUT);
  }

  private void awaitWrites() throws IOException {
    long expectedCount = acknowledgedCount.get() + 1000;
    waitUntil(() -> acknowledgedCount.get() >= expectedCount);
  }

  /** Half of the keys are written only once, so that no later write hides a missed one. */
  private void writeRows(CurrantClient client, Random random) {
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      String key = index % 2 == 0 ? "shared:" + random.nextInt(200) : "unique:" + random.nextLong();
      writes.add(
          (random.nextInt(4) == 0
                  ? client.deleteAsync(key, OPTIONS)
                  : client.setAsync(key, "value " + random.nextLong(), OPTIONS))
              .thenAccept(
                  result -> {
                    acknowledgedVersions.merge(key, result.version(), Math::max);
                    acknowledgedCount.incrementAndGet();
                  })
              .exceptionally(_ -> null));
    }
    writes.forEach(CompletableFuture::join);
  }

  private void repeatUntilStopped(Runnable step) {
    while (!stopped) {
      step.run();
    }
  }
}
