package dev.currant.cli;

import static dev.currant.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One shard of real processes with a read replica in each of three regions. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
class ReadReplicaEndToEndTest {
  @AutoClose private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.createWithReadReplicaPorts(directory);
    startWithReadReplicas(0);
    assertThat(cluster.requireReply("a", "SET price 10")).isEqualTo("+OK");
    List<LocalNode> voters = cluster.attachCluster().getNodes();
    startWithReadReplicas(1);
    assertThat(cluster.attachCluster().getNodes()).isEqualTo(voters);
  }

  @Test
  void stockClientsReadThroughRollingRestart() throws IOException, InterruptedException {
    // A read replica directly follows its voter, which leaves the clients the least time.
    List<String> nodeIds = List.of("a0", "a0-r1", "b0", "b0-r1", "c0", "c0-r1");
    for (List<StockReaders.Read> reads :
        StockClientTraffic.runRollingRestart(cluster.attachCluster(), nodeIds).values()) {
      assertThat(reads.stream().filter(StockReaders.Read::isFailed).limit(10)).isEmpty();
      assertThat(StockReaders.findBackwardReads(reads)).isEmpty();
      assertThat(reads.stream().map(StockReaders.Read::result).distinct()).hasSizeGreaterThan(10);
    }
  }

  @Test
  void detectsBackwardRead() {
    StockReaders.Read backward = new StockReaders.Read("Jedis", "key", 11, 12, "1");
    assertThat(
            StockReaders.findBackwardReads(
                List.of(
                    new StockReaders.Read("Lettuce", "key", 0, 10, "2"),
                    new StockReaders.Read("Jedis", "key", 5, 11, "1"),
                    backward)))
        .containsExactly(backward);
  }

  @Test
  void removesAndAddsReadReplica() throws IOException {
    LocalCluster local = cluster.attachCluster();
    cluster.runCommand("remove-read-replica", "c0").assertFailure("is a voter");
    local.killNode("c0-r1");
    waitForMetrics(
        "currant_read_replica_reachable{read_replica=\"c-r1\"} 0.0",
        "currant_read_replicas_unreachable 1.0");
    cluster.runCommand("remove-read-replica", "c0-r1").assertSuccess();
    waitForMetrics("currant_read_replicas_unreachable 0.0");
    assertThat(local.getReadReplicas()).map(LocalNode::id).containsExactly("a0-r1", "b0-r1");
    assertThat(cluster.listProcesses()).noneMatch(line -> line.contains("c0-r1"));

    assertThat(cluster.runCommand("add-read-replica", "c0").assertSuccess().strip())
        .isEqualTo("c0-r1");
    assertThat(cluster.runCommand("status").assertSuccess()).contains("c0-r1");
    waitUntil(
        () ->
            cluster
                .sendRequest("a", "c0-r1", "DIGEST")
                .equals(cluster.requireReply("a", "DIGEST")));
  }

  private void startWithReadReplicas(int count) {
    cluster
        .startCluster(
            "--read-replicas=" + count,
            "--set=warm_up=false",
            "--set=cache_size_mb=64",
            "--set=metrics_port=" + getMetricsPort())
        .assertSuccess();
  }

  /** Returns that of a0, which follows the client ports of six nodes. */
  private int getMetricsPort() {
    return cluster.getBasePort() + 18;
  }

  private void waitForMetrics(String... lines) throws IOException {
    waitUntil(
        () ->
            TestPrometheus.sendGet(getMetricsPort(), "/metrics")
                .body()
                .lines()
                .toList()
                .containsAll(List.of(lines)));
  }
}
