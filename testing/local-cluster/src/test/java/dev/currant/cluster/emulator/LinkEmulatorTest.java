package dev.currant.cluster.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.cluster.link.DirectedLink;
import dev.currant.cluster.link.LinkSettings;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Real sockets. Times are checked against lower bounds only, which a slow machine cannot break. */
class LinkEmulatorTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final LinkSettings RTT_40_MS = LinkSettings.createDelayOnly(40);
  private static final int TIMEOUT_MILLIS = 30_000;

  private final LinkEmulator emulator =
      new LinkEmulator(
          List.of(new DirectedLink("a", "b", RTT_40_MS), new DirectedLink("b", "a", RTT_40_MS)));
  private ServerSocket target;
  private int listenPort;

  @BeforeEach
  void addRoute() throws IOException {
    target = new ServerSocket(0, 10, LOOPBACK);
    target.setSoTimeout(TIMEOUT_MILLIS);
    try (ServerSocket unused = new ServerSocket(0, 1, LOOPBACK)) {
      listenPort = unused.getLocalPort();
    }
    String host = LOOPBACK.getHostAddress();
    emulator.addPeerRoute(
        new LinkEmulator.Route(
            "a", "b", new Address(host, listenPort), new Address(host, target.getLocalPort())));
  }

  @AfterEach
  void closeSockets() throws IOException {
    emulator.close();
    target.close();
  }

  @Test
  void firstReplyTakesTheHandshakeAndOneRoundTrip() throws IOException {
    long startNanos = System.nanoTime();
    try (Socket client = connectClient();
        Socket server = acceptConnection()) {
      client.getOutputStream().write(7);
      server.getOutputStream().write(server.getInputStream().read());
      assertThat(client.getInputStream().read()).isEqualTo(7);
      assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(80 * Links.MILLI);
    }
  }

  @Test
  void streamSurvivesLossAndJitterAndHalfCloses() throws Exception {
    emulator.changeLink(new DirectedLink("a", "b", RTT_40_MS.withLossPercent(2).withJitterMs(10)));
    byte[] expected = new byte[48 << 20];
    new SplittableRandom(1).nextBytes(expected);
    try (Socket client = connectClient();
        Socket server = acceptConnection()) {
      FutureTask<byte[]> reader = new FutureTask<>(server.getInputStream()::readAllBytes);
      Thread.ofVirtual().start(reader);
      client.getOutputStream().write(expected);
      client.shutdownOutput();
      assertThat(Arrays.mismatch(reader.get(), expected)).isEqualTo(-1);
      server.getOutputStream().write(9);
      server.shutdownOutput();
      assertThat(client.getInputStream().readAllBytes()).containsExactly(9);
    }
  }

  /** The reply exceeds the socket buffers, so the write to the half-closed client blocks. */
  @Test
  void halfClosedClientReceivesALargeReply() throws IOException {
    byte[] reply = new byte[24 << 20];
    try (Socket client = connectClient();
        Socket server = acceptConnection()) {
      client.getOutputStream().write(new byte[100 << 10]);
      client.shutdownOutput();
      assertThat(server.getInputStream().readAllBytes().length).isEqualTo(100 << 10);
      server.getOutputStream().write(reply);
      server.shutdownOutput();
      assertThat(client.getInputStream().readAllBytes().length).isEqualTo(reply.length);
    }
  }

  @Test
  void deadTargetResetsAfterOneRoundTrip() throws IOException {
    target.close();
    long startNanos = System.nanoTime();
    try (Socket client = connectClient()) {
      assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(SocketException.class);
      assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(40 * Links.MILLI);
    }
  }

  @Test
  void resetByTheServerReachesTheClient() throws IOException {
    try (Socket client = connectClient()) {
      try (Socket server = acceptConnection()) {
        server.getOutputStream().write(1);
        assertThat(client.getInputStream().read()).isEqualTo(1);
        server.setSoLinger(true, 0);
      }
      assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(SocketException.class);
    }
  }

  @Test
  void connectionOpenedDuringACutCompletesAfterTheRestore() throws IOException {
    emulator.changeLink(new DirectedLink("b", "a", RTT_40_MS.withCut(true)));
    try (Socket client = connectClient()) {
      client.getOutputStream().write(7);
      target.setSoTimeout(200);
      assertThatThrownBy(target::accept).isInstanceOf(SocketTimeoutException.class);
      target.setSoTimeout(TIMEOUT_MILLIS);
      emulator.changeLink(new DirectedLink("b", "a", RTT_40_MS));
      try (Socket server = acceptConnection()) {
        assertThat(server.getInputStream().read()).isEqualTo(7);
      }
    }
  }

  @Test
  void connectionThatIsClosedDuringACutNeverReachesItsTarget() throws IOException {
    emulator.changeLink(new DirectedLink("a", "b", RTT_40_MS.withCut(true)));
    try (Socket client = connectClient()) {
      client.getOutputStream().write(7);
      client.shutdownOutput();

      assertThatThrownBy(client.getInputStream()::read).hasMessageContaining("reset");
    }
  }

  @Test
  void relaysDatagramsUpToTheMtu() throws IOException {
    try (DatagramSocket sender = new DatagramSocket(0, LOOPBACK);
        DatagramSocket receiver = new DatagramSocket(target.getLocalPort(), LOOPBACK)) {
      receiver.setSoTimeout(TIMEOUT_MILLIS);
      long startNanos = System.nanoTime();
      for (int size : new int[] {9_000, 1_473, 1_472}) {
        sender.send(new DatagramPacket(new byte[size], size, LOOPBACK, listenPort));
      }
      DatagramPacket packet = new DatagramPacket(new byte[10_000], 10_000);
      receiver.receive(packet);
      assertThat(packet.getLength()).isEqualTo(1_472);
      assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(20 * Links.MILLI);
    }
  }

  private Socket connectClient() throws IOException {
    Socket socket = new Socket(LOOPBACK, listenPort);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    return socket;
  }

  private Socket acceptConnection() throws IOException {
    Socket socket = target.accept();
    socket.setSoTimeout(TIMEOUT_MILLIS);
    return socket;
  }
}
