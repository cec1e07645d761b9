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

  private static NodeStatus probeMockNode(String reply) throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address =
          new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
      FutureTask<NodeStatus> probe =
          new FutureTask<>(() -> NodeProbe.probeNode("a0", address, null));
      Thread.ofVirtual().start(probe);
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write(reply.getBytes(UTF_8));
        return probe.get();
      }
    }
  }
}
