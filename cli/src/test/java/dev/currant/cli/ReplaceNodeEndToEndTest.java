package dev.currant.cli;

import static dev.currant.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.Update;
import dev.currant.cluster.process.JvmProcess;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.history.HistoryReport;
import dev.currant.protocol.ReadPath;
import dev.currant.server.config.Address;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.metrics.InfoValues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each node process has its own copy of the configuration, as on separate hosts. */
@Timeout(600)
class ReplaceNodeEndToEndTest {
  @TempDir private Path directory;
  private final Map<String, JvmProcess> processes = new HashMap<>();

  @AfterEach
  void stopNodes() throws IOException {
    for (JvmProcess process : processes.values()) {
      process.killProcess();
    }
  }

  @Test
  void replacesFrozenNodeUnderLoadAndKeepsItOut() throws Exception {
    try (TestCluster ports = new TestCluster(Files.createDirectory(directory.resolve("ports")))) {
      int port = ports.getBasePort();
      installCluster(port);
      try (RecordedTraffic traffic =
          new RecordedTraffic(
              List.of(connectClient("a0"), connectClient("b0"), connectClient("c0")))) {
        awaitWrites(traffic);
        replaceNode("c0", port + 6).assertFailure("still answers");
        processes.get("c0").pauseProcess();
        replaceNode("c0", port + 1).assertFailure("overlaps the ports of another node");
        assertThat(replaceNode("c0", port + 6).assertSuccess()).startsWith("c0.v2 127.0.0.1 ");
        installNode("c0.v2");
        waitUntilAllServe();
        waitUntil(() -> Long.parseLong(probeNode("c0.v2").info().get("writes_acknowledged")) > 0);

        processes.get("c0").resumeProcess();
        awaitRetirement("c0");
        startNode("c0");
        awaitRetirement("c0");

        // With neither its data nor a current topology file, a0 must learn from its peers.
        processes.get("a0").killProcess();
        Files.move(directory.resolve("a0/data"), directory.resolve("a0/lost"));
        Files.delete(directory.resolve("c0/data/c0/members.json"));
        startNode("c0");
        startNode("a0");
        awaitRetirement("c0");
        waitUntilAllServe();
        assertThat(probeNode("a0").info()).containsEntry("topology_version", "2");

        // Only the new node and the rebuilt one remain to hold every write.
        processes.get("b0").killProcess();
        awaitWrites(traffic);
        replaceNode("c0.v2", port + 8).assertFailure("still answers");
        HistoryReport report = traffic.checkHistory();
        assertThat(report.findBrokenVerdicts()).isEmpty();
        assertThat(report.verdicts()).allMatch(verdict -> verdict.checkedCount() > 0);
        assertThat(traffic.readFailures).isEmpty();
      }
      processes.get("c0.v2").killProcess();
      replaceNode("c0.v2", port + 8).assertFailure("must catch up from 2 peers");
      Files.move(directory.resolve("b0/data"), directory.resolve("b0/lost"));
      startNode("b0");
      waitUntil(() -> probeNode("b0").detail().contains("caught up from 1"));
      replaceNode("c0.v2", port + 8).assertFailure("b0: catching up");
    }
  }

  @Test
  void addsAndRemovesReadReplicaUnderLoad() throws Exception {
    try (TestCluster ports = new TestCluster(Files.createDirectory(directory.resolve("ports")))) {
      installCluster(ports.getBasePort());
      try (RecordedTraffic traffic =
          new RecordedTraffic(
              List.of(connectClient("a0"), connectClient("b0"), connectClient("c0")))) {
        awaitWrites(traffic);
        // b0 misses the change, and returns with the old topology file.
        processes.get("b0").killProcess();
        assertThat(
                CommandResult.runCommand(
                        "cluster",
                        "add-read-replica",
                        "c0",
                        "--host=127.0.0.1",
                        "--topology",
                        getTopologyFile())
                    .assertSuccess())
            .startsWith("c0-r1 127.0.0.1 ");
        installNode("c0-r1");
        startNode("b0");
        waitUntilAllServe();
        waitUntil(
            () -> probeNode("b0").info().getOrDefault("read_replica5", "").contains("reachable=1"));

        CommandResult.runCommand(
                "cluster", "remove-read-replica", "c0-r1", "--topology", getTopologyFile())
            .assertSuccess();
        awaitExit("c0-r1", "read replica c0-r1 was removed");
        Files.delete(directory.resolve("c0-r1/data/c0-r1/members.json"));
        startNode("c0-r1");
        awaitExit("c0-r1", "read replica c0-r1 was removed");
        waitUntil(() -> !probeNode("b0").info().containsKey("read_replica5"));
        awaitWrites(traffic);
        assertThat(traffic.checkHistory().findBrokenVerdicts()).isEmpty();
        assertThat(traffic.readFailures).isEmpty();
      }
    }
  }

  @Test
  void addsAndRemovesReadingRegionUnderLoad() throws Exception {
    try (TestCluster ports = new TestCluster(Files.createDirectory(directory.resolve("ports")))) {
      installCluster(ports.getBasePort());
      assertThat(changeReadingRegion("add-reading-region", "--hosts=127.0.0.1").assertSuccess())
          .startsWith("tokyo-0-r1 127.0.0.1 ");
      installNode("tokyo-0-r1");
      waitUntilAllServe();
      CurrantClient client = connectClient("tokyo-0-r1");
      try (RecordedTraffic traffic = new RecordedTraffic(List.of(client, connectClient("b0")))) {
        assertThat(client.getRegion()).isEqualTo("tokyo");
        awaitWrites(traffic);
        assertThat(InfoValues.parseReadReplicas(probeNode("b0").info()))
            .containsOnlyKeys("tokyo-r1");

        processes.get("a0").killProcess();
        awaitWrites(traffic);
        Address address = getAddress("tokyo-0-r1");
        assertThat(NodeProbe.requestLine(address, findCredentials(), "INCR", "visits"))
            .isEqualTo(":1");
        assertThat(NodeProbe.requestLine(address, findCredentials(), "STRLEN", "visits"))
            .isEqualTo(":1");
        assertThat(client.update("visits", Update.incrementValue(1)).value()).isEqualTo(2);
        waitUntil(() -> client.get("visits").getPath() == ReadPath.WATERMARK);
        assertThat(Long.parseLong(probeNode("tokyo-0-r1").info().get("reads_watermark")))
            .isPositive();

        // a0 misses the removal. The client stays in the region, and reads from the voters.
        changeReadingRegion("remove-reading-region").assertSuccess();
        awaitExit("tokyo-0-r1", "read replica tokyo-0-r1 was removed");
        startNode("a0");
        waitUntilAllServe();
        waitUntil(() -> InfoValues.parseReadReplicas(probeNode("a0").info()).isEmpty());
        awaitWrites(traffic);
        assertThat(traffic.checkHistory().findBrokenVerdicts()).isEmpty();
        assertThat(traffic.readFailures).isEmpty();
      }
    }
  }

  @Test
  void addsAndRemovesShardUnderLoad() throws Exception {
    try (TestCluster ports =
            TestCluster.createWithReshardPorts(Files.createDirectory(directory.resolve("ports")));
        ExecutorService commands = Executors.newCachedThreadPool()) {
      installCluster(ports.getBasePort());
      try (RecordedTraffic traffic =
          new RecordedTraffic(
              List.of(connectClient("a0"), connectClient("b0"), connectClient("c0")))) {
        awaitWrites(traffic);
        reshardCluster("--shards=2").assertFailure("--region a has 0 hosts; it needs 1");
        String[] options = {
          "--shards=2", "--region=a=127.0.0.1", "--region=b=127.0.0.1", "--region=c=127.0.0.1"
        };
        Future<CommandResult> first = commands.submit(() -> reshardCluster(options));
        waitUntil(() -> TopologyFile.readTopology(getTopologyFile()).shards().size() == 2);
        installNode("a1");
        Future<CommandResult> second = commands.submit(() -> reshardCluster(options));
        assertThat(first.get().errorOutput()).contains("has taken over");
        installNode("b1");
        installNode("c1");
        assertThat(second.get().assertSuccess()).contains("8192-16383");
        reshardCluster(options).assertSuccess();

        // With neither its data nor a current topology file, a0 must not serve its former slots.
        processes.get("a0").killProcess();
        Files.move(directory.resolve("a0/data"), directory.resolve("a0/lost"));
        startNode("a0");
        waitUntilAllServe();
        awaitWrites(traffic);

        reshardCluster("--shards=1").assertSuccess();
        awaitExit("b1", "node b1 was removed with shard 1");
        assertThat(traffic.checkHistory().findBrokenVerdicts()).isEmpty();
        assertThat(traffic.readFailures).isEmpty();
      }
    }
  }

  private CommandResult changeReadingRegion(String subcommand, String... options) {
    Stream<Object> command =
        Stream.of("cluster", subcommand, "tokyo", "--topology", getTopologyFile());
    return CommandResult.runCommand(Stream.concat(command, Stream.of(options)).toArray());
  }

  private CommandResult reshardCluster(String... options) {
    Stream<Object> command = Stream.of("cluster", "reshard", "--topology", getTopologyFile());
    return CommandResult.runCommand(Stream.concat(command, Stream.of(options)).toArray());
  }

  private void installCluster(int basePort) throws IOException {
    CommandResult.runCommand(
            "cluster",
            "configure",
            "--output-dir",
            getTopologyFile().getParent(),
            "--base-port",
            basePort,
            "--region=a=127.0.0.1",
            "--region=b=127.0.0.1",
            "--region=c=127.0.0.1",
            "--set=io_threads=1",
            "--set=cache_size_mb=64",
            "--set=warm_up=false")
        .assertSuccess();
    for (String nodeId : List.of("a0", "b0", "c0")) {
      installNode(nodeId);
    }
    CommandResult.runCommand("cluster", "init", "--topology", getTopologyFile()).assertSuccess();
    waitUntilAllServe();
  }

  private Path getTopologyFile() {
    return directory.resolve("conf/topology.json");
  }

  private CommandResult replaceNode(String nodeId, int port) {
    return CommandResult.runCommand(
        "cluster",
        "replace-node",
        nodeId,
        "--host",
        "127.0.0.1:" + port,
        "--topology",
        getTopologyFile());
  }

  private void installNode(String nodeId) throws IOException {
    Path hostDirectory = Files.createDirectory(directory.resolve(nodeId));
    try (Stream<Path> files = Files.list(getTopologyFile().getParent())) {
      for (Path file : files.toList()) {
        Files.copy(
            file, hostDirectory.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    startNode(nodeId);
  }

  private void startNode(String nodeId) throws IOException {
    Path logFile = directory.resolve(nodeId).resolve("node.log");
    Files.deleteIfExists(logFile);
    processes.put(
        nodeId,
        JvmProcess.spawnJvm(
            Main.class,
            List.of("-Xmx512m", "--enable-native-access=ALL-UNNAMED"),
            List.of("server", "--config", nodeId + ".conf"),
            logFile));
  }

  private void awaitRetirement(String nodeId) throws IOException {
    awaitExit(nodeId, "node c0 was replaced by c0.v2");
  }

  private void awaitExit(String nodeId, String expectedMessage) throws IOException {
    JvmProcess process = processes.get(nodeId);
    waitUntil(() -> process.readLogTail().contains("exited with code"));
    assertThat(process.readLogTail()).contains(expectedMessage, "exited with code 1");
  }

  private void waitUntilAllServe() throws IOException {
    waitUntil(
        () ->
            CommandResult.runCommand(
                        "cluster", "status", "--topology", getTopologyFile(), "--check")
                    .exitCode()
                == 0);
  }

  private static void awaitWrites(RecordedTraffic traffic) throws IOException {
    long expectedCount = traffic.committedWriteCount.get() + 500;
    waitUntil(() -> traffic.committedWriteCount.get() >= expectedCount);
  }

  private NodeStatus probeNode(String nodeId) throws IOException {
    return NodeProbe.probeNode(nodeId, getAddress(nodeId), findCredentials());
  }

  private CurrantClient connectClient(String nodeId) throws IOException {
    return CurrantClient.connect(
        findCredentials()
            .configureClient(ClientConfig.createBuilder())
            .addSeed(getAddress(nodeId).toString())
            .build());
  }

  private Address getAddress(String nodeId) {
    Topology.Node node = TopologyFile.readTopology(getTopologyFile()).getNode(nodeId);
    return node.getAddress(node.region());
  }

  private ClientCredentials findCredentials() throws IOException {
    return new CredentialOptions().findCredentials(getTopologyFile());
  }
}
