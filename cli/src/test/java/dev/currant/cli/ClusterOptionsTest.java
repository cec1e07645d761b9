package dev.currant.cli;

import static dev.currant.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands that fail, or finish, without a serving node. */
class ClusterOptionsTest {
  @TempDir Path directory;

  @Test
  void unknownOrMissingCommandListsTheCommands() {
    runCommand("imprt").assertFailure("server, cluster, import");
    runCommand("cluster").assertFailure("start-node");
  }

  @Test
  void missingFileIsReportedWithItsCause() {
    runCommand("bench", directory.resolve("missing.yaml"))
        .assertFailure("missing.yaml: No such file or directory");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --set ack_hodl=off       | unknown setting 'ack_hodl'
          --set ack_hold=sometimes | ack_hold is 'sometimes'
          --set node_id=x          | node_id cannot be set
          --set write_quorum=1     | is 1
          --set replica_count=5    | 5 regions need 10 values in --rtt-ms
          --regions 9              | regions is 9
          --rtt-ms 12,70           | rtt-ms has 2 values
          --rtt-ms 12,70,NaN       | rtt-ms is NaN
          --loss-percent 101       | loss-percent is 101
          --shards 0               | shards is 0
          --shards many            | option '--shards'
          """)
  void invalidOptionGetsOneLineAndCreatesNoCluster(String options, String expectedMessage)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      CommandResult result = cluster.startCluster(options.split(" ", -1));
      result.assertFailure(expectedMessage);
      assertThat(result.errorOutput()).hasLineCount(1);
      assertThat(directory.resolve("cluster.json")).doesNotExist();
    }
  }

  @Test
  void portConflictIsNamed() throws IOException {
    try (TestCluster cluster = new TestCluster(directory);
        ServerSocket conflict =
            new ServerSocket(cluster.getBasePort() + 1, 1, InetAddress.getLoopbackAddress())) {
      cluster.startCluster().assertFailure("cannot listen on 127.0.0.1:" + conflict.getLocalPort());
    }
  }

  @Test
  void failedNodeEndsTheStartAndAllProcesses() throws IOException {
    Files.createFile(Files.createDirectory(directory.resolve("b0")).resolve("data"));
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster().assertFailure("node b0 exited");
      assertThat(cluster.listProcesses()).isEmpty();
    }
  }

  @Test
  void directoryWithoutAClusterIsNamed() {
    runCommand("cluster", "stop", "--dir", directory)
        .assertFailure(directory + " has no cluster.json");
  }

  @Test
  void missingConfigFileIsNamed() {
    Path file = directory.resolve("node.conf");
    runCommand("server", "--config", file).assertFailure(file + " does not exist");
  }

  @Test
  void statusReadsAConfiguredTopology() throws IOException {
    try (TestCluster ports = new TestCluster(directory)) {
      String files =
          runCommand(
                  "cluster",
                  "configure",
                  "--region=east=127.0.0.1",
                  "--region=west=127.0.0.1",
                  "--base-port=" + ports.getBasePort(),
                  "--output-dir=" + directory)
              .assertSuccess();
      assertThat(files).contains("west-0 127.0.0.1 " + directory.resolve("west-0.conf"));
      CommandResult status =
          runCommand(
              "cluster", "status", "--check", "--topology", directory.resolve("topology.json"));
      assertThat(status.output())
          .containsPattern("east-0 .* down")
          .containsPattern("west-0 .* down");
      assertThat(status.exitCode()).isEqualTo(1);
    }
  }
}
