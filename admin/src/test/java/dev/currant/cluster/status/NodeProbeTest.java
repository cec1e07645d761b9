package dev.currant.cluster.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.config.Address;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class NodeProbeTest {
  @Test
  void reportsTheProgressOfALoadingNode() throws Exception {
    NodeStatus status =
        probeMockNode("-LOADING catching up\r\n$27\r\n# A\r\ncatch_up_percent:4.5\r\n\r\n");
    assertThat(status.state()).isEqualTo(NodeState.LOADING);
    assertThat(status.detail()).isEqualTo("catching up");
    assertThat(status.info()).hasSize(1).containsEntry("catch_up_percent", "4.5");
  }

  @Test
  void silentOrForeignServerIsUnresponsive() throws Exception {
    assertThat(probeMockNode("").state()).isEqualTo(NodeState.UNRESPONSIVE);
    assertThat(probeMockNode("HTTP/1.1 400\r\n").detail()).contains("HTTP/1.1 400");
  }

  @Test
  void fullNodeIsNamedAsSuch() throws Exception {
    assertThat(probeMockNode("-BUSY max_connections is 2\r\n").detail())
        .contains("no free connection: max_connections is 2");
  }

  @Test
  void digestRequestSendsThePasswordFirst() throws Exception {
    String expected = "*2\r\n$4\r\nAUTH\r\n$6\r\nsecret\r\n*1\r\n$6\r\nDIGEST\r\n";
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FutureTask<String> digest =
          new FutureTask<>(
              () ->
                  NodeProbe.requestDigest(
                      getAddress(listener), new ClientCredentials("secret", null)));
      Thread.ofVirtual().start(digest);
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write("+OK\r\n$3\r\nabc\r\n".getBytes(UTF_8));
        assertThat(digest.get()).isEqualTo("abc");
        assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).isEqualTo(expected);
      }
    }
  }

  private static Address getAddress(ServerSocket listener) {
    return new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  private static NodeStatus probeMockNode(String reply) throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FutureTask<NodeStatus> probe =
          new FutureTask<>(
              () -> NodeProbe.probeNode("a0", getAddress(listener), ClientCredentials.NONE));
      Thread.ofVirtual().start(probe);
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write(reply.getBytes(UTF_8));
        return probe.get();
      }
    }
  }
}
