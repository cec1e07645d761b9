package dev.currant.cli;

import static dev.currant.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.RequestOptions;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.LocalNode;
import dev.currant.protocol.Versions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.util.SafeEncoder;

/** Purges on node processes with a retention of one second. */
@Timeout(400)
class PurgeEndToEndTest {
  private static final int ROW_COUNT = 1000;
  private static final int DELETED_ROW_COUNT = 900;
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withConfidence(1).withDeadline(Duration.ofSeconds(30));

  @TempDir private Path directory;
  private TestCluster cluster;
  private LocalCluster nodes;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void noRowReturnsFromAnOldDiskOrAnAbsentReadReplica() throws Exception {
    startCluster("--read-replicas=1");
    Path catalog = writeCatalog("catalog.csv", ROW_COUNT);
    runTransfer("import", catalog).assertSuccess();
    try (CurrantClient client = connectClient("a");
        RecordedTraffic traffic =
            new RecordedTraffic(
                List.of(connectClient("a"), connectClient("b"), connectClient("c")), 0.5)) {
      String cursor = client.fetchChangeCursor(OPTIONS);
      nodes.killNode("b0");
      nodes.copyDataDirectory("b0", directory.resolve("old-disk"));
      nodes.killNode("a0-r1");
      nodes.pauseNode("c0-r1");
      runTransfer("delete", writeCatalog("deleted.csv", DELETED_ROW_COUNT)).assertSuccess();
      long deleteVersion = client.delete("item:0", OPTIONS).version();
      waitUntil(() -> getFigure("a0", "purge_overdue_seconds") >= 2);
      assertThat(getField("a0", "purge_waiting_for")).isEqualTo("voter");
      assertThat(client.get("item:0", OPTIONS).getVersion()).isEqualTo(deleteVersion);

      nodes.startNode("b0");
      waitUntil(() -> client.get("item:0", OPTIONS).getVersion() > deleteVersion);
      for (String nodeId : List.of("a0", "b0", "c0", "b0-r1")) {
        waitUntil(() -> getFigure(nodeId, "purged_tombstones") >= DELETED_ROW_COUNT);
      }
      for (String nodeId : List.of("a0", "b0", "c0")) {
        nodes.killNode(nodeId);
      }
      nodes.restoreDataDirectory("b0", directory.resolve("old-disk"));
      for (String nodeId : List.of("b0", "a0-r1", "a0", "c0")) {
        nodes.startNode(nodeId);
      }
      nodes.resumeNode("c0-r1");

      for (LocalNode node : nodes.getAllNodes()) {
        assertThat(readLocally(node, "item:1")).as(node.id()).isNull();
        assertThat(readLocally(node, "item:" + DELETED_ROW_COUNT)).as(node.id()).isEqualTo("old");
      }
      assertThat(traffic.checkHistory().findBrokenVerdicts()).isEmpty();
      long lastVersion = client.delete("item:0", OPTIONS).version();
      waitUntil(() -> client.get("item:0", OPTIONS).getVersion() > lastVersion);
      waitUntil(() -> listDigests().size() == 1);
      assertThat(Versions.isPurgeBound(client.get("never written", OPTIONS).getVersion())).isTrue();
      assertThatThrownBy(() -> client.readChanges(cursor, 10, OPTIONS))
          .hasMessageContaining("the cursor has expired");
    }
    CommandResult backfill = runTransfer("import", catalog, "--backfill");
    assertThat(backfill.exitCode()).isNotZero();
    assertThat(backfill.toString()).contains("tombstones were already purged");
    assertThat(runTransfer("import", catalog, "--compare-only").output())
        .contains("'item:1' is missing", "900 of 1000 rows differ");
    assertThat(runCommand("backup", directory.resolve("backup")).assertSuccess())
        .contains(listDigests().iterator().next().split(":", 2)[0] + " rows");
  }

  @Test
  void suspendedPurgeKeepsDeletesAheadOfABackfill() throws Exception {
    startCluster("--set=purge_tombstones=false");
    runTransfer("delete", writeCatalog("deleted.csv", DELETED_ROW_COUNT)).assertSuccess();
    waitUntil(() -> getFigure("a0", "purge_overdue_seconds") >= 2);
    assertThat(getField("a0", "purge_waiting_for")).isEqualTo("suspension");
    Path catalog = writeCatalog("catalog.csv", ROW_COUNT);
    runTransfer("import", catalog, "--backfill").assertSuccess();

    cluster.runCommand("stop").assertSuccess();
    cluster
        .startCluster(
            "--set=warm_up=false", "--set=tombstone_retention_s=1", "--set=purge_tombstones=true")
        .assertSuccess();

    waitUntil(() -> getFigure("c0", "purged_tombstones") == DELETED_ROW_COUNT);
    assertThat(runTransfer("import", catalog, "--compare-only").output())
        .contains("900 of 1000 rows differ");
  }

  private void startCluster(String option) throws IOException {
    cluster = TestCluster.createWithReadReplicaPorts(directory.resolve("cluster"));
    cluster
        .startCluster("--set=warm_up=false", "--set=tombstone_retention_s=1", option)
        .assertSuccess();
    nodes = cluster.attachCluster();
  }

  private CurrantClient connectClient(String region) throws IOException {
    ClientConfig.Builder builder =
        ClientConfig.createBuilder().setRegion(region).setNearCacheBytes(1 << 20);
    nodes.getSeedAddresses(region).forEach(builder::addSeed);
    return CurrantClient.connect(builder.build());
  }

  /** Returns the value in the node's own copy, once that is current. */
  private String readLocally(LocalNode node, String key) throws IOException {
    List<Object> reply = new ArrayList<>();
    waitUntil(
        () -> {
          try (Jedis jedis = new Jedis(HostAndPort.from(node.getAddress(node.region())))) {
            jedis.readonly();
            return reply.addAll(
                (List<?>)
                    SafeEncoder.encodeObject(
                        jedis.sendCommand(
                            () -> SafeEncoder.encode("CGET"), key, "LOCAL", "CONFIDENCE", "1")));
          } catch (JedisException error) {
            return false;
          }
        });
    return (String) reply.getFirst();
  }

  private Set<String> listDigests() throws IOException {
    Set<String> digests = new HashSet<>();
    for (LocalNode node : nodes.getAllNodes()) {
      digests.add(cluster.sendRequest(node.region(), node.id(), "DIGEST"));
    }
    return digests;
  }

  private String getField(String nodeId, String name) throws IOException {
    return nodes.getNodeStatus(nodeId).info().getOrDefault(name, "0");
  }

  private long getFigure(String nodeId, String name) throws IOException {
    return Long.parseLong(getField(nodeId, name));
  }

  private Path writeCatalog(String name, int rowCount) throws IOException {
    Stream<String> rows = IntStream.range(0, rowCount).mapToObj(index -> "item:" + index + ",old");
    return Files.write(
        directory.resolve(name), Stream.concat(Stream.of("key,value"), rows).toList());
  }

  private CommandResult runTransfer(Object... arguments) {
    return runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--checkpoint-dir=" + directory)).toArray());
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--address=127.0.0.1:" + cluster.getBasePort()))
            .toArray());
  }
}
