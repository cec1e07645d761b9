package dev.currant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.CurrantClient;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.process.Polling;
import dev.currant.server.config.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A one-shard cluster of real processes, driven through the command line. */
final class TestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** All ranges end below 16,000: on some hosts, outgoing connections take the ports above it. */
  private static final int FIRST_BASE_PORT = 10_000;

  private static final int BASE_PORT_STEP = 12;
  private static final int BASE_PORT_COUNT = 40;

  private final Path directory;

  /** Holds an unused port of the cluster's range, so that concurrent test runs choose another. */
  private final ServerSocket reservation;

  /** Stops the cluster, which would outlive this JVM, if the test run is interrupted. */
  private final Thread shutdownHook = new Thread(() -> runCommand("stop"));

  TestCluster(Path directory) throws IOException {
    this(directory, reservePortRange(FIRST_BASE_PORT, BASE_PORT_STEP, BASE_PORT_COUNT));
  }

  private TestCluster(Path directory, ServerSocket reservation) {
    this.directory = directory;
    this.reservation = reservation;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Creates a cluster with ports for up to 13 nodes in three regions. */
  static TestCluster createWithReadReplicaPorts(Path directory) throws IOException {
    return new TestCluster(
        directory,
        reservePortRange(/* firstPort= */ 14_000, /* portStep= */ 40, /* rangeCount= */ 11));
  }

  /** Creates a cluster with ports for growth to three shards. */
  static TestCluster createWithReshardPorts(Path directory) throws IOException {
    return new TestCluster(
        directory,
        reservePortRange(/* firstPort= */ 12_400, /* portStep= */ 80, /* rangeCount= */ 4));
  }

  /** Reserves the 109 ports after the returned one for a script that starts its own cluster. */
  static ServerSocket reserveScriptPorts() throws IOException {
    return reservePortRange(/* firstPort= */ 30_000, /* portStep= */ 110, /* rangeCount= */ 8);
  }

  int getBasePort() {
    return reservation.getLocalPort() + 1;
  }

  LocalCluster attachCluster() throws IOException {
    return LocalCluster.attachCluster(directory);
  }

  /** Returns the address of the first node of {@code region}, for clients in that region. */
  String getAddress(String region) throws IOException {
    return attachCluster().getNode(region + "0").getAddress(region);
  }

  int getPort(String region) throws IOException {
    return Address.parseAddress(getAddress(region)).port();
  }

  CurrantClient connectClient(String region) throws IOException {
    return CurrantClient.connect(getAddress(region));
  }

  /** Fails unless {@code condition} is met within {@link #TIMEOUT}. */
  static void waitUntil(Polling.Condition condition) throws IOException {
    assertThat(Polling.waitUntil(condition, TIMEOUT))
        .as("condition met within %s", TIMEOUT)
        .isTrue();
  }

  CommandResult startCluster(String... options) {
    Stream<Object> start = Stream.of("start", "--base-port", getBasePort());
    return runCommand(Stream.concat(start, Stream.of(options)).toArray());
  }

  /** Runs {@code currant cluster ARGUMENTS --dir DIRECTORY}. */
  CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.of(List.of("cluster"), List.of(arguments), List.of("--dir", directory))
            .flatMap(List::stream)
            .toArray());
  }

  /** Sends an inline command as a client in {@code region}; returns a simple or bulk reply. */
  String sendRequest(String region, String nodeId, String request) throws IOException {
    Address address = Address.parseAddress(attachCluster().getNode(nodeId).getAddress(region));
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write((request + "\r\n").getBytes(UTF_8));
      BufferedReader reader =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      String line = reader.readLine();
      return line.matches("\\$\\d+") ? reader.readLine() : line;
    }
  }

  /** Sends a request once to the region's first node, and fails on an error reply. */
  String requireReply(String region, String request) throws IOException {
    String reply = sendRequest(region, region + "0", request);
    assertThat(reply).as("reply in region %s", region).doesNotStartWith("-");
    return reply;
  }

  /** Returns the command lines that mention the cluster's directory. */
  List<String> listProcesses() throws IOException {
    Process ps = new ProcessBuilder("ps", "-A", "-ww", "-o", "args=").start();
    try (BufferedReader reader = ps.inputReader(UTF_8)) {
      String path = directory.toRealPath().toString();
      return reader.lines().filter(line -> line.contains(path)).toList();
    }
  }

  @Override
  public void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    try (reservation) {
      if (LocalCluster.containsCluster(directory)) {
        runCommand("stop").assertSuccess();
      }
      assertThat(listProcesses()).isEmpty();
    }
  }

  private static ServerSocket reservePortRange(int firstPort, int portStep, int rangeCount)
      throws IOException {
    for (int index = 0; ; index++) {
      try {
        int port = firstPort + index * portStep;
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
      } catch (IOException exception) {
        if (index == rangeCount) {
          throw exception;
        }
      }
    }
  }
}
