package dev.currant.server;

import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.server.io.IoThread;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.security.Credentials;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeFaultTest {
  private static final List<String> REGIONS = List.of("a", "b", "c");

  @TempDir Path directory;

  @Test
  void keysOfAStoppedNodeAreServedByAnotherRegion() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, REGIONS, 2, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      String key = cluster.findKey("key", 1);
      assertThat(client.runCommand("SET", key, "before")).isEqualTo("OK");
      cluster.stopNode("a1");
      assertThat(client.runCommand("GET", key)).isEqualTo("before");
      assertThat(client.runCommand("SET", key, "during")).isEqualTo("OK");
      cluster.startNode("a1");
      cluster.waitUntilWritable("a1");
      try (TestClient restarted = cluster.connectTo("a1");
          TestClient peer = cluster.connectTo("b1")) {
        assertThat(restarted.getList("CGET", key, "LOCAL")).startsWith("during");
        waitUntil(
            "digests match", () -> restarted.getText("DIGEST").equals(peer.getText("DIGEST")));
        assertThat(peer.getText("DIGEST")).doesNotStartWith("-");
      }
    }
  }

  @Test
  void failedReplicaIsReplacedAndCountersKeepTheirValues() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, REGIONS, 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      assertThat(client.runCommand("SET", "key", "value")).isEqualTo("OK");
      client.getList("CGET", "key", "QUORUM");
      long quorumReadCount = Long.parseLong(client.getInfo().get("reads_quorum"));
      ReplicaInstance instance = cluster.getNode("a0").getSupervisor().getInstance();
      instance
          .executor()
          .execute(
              () -> {
                throw new IllegalStateException("injected failure");
              });
      waitUntil(
          "the replica is replaced",
          () -> {
            assertThat(client.runCommand("GET", "key")).isEqualTo("value");
            return client.getInfo().get("replica_restarts").equals("1")
                && client.getText("PING").equals("PONG");
          });
      assertThat(Long.parseLong(client.getInfo().get("reads_quorum")))
          .isPositive()
          .isGreaterThanOrEqualTo(quorumReadCount);
    }
  }

  @Test
  void nodeWaitsForItsPeersUntilTheOperatorOverrides() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, REGIONS, 1, Map.of())) {
      cluster.startAllNodes();
      List.of("a0", "b0", "c0").forEach(cluster::stopNode);
      // As after a reboot, no disk is proven complete.
      DurableFiles.deleteDirectory(directory.resolve("markers"));
      cluster.startNode("a0");
      cluster.startNode("b0");
      try (TestClient client = cluster.connectTo("a0")) {
        waitUntil("PING says why", () -> client.getText("PING").contains("1 of 2 peers"));
        assertThat(client.getText("PING")).startsWith("-LOADING ");
        assertThat(client.getText("HEALTH")).startsWith("-LOADING ");
        assertThat(client.getText("SET", "key", "value")).startsWith("-UNAVAILABLE ");
        assertThat(client.getText("FORCERECOVERY")).isEqualTo("OK");
        waitUntil(
            "recovery ends", () -> !client.getInfo().get("replica_state").equals("recovering"));
      }
    }
  }

  @Test
  void nodeThatHearsNoPeerIsDegraded() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, REGIONS, 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      cluster.stopNode("b0");
      waitUntil("a0 is ready", () -> client.getText("HEALTH").equals("READY"));
      cluster.stopNode("c0");
      waitUntil(
          "a0 is degraded",
          () ->
              client.getText("HEALTH").equals("DEGRADED") && client.getText("PING").equals("PONG"));
    }
  }

  @Test
  void foreignDataDirectoryAndOccupiedPortAreRefused() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, List.of("a"), 2, Map.of())) {
      cluster.startNode("a0");
      cluster.waitUntilWritable("a0");
      assertThatThrownBy(() -> new Node(cluster.createConfig("a0")))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("cannot listen on");
      cluster.stopNode("a0");
      Files.move(directory.resolve("a0"), directory.resolve("a1"));
      assertThat(cluster.startNode("a1").getRefusal().get(60, TimeUnit.SECONDS))
          .hasMessageContaining("a0");
    }
  }

  @Test
  void writesThatWaitedThroughAStallAreRefused() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, REGIONS, 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      assertThat(client.runCommand("SET", "key", "before")).isEqualTo("OK");
      client.getList("CGET", "key", "CLOCK", "1000");
      CompletableFuture<Void> stallEnd = stallIoThreads(cluster.getNode("a0").getIoThreads());
      client.sendText("CSET key queued CLOCK 1001 DEADLINE 60000\r\nSET key queued\r\nGET key\r\n");
      try (TestClient unaccepted = cluster.connectTo("a0")) {
        unaccepted.sendCommand("SET", "key", "queued");
        stallEnd.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS).join();
        assertThat((String) unaccepted.readReply()).startsWith("-UNAVAILABLE");
      }
      assertThat((String) client.readReply()).startsWith("-UNAVAILABLE").contains("paused");
      assertThat((String) client.readReply()).startsWith("-UNAVAILABLE").contains("paused");
      assertThat(client.readReply()).isEqualTo("before");
      waitUntil("writes resume", () -> client.runCommand("SET", "key", "after").equals("OK"));
    }
  }

  @Test
  void writesResumeAfterAStallAlthoughEachPipelinePausesItsConnection() throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 2, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      String key = cluster.findKey("key", 1);
      String pipeline =
          "GET %s\r\n".formatted(key).repeat(200) + "SET {%s}other 1\r\n".formatted(key);
      client.sendText(pipeline.repeat(20));
      client.readReplies(20 * 201);
      stallIoThreads(cluster.getNode("a0").getIoThreads())
          .completeOnTimeout(null, 500, TimeUnit.MILLISECONDS)
          .join();
      waitUntil(
          "writes resume",
          () -> {
            client.sendText(pipeline);
            return client.readReplies(201).getLast().equals("OK");
          });
    }
  }

  /** The stall is too short for the node to refuse every write that waited through it. */
  @ParameterizedTest
  @CsvSource({"50, false", "150, true"})
  void writeWhoseClientTimedOutAndClosedIsDropped(int timeoutMillis, boolean sendsQuit)
      throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      CompletableFuture<Void> stallEnd;
      try (TestClient timedOut = cluster.connectTo("a0")) {
        waitUntil("a0 writes", () -> timedOut.getText("SET", "key", "before").equals("OK"));
        stallEnd = stallIoThreads(cluster.getNode("a0").getIoThreads());
        timedOut.sendCommand("SET", "key", "abandoned");
        Thread.sleep(timeoutMillis);
        if (sendsQuit) {
          timedOut.sendCommand("QUIT");
        }
      }
      stallEnd.complete(null);
      waitUntil("the connection ends", () -> client.getInfo().get("connected_clients").equals("1"));
      assertThat(client.getText("GET", "key")).isEqualTo("before");
    }
  }

  @Test
  void writeOfAConnectedClientIsRefusedAfterAShortStall() throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      waitUntil("a0 writes", () -> client.getText("SET", "key", "before").equals("OK"));
      CompletableFuture<Void> stallEnd = stallIoThreads(cluster.getNode("a0").getIoThreads());
      client.sendCommand("SET", "key", "late");
      stallEnd.completeOnTimeout(null, 130, TimeUnit.MILLISECONDS).join();
      assertThat((String) client.readReply()).startsWith("-UNAVAILABLE");
    }
  }

  @Test
  void drainDelayAppliesWithoutAnOpenConnection() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, List.of("a"), 1, Map.of())) {
      Node node = cluster.startNode("a0");
      Thread stopper = Thread.ofPlatform().start(() -> node.closeAfterDelay(Duration.ofHours(1)));
      try {
        waitUntil("the delay begins", () -> stopper.getState() != Thread.State.RUNNABLE);
        cluster.waitUntilWritable("a0");
      } finally {
        stopper.interrupt();
        stopper.join();
      }
    }
  }

  @Test
  void writeIsForwardedUntilAPausedReplicaHasResumed() throws Exception {
    CompletableFuture<Void> pauseEnd = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(directory, REGIONS, 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      cluster.getNode("a0").getSupervisor().getReplicaThread().execute(pauseEnd::join);
      try {
        waitUntil("PING reports the pause", () -> client.getText("PING").contains("pause"));
        assertThat(client.getList("CSET", "key", "value", "DEADLINE", "10000")).hasSize(2);
      } finally {
        pauseEnd.complete(null);
      }
      assertThat(client.getList("CGET", "key", "DEADLINE", "10000")).startsWith("value");
    }
  }

  @Test
  void occupiedClientPortIsReportedBeforeTheReplicaStarts() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, REGIONS, 1, Map.of());
        var _ = new ServerSocket(cluster.getPort("a0"), 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(
              () ->
                  new Node(
                      cluster.createConfig("a0"),
                      Credentials.createRandomCredentials(),
                      FeatureLevel.NEWEST))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("port " + cluster.getPort("a0"));
    }
  }

  @Test
  void restartedNodeFillsItsCacheBeforeItIsReady() throws Exception {
    int rowCount = 30_000;
    try (TestCluster cluster =
        new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes()) {
      try (TestClient client = cluster.connectTo("a0")) {
        for (int index = 0; index < rowCount; index++) {
          client.sendCommand("SET", "key" + index, "value");
          if (index % 1_000 == 999) {
            assertThat(client.readReplies(1_000)).containsOnly("OK");
          }
        }
      }
      cluster.stopNode("a0");
      cluster.startNode("a0");
      try (TestClient client = cluster.connectTo("a0")) {
        waitUntil("a0 is ready", () -> client.getText("PING").equals("PONG"));
        Map<String, String> info = client.getInfo();
        assertThat(info).containsEntry("cache_disk_reads", "0");
        assertThat(Integer.parseInt(info.get("cache_rows"))).isGreaterThanOrEqualTo(rowCount);
      }
    }
  }

  @Test
  void warmUpRunsTrafficAndLeavesNoFiles() throws Exception {
    try (TestCluster layout = new TestCluster(directory, REGIONS, 1, Map.of())) {
      assertThat(WarmUp.runWarmUp(layout.createConfig("a0"), directory)).isPositive();
    }

    assertThat(directory).isEmptyDirectory();
  }

  /** Blocks the threads until the returned future is completed. */
  static CompletableFuture<Void> stallIoThreads(List<IoThread> threads) throws Exception {
    CompletableFuture<Void> stallEnd = new CompletableFuture<>();
    CountDownLatch stalled = new CountDownLatch(threads.size());
    for (IoThread thread : threads) {
      thread
          .getEventLoop()
          .execute(
              () -> {
                stalled.countDown();
                stallEnd.join();
              });
    }
    stalled.await();
    return stallEnd;
  }
}
