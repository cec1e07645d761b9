package dev.currant.client;

import static dev.currant.client.FakeNode.encodeArray;
import static dev.currant.client.FakeNode.encodeBulk;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.Slots;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** One {@link FakeNode} per region, named r0, r1 and so on. Each serves all shards. */
public final class FakeCluster implements AutoCloseable {
  static final String CLUSTER_ID = "test-cluster";
  public static final RequestOptions LONG_DEADLINE =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(30));

  final int regionCount;
  final List<FakeNode> nodes = new CopyOnWriteArrayList<>();
  public final List<FakeNode> readReplicas = new CopyOnWriteArrayList<>();
  volatile String password;
  volatile String advertisedHost = "127.0.0.1";

  private volatile int shardCount;
  volatile int topologyVersion = 1;
  volatile int rangesPerShard = 1;
  private final List<CurrantClient> clients = new ArrayList<>();

  public FakeCluster(int regionCount, int shardCount) throws IOException {
    this.regionCount = regionCount;
    this.shardCount = shardCount;
    for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
      nodes.add(new FakeNode(this, regionIndex));
    }
  }

  static List<Thread> listClientThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("currant-client"))
        .toList();
  }

  public static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the timeout").isNegative();
      Thread.sleep(2);
    }
  }

  public static ErrorCode awaitErrorCode(CompletableFuture<?> future) {
    Throwable failure = catchThrowable(() -> future.get(20, TimeUnit.SECONDS));
    assertThat(failure).hasCauseInstanceOf(CurrantException.class);
    return ((CurrantException) failure.getCause()).getCode();
  }

  public static String formatToken(long... regionClocks) {
    SessionToken token = new SessionToken(CLUSTER_ID, regionClocks.length);
    for (int regionIndex = 0; regionIndex < regionClocks.length; regionIndex++) {
      token.mergeClock(regionIndex, regionClocks[regionIndex]);
    }
    return new String(token.encodeText(), US_ASCII);
  }

  public FakeNode getNode(int regionIndex) {
    return nodes.get(regionIndex);
  }

  /** Returns a configuration for a client in r0 that does not hedge. */
  public ClientConfig.Builder createConfig() {
    return ClientConfig.createBuilder()
        .addSeed("127.0.0.1:" + getNode(0).getPort())
        .setConnectTimeout(Duration.ofSeconds(20))
        .setHedgeBudgetRatio(0);
  }

  public CurrantClient connectClient() throws InterruptedException {
    return connectClient(createConfig());
  }

  public CurrantClient connectClient(ClientConfig.Builder config) throws InterruptedException {
    CurrantClient client = CurrantClient.connect(config.build());
    clients.add(client);
    long nodeCount = (long) (regionCount + readReplicas.size()) * shardCount;
    waitUntil(() -> client.getStatistics().openConnectionCount() == nodeCount);
    return client;
  }

  /** Splits the slots evenly among {@code count} shards. */
  synchronized void changeShardCount(int count) {
    shardCount = count;
    int nextVersion = topologyVersion + 1;
    topologyVersion = nextVersion;
  }

  public synchronized String encodeTopology(String viewerRegion) {
    String[] regions = new String[regionCount];
    for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
      regions[regionIndex] = encodeBulk("r" + regionIndex);
    }
    String[] shards = new String[shardCount];
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      String[] replicas = new String[regionCount];
      for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
        replicas[regionIndex] =
            encodeNode(
                "r" + regionIndex + "s" + shardIndex, regions[regionIndex], getNode(regionIndex));
      }
      String[] ranges = new String[rangesPerShard];
      int rangeCount = shardCount * ranges.length;
      for (int index = shardIndex; index < rangeCount; index += shardCount) {
        ranges[index / shardCount] =
            encodeArray(
                ":" + index * Slots.SLOT_COUNT / rangeCount + "\r\n",
                ":" + ((index + 1) * Slots.SLOT_COUNT / rangeCount - 1) + "\r\n");
      }
      String[] localReadReplicas =
          readReplicas.stream()
              .map(node -> encodeNode("read" + node.getPort(), regions[0], node))
              .toArray(String[]::new);
      shards[shardIndex] =
          encodeArray(encodeArray(ranges), encodeArray(replicas), encodeArray(localReadReplicas));
    }
    return encodeArray(
        encodeBulk(CLUSTER_ID),
        ":" + topologyVersion + "\r\n",
        encodeBulk(viewerRegion),
        encodeArray(regions),
        encodeArray(shards));
  }

  /** Adds a read replica in r0. */
  public FakeNode addReadReplica() throws IOException {
    FakeNode node = new FakeNode(this, 0);
    nodes.add(node);
    readReplicas.add(node);
    return node;
  }

  private String encodeNode(String nodeId, String encodedRegion, FakeNode node) {
    return encodeArray(
        encodeBulk(nodeId),
        encodedRegion,
        encodeBulk(advertisedHost),
        ":" + node.getPort() + "\r\n");
  }

  @Override
  public void close() throws IOException {
    clients.forEach(CurrantClient::close);
    for (FakeNode node : nodes) {
      node.close();
    }
  }
}
