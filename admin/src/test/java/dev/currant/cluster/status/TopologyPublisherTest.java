package dev.currant.cluster.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.server.config.Address;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.membership.TopologyExchange;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class TopologyPublisherTest {
  private static final List<String> REGIONS = List.of("a", "b", "c");

  private final List<ServerSocket> listeners = new ArrayList<>();
  private volatile Topology topology;

  @AfterEach
  void closeListeners() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  @Test
  void voterThatMayHaveLostItsBallotCompletesNoMajority() {
    assertThatThrownBy(() -> exchangeWithMockNodes("recovering", "serving", "down"))
        .hasMessageContaining("a0: it has not caught up");
  }

  @Test
  void recoveredMajorityOrAllVotersSuffice() throws IOException {
    assertThat(exchangeWithMockNodes("serving", "voting", "down")).isEqualTo(topology);
    assertThat(exchangeWithMockNodes("recovering", "stopped", "serving")).isEqualTo(topology);
  }

  @Test
  void followsAReplacementThatOnlyTheSurvivorReports() throws IOException {
    startMockNodes("serving", "down", "down");
    Topology outdated = topology;
    topology = topology.putNode(startMockNode("b0-2", "b", "serving", 2));

    assertThat(exchangeWithMajority(outdated)).isEqualTo(topology);
  }

  /** An expected failure of bug 1801: the exchange should end once a majority has answered. */
  @Test
  void knownIssueEachExchangeWaitsForTheTimeoutOfAPausedVoter() throws IOException {
    startMockNodes("serving", "serving", "paused");
    long startNanos = System.nanoTime();

    assertThat(exchangeWithMajority(topology)).isEqualTo(topology);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(4));
  }

  private Topology exchangeWithMockNodes(String... states) throws IOException {
    startMockNodes(states);
    return exchangeWithMajority(topology);
  }

  private static Topology exchangeWithMajority(Topology sent) throws IOException {
    return new TopologyPublisher(ClientCredentials.NONE).exchangeWithMajority(sent, Duration.ZERO);
  }

  private void startMockNodes(String... states) throws IOException {
    List<Topology.Node> nodes = new ArrayList<>();
    for (String region : REGIONS) {
      nodes.add(startMockNode(region + 0, region, states[nodes.size()], 0));
    }
    topology = new Topology("test", 1, REGIONS, Topology.createEvenShards(1), nodes);
  }

  private Topology.Node startMockNode(
      String nodeId, String region, String state, long joinedVersion) throws IOException {
    ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    Thread.ofVirtual().start(new FutureTask<>(() -> serveRequests(listener, state)));
    return new Topology.Node(
        nodeId,
        region,
        0,
        Map.of(region, new Address("127.0.0.1", listener.getLocalPort())),
        Map.of(region, new Address("127.0.0.1", listeners.size())),
        joinedVersion,
        0,
        0);
  }

  private Void serveRequests(ServerSocket listener, String state) throws IOException {
    while (true) {
      try (Socket socket = listener.accept()) {
        if (state.equals("paused")) {
          socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } else if (!state.equals("down")) {
          boolean isProbe = TopologyExchange.readLine(socket.getInputStream()).equals("*1");
          String body = isProbe ? "replica_state:" + state : TopologyFile.formatTopology(topology);
          String reply = (isProbe ? "+PONG\r\n$" : "$") + body.length() + "\r\n" + body + "\r\n";
          socket.getOutputStream().write(reply.getBytes(UTF_8));
          socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
      }
    }
  }
}
