package dev.currant.server;

import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.protocol.SessionToken;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another node may answer a plain read only while the voter answers by quorum. */
final class TakeoverTest {
  @AutoClose private TestCluster cluster;
  @AutoClose private TestClient voter;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, List.of("a"), 1, Map.of("max_connections", "8"));
    cluster.addReadReplica("a0");
    voter = cluster.startAllNodes().connectTo("a0");
    waitUntil("the fence opens", () -> readKey().contains("watermark"));
  }

  @Test
  void voterAnswersByQuorumAfterItRefusesAConnection() throws Exception {
    List<TestClient> clients = new ArrayList<>();
    try {
      while (voter.getInfo().get("rejected_connections").equals("0")) {
        clients.add(cluster.connectTo("a0"));
      }
      assertThat(readKey()).contains("quorum");
    } finally {
      for (TestClient client : clients) {
        client.close();
      }
    }
  }

  @Test
  void voterAnswersByQuorumAfterAFailedForwardingHandshake() throws Exception {
    waitUntil(
        "the fence closes",
        () -> {
          try (SSLSocket socket =
              (SSLSocket)
                  SSLSocketFactory.getDefault()
                      .createSocket(InetAddress.getLoopbackAddress(), cluster.getPort("a0"))) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setApplicationProtocols(new String[] {"currant-forward/a0"});
            socket.setSSLParameters(parameters);
            assertThatThrownBy(socket::startHandshake).isInstanceOf(IOException.class);
          }
          return readKey().contains("quorum");
        });
  }

  @Test
  void readReplicaAnswersNoPlainReadWhileTheVoterIsPresent() throws Exception {
    cluster.startNode("a0-r1");
    try (TestClient client = cluster.connectTo("a0-r1")) {
      waitUntil("the read replica is ready", () -> client.getText("PING").equals("PONG"));
      waitUntil("it deletes", () -> client.runCommand("DEL", "key").equals(0L));
      assertThat(client.getInfo())
          .containsEntry("reads_watermark", "0")
          .containsEntry("reads_quorum", "0");
      assertThat(client.runCommand("CGET", "key", "LOCAL")).asString().startsWith("-UNAVAILABLE");
      assertThat(client.runCommand("CSCAN", "0", "LOCAL", "DEADLINE", "20000"))
          .asString()
          .startsWith("-UNAVAILABLE");
    }
  }

  /** Bug 382. A read replica can fetch a row that the voter has flushed but not yet installed. */
  @Test
  void onlyVoterChecksTheTokenOfItsReadReplica() throws Exception {
    SessionToken token = new SessionToken("test", 1);
    token.mergeClock(
        /* memberId= */ 1,
        TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) + TimeUnit.HOURS.toNanos(1));
    String text = new String(token.encodeText(), StandardCharsets.US_ASCII);

    assertThat(voter.runCommand("TAG", "1", "CGET", "key", "SESSION", text, "DEADLINE", "20000"))
        .asString()
        .contains("quorum");
  }

  private List<Object> readKey() throws IOException {
    return voter.getList("CGET", "key", "DEADLINE", "20000");
  }
}
