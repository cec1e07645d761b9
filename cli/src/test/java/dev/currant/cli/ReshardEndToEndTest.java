package dev.currant.cli;

import static dev.currant.cli.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.BulkWriter;
import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.RequestOptions;
import dev.currant.client.ScanPage;
import dev.currant.client.WriteResult;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.LocalNode;
import dev.currant.cluster.process.JvmProcess;
import dev.currant.server.config.Address;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;

/** {@code cluster reshard} on a local cluster, with every kind of client running. */
@Timeout(600)
class ReshardEndToEndTest {
  private static final int ROW_COUNT = 5_000;
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(30));

  /** Its hash tag has slot 12,182, which moves when one shard becomes two. */
  private static final String MOVING_KEY = "{foo}";

  private final List<CurrantClient> clients = new ArrayList<>();
  private final Map<String, Long> acknowledgedVersions = new ConcurrentHashMap<>();
  private final AtomicInteger rowCount = new AtomicInteger();
  private final AtomicInteger writeCount = new AtomicInteger();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> tasks = new ArrayList<>();
  private volatile boolean stopped;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestCluster cluster;
  private LocalCluster nodes;

  @AfterEach
  void stopCluster() throws IOException {
    stopped = true;
    clients.forEach(CurrantClient::close);
    threads.shutdownNow();
    cluster.close();
  }

  @Test
  void clientsScansAndChangesFollowMovesInBothDirections() throws Exception {
    startCluster();
    CurrantClient client = connectClient("a", 0);
    CurrantClient cachingClient = connectClient("c", 1 << 20);
    ChangeConsumer liveConsumer = createConsumer();
    ChangeConsumer pausedConsumer = createConsumer();
    ChangeConsumer lateConsumer = createConsumer();
    writeRows(client, ROW_COUNT);
    ScanPage firstPage = client.scanAsync(0, ROW_COUNT * 3 / 4, OPTIONS).join();
    repeatTask(() -> writeRows(client, 20));
    repeatTask(Executors.callable(() -> writeInOrder(client, cachingClient)));
    repeatTask(() -> checkScan(client, client.scanAsync(0, 500, OPTIONS).join()));
    repeatTask(Executors.callable(() -> liveConsumer.checkPass(cachingClient, 500)));

    try (RecordedTraffic traffic = startTraffic()) {
      assertThat(reshardCluster("--shards=2")).contains("0-8191", "8192-16383");
      assertThat(nodes.getNode("b1").slots()).containsExactly(List.of(8192, 16_383));
      checkScan(client, firstPage);
      pausedConsumer.checkPass(client, 100);
      waitUntil(() -> getCounter("a1", "writes_acknowledged") > 200);

      reshardCluster("--shards=1");
      assertThat(nodes.getNodes()).map(LocalNode::id).containsExactly("a0", "b0", "c0");
      assertThat(directory.resolve("a1/data")).doesNotExist();

      assertThat(reshardCluster("--isolate-key=" + MOVING_KEY)).contains("12182-12182");
      stopTasks();
      assertThat(traffic.checkHistory().findBrokenVerdicts()).isEmpty();
      assertThat(traffic.readFailures).isEmpty();
    }
    for (ChangeConsumer consumer : List.of(liveConsumer, pausedConsumer, lateConsumer)) {
      consumer.checkPass(client, 1000);
    }
    assertThat(countKeys("a0") + countKeys("a1"))
        .isEqualTo(checkScan(client, client.scanAsync(0, 500, OPTIONS).join()));
  }

  @Test
  void clientsThatKeepTheirSlotMapAreServedByForwarding() throws Exception {
    startCluster("--regions=1", "--read-replicas=1");
    cluster.sendRequest("a", "a0", "SET " + MOVING_KEY + " 0");
    try (StockReaders readers = new StockReaders(getAddress("a0"), List.of(MOVING_KEY));
        Jedis writer = connectJedis("a0");
        Jedis firstReleaseClient = connectJedis("a0")) {
      repeatTask(Executors.callable(() -> writePipeline(writer)));
      readers.waitForReads();
      reshardCluster("--shards=2");
      readers.waitForReads();
      assertThat(nodes.getReadReplicas()).map(LocalNode::id).containsExactly("a0-r1", "a1-r1");
      assertThat(sendCommand(firstReleaseClient, "CGET", MOVING_KEY, "LOCAL")).hasSize(5);

      try (Jedis laterClient = connectJedis("a1")) {
        sendCommand(laterClient, "TAG", "0", "HEALTH");
        assertThat(cluster.runCommand("reshard", "--shards=1").errorOutput())
            .contains("keep forwarding for Java clients of the first release");
        assertThat(sendCommand(laterClient, "CSET", MOVING_KEY + 2, "value", "LOCAL")).hasSize(2);
      }
      waitUntil(() -> !cluster.sendRequest("a", "a1", "CLIENT LIST").contains("topology=fixed"));
      reshardCluster("--shards=1");
      readers.waitForReads();
      stopTasks();

      assertThat(nodes.getAllNodes()).hasSize(2);
      assertThat(readers.listReads()).noneMatch(StockReaders.Read::isFailed);
      assertThat(StockReaders.findBackwardReads(readers.listReads())).isEmpty();
    }
  }

  @Test
  void resumesAfterKillsOfTheCommandTheSourceAndTheDestination() throws Exception {
    startCluster();
    CurrantClient client = connectClient("b", 0);
    ChangeConsumer consumer = createConsumer();
    writeRows(client, ROW_COUNT);
    try (RecordedTraffic traffic = startTraffic()) {
      JvmProcess command = spawnReshard(2);
      waitUntil(() -> nodes.getNodes().size() == 6);
      cluster.runCommand("reshard", "--shards=3").assertFailure("another 'cluster reshard'");
      command.killProcess();

      command = spawnReshard(2);
      waitUntil(() -> getCounter("a1", "move_epoch") > 0);
      command.killProcess();
      nodes.killNode("a0");
      nodes.killNode("b1");
      nodes.wipeNode("b1");
      nodes.startNode("b1");
      reshardCluster("--shards=2");
      nodes.startNode("a0");
      nodes.waitUntilServing(List.of("a0", "b1"), TestCluster.TIMEOUT);

      command = spawnReshard(1);
      waitUntil(() -> !readTopology().listActiveMoves().isEmpty());
      command.killProcess();
      for (LocalNode node : nodes.getNodes()) {
        nodes.killNode(node.id());
      }
      startCluster();
      reshardCluster("--shards=1");
      // This process has never known the previous owner of the key.
      nodes.killNode("b0");
      startCluster();
      assertThat(cluster.requireReply("b", "SET " + MOVING_KEY + " value")).isEqualTo("+OK");

      assertThat(traffic.checkHistory().findBrokenVerdicts()).isEmpty();
    }
    assertThat(readTopology().shards()).isEqualTo(Topology.createEvenShards(1));
    checkScan(client, client.scanAsync(0, 500, OPTIONS).join());
    consumer.checkPass(client, 1000);
  }

  @Test
  void removalOfAShardDeletesTheDataOfItsFormerReadReplica() throws Exception {
    startCluster("--regions=1", "--shards=2");
    nodes.removeReadReplica(nodes.addReadReplica("a1"));
    assertThat(directory.resolve("a1-r1/data")).exists();
    reshardCluster("--shards=1");

    assertThat(directory.resolve("a1-r1/data")).doesNotExist();
  }

  @Test
  void statusCheckFailsIfTheTopologyFileLacksNodes() throws Exception {
    startCluster("--regions=1");
    Path oldFile = Files.copy(directory.resolve("topology.json"), directory.resolve("old.json"));
    Object[] check = {"cluster", "status", "--check", "--topology", oldFile};
    CommandResult.runCommand(check).assertSuccess();
    reshardCluster("--shards=2");

    assertThat(CommandResult.runCommand(check).exitCode()).isEqualTo(1);
  }

  private void startCluster(String... options) throws IOException {
    cluster = cluster == null ? TestCluster.createWithReshardPorts(directory) : cluster;
    List<String> allOptions = new ArrayList<>(List.of(options));
    allOptions.addAll(
        List.of("--set=warm_up=false", "--set=cache_size_mb=64", "--set=io_threads=2"));
    cluster.startCluster(allOptions.toArray(String[]::new)).assertSuccess();
    nodes = cluster.attachCluster();
  }

  private String reshardCluster(String option) {
    return cluster.runCommand("reshard", option).assertSuccess();
  }

  private JvmProcess spawnReshard(int shardCount) throws IOException {
    return JvmProcess.spawnJvm(
        Main.class,
        List.of("-Xmx256m"),
        List.of("cluster", "reshard", "--shards=" + shardCount, "--dir=."),
        directory.resolve("reshard.log"));
  }

  private Topology readTopology() {
    return TopologyFile.readTopology(directory.resolve("topology.json"));
  }

  private CurrantClient connectClient(String region, long nearCacheBytes) throws IOException {
    clients.add(
        CurrantClient.connect(
            ClientConfig.createBuilder()
                .addSeed(nodes.getSeedAddresses(region).getFirst())
                .setNearCacheBytes(nearCacheBytes)
                .build()));
    return clients.getLast();
  }

  private RecordedTraffic startTraffic() throws IOException {
    return new RecordedTraffic(
        List.of(connectClient("a", 0), connectClient("b", 0), connectClient("c", 0)));
  }

  private ChangeConsumer createConsumer() {
    return new ChangeConsumer(clients.getFirst(), acknowledgedVersions, () -> stopped);
  }

  private long writeRows(CurrantClient client, int count) throws InterruptedException {
    List<String> keys =
        IntStream.range(0, count).mapToObj(_ -> "row" + rowCount.getAndIncrement()).toList();
    try (BulkWriter writer =
        client.createBulkWriter(
            (_, _, _, error) -> {
              throw error;
            })) {
      for (String key : keys) {
        writer.writeRow(key.getBytes(UTF_8), new byte[100]);
      }
      writer.flushRows();
      keys.forEach(key -> acknowledgedVersions.put(key, 1L));
      return writer.getSavedRowCount();
    }
  }

  /** Checks concurrent writes of one key, a near cache's view of them, and deletes a new key. */
  private void writeInOrder(CurrantClient client, CurrantClient cachingClient) {
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      writes.add(client.setAsync(MOVING_KEY.getBytes(UTF_8), new byte[1], OPTIONS));
      cachingClient.get(MOVING_KEY, OPTIONS);
    }
    List<Long> versions = writes.stream().map(write -> write.join().version()).toList();
    assertThat(versions).isSorted();
    assertThat(cachingClient.get(MOVING_KEY, OPTIONS.withConfidence(0.999999999)).getVersion())
        .isEqualTo(versions.getLast());
    acknowledgedVersions.put(MOVING_KEY, versions.getLast());
    String deletedKey = "deleted" + writeCount.getAndIncrement();
    acknowledgedVersions.put(deletedKey, client.delete(deletedKey, OPTIONS).version());
  }

  private void writePipeline(Jedis jedis) {
    try (Pipeline pipeline = jedis.pipelined()) {
      for (int index = 0; index < 10; index++) {
        pipeline.set(MOVING_KEY, Integer.toString(writeCount.incrementAndGet()));
      }
      assertThat(pipeline.syncAndReturnAll()).containsOnly("OK");
    }
    assertThat(jedis.get(MOVING_KEY)).isEqualTo(writeCount.toString());
  }

  /** Continues a scan, which must return every initial row once, and returns its key count. */
  private static int checkScan(CurrantClient client, ScanPage firstPage) {
    List<String> keys = new ArrayList<>();
    for (ScanPage page = firstPage;
        ;
        page = client.scanAsync(page.nextCursor(), 500, OPTIONS).join()) {
      page.keys().forEach(key -> keys.add(new String(key, UTF_8)));
      if (page.nextCursor() == 0) {
        break;
      }
    }
    assertThat(
            keys.stream()
                .filter(key -> key.startsWith("row"))
                .mapToInt(key -> Integer.parseInt(key.substring(3)))
                .sorted()
                .limit(ROW_COUNT)
                .toArray())
        .isEqualTo(IntStream.range(0, ROW_COUNT).toArray());
    return keys.size();
  }

  private int countKeys(String nodeId) throws IOException {
    return Integer.parseInt(cluster.sendRequest("a", nodeId, "DBSIZE").substring(1));
  }

  private long getCounter(String nodeId, String name) throws IOException {
    return Long.parseLong(nodes.getNodeStatus(nodeId).info().getOrDefault(name, "0"));
  }

  private Address getAddress(String nodeId) throws IOException {
    return Address.parseAddress(nodes.getNode(nodeId).getAddress("a"));
  }

  private Jedis connectJedis(String nodeId) throws IOException {
    Address address = getAddress(nodeId);
    return new Jedis(address.host(), address.port(), (int) TestCluster.TIMEOUT.toMillis());
  }

  private static List<?> sendCommand(Jedis jedis, String name, String... arguments) {
    return (List<?>) jedis.sendCommand(() -> name.getBytes(UTF_8), arguments);
  }

  private void repeatTask(Callable<?> task) {
    tasks.add(
        threads.submit(
            () -> {
              while (!stopped) {
                task.call();
              }
              return null;
            }));
  }

  private void stopTasks() throws Exception {
    stopped = true;
    for (Future<?> task : tasks) {
      task.get();
    }
  }
}
