package dev.currant.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.protocol.SessionToken;
import dev.currant.server.security.SecretFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running shard meets false session tokens, wrong client clocks and nodes without its secret. */
final class UntrustedInputTest {
  private static final String DEADLINE_MILLIS = "20000";
  private static final long DAY_NANOS = TimeUnit.DAYS.toNanos(1);

  @TempDir Path directory;
  @AutoClose private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(directory, List.of("a", "b", "c"), 1, Map.of()).startAllNodes();
  }

  @Test
  void forgedTokensAndWrongClocksMoveNoVersion() throws Exception {
    long tomorrowNanos = getWallNanos() + DAY_NANOS;
    for (List<String> option :
        List.of(
            List.of("SESSION", createToken("test", tomorrowNanos)),
            List.of("SESSION", createToken("test", Long.MAX_VALUE)),
            List.of("CLOCK", "0"),
            List.of("CLOCK", Long.toString(tomorrowNanos)),
            List.of("CLOCK", Long.toString(Long.MAX_VALUE)))) {
      String value = option.toString();
      assertThat(writeValue("a0", value, option)).isLessThan(getWallNanos() + DAY_NANOS / 1000);
      assertThat(runUntilAccepted("a0", List.of("CGET", "key"), option)).startsWith(value);
      for (String nodeId : List.of("a0", "b0", "c0")) {
        assertThat(writeValue(nodeId, "plain", List.of()))
            .isLessThan(getWallNanos() + DAY_NANOS / 1000);
      }
    }
    try (TestClient client = cluster.connectTo("a0")) {
      assertThat(client.getText("CSET", "key", "v", "SESSION", createToken("other", 1)))
          .startsWith("-ERR")
          .contains("another cluster");
      assertThat(client.getText("CGET", "key", "LOCAL", "SESSION", createToken("other", 1)))
          .startsWith("-UNAVAILABLE");
    }
  }

  @Test
  void nodeWithAnotherSecretCanNeitherJoinNorForward() throws Exception {
    writeValue("a0", "original", List.of());
    cluster.stopNode("c0");
    Files.delete(directory.resolve("secret"));
    SecretFiles.createSecretFile(directory.resolve("secret"));
    cluster.startNode("c0");
    try (TestClient outsider = cluster.connectTo("c0")) {
      TestCluster.waitUntil(
          "c0 has refused datagrams",
          () -> Long.parseLong(outsider.getInfo().get("peer_datagrams_unauthentic")) > 100);
      assertThat(outsider.getText("PING")).startsWith("-LOADING");
      assertThat(outsider.getText("SET", "key", "changed")).startsWith("-UNAVAILABLE");
    }
    assertThat(runUntilAccepted("b0", List.of("CGET", "key"), List.of("QUORUM")))
        .startsWith("original");
  }

  /** Catch-up must succeed while the connections exceed the donors' limit, not after a timeout. */
  @Test
  void silentConnectionsDoNotBlockCatchUp() throws Exception {
    cluster.stopNode("c0");
    List<Socket> sockets = new ArrayList<>();
    try {
      for (String nodeId : List.of("a0", "b0")) {
        int port = cluster.createConfig(nodeId).getPeerListenAddress().getPort();
        for (int index = 0; index < 65; index++) {
          sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
        }
      }
      writeValue("a0", "missed", List.of());
      cluster.startNode("c0");
      cluster.waitUntilWritable("c0");
      Socket newest = sockets.getLast();
      newest.setSoTimeout(100);
      assertThatThrownBy(() -> newest.getInputStream().read())
          .as("the newest silent connection is still open")
          .isInstanceOf(SocketTimeoutException.class);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private long writeValue(String nodeId, String value, List<String> option) throws Exception {
    List<Object> reply = runUntilAccepted(nodeId, List.of("CSET", "key", value), option);
    return Long.parseLong((String) reply.getFirst(), 16);
  }

  /** A node refuses requests briefly after a pause, which a busy machine can cause. */
  private List<Object> runUntilAccepted(String nodeId, List<String> command, List<String> option)
      throws Exception {
    List<String> arguments = new ArrayList<>(command);
    arguments.addAll(option);
    arguments.addAll(List.of("DEADLINE", DEADLINE_MILLIS));
    List<Object> replies = new ArrayList<>();
    TestCluster.waitUntil(
        nodeId + " accepts " + arguments,
        () -> {
          replies.add(runOnNewConnection(nodeId, arguments));
          return !String.valueOf(replies.getLast()).startsWith("-UNAVAILABLE");
        });
    return TestClient.castList(replies.getLast());
  }

  private Object runOnNewConnection(String nodeId, List<String> arguments) throws IOException {
    try (TestClient client = cluster.connectTo(nodeId)) {
      return client.runCommand(arguments.toArray(String[]::new));
    }
  }

  private static String createToken(String clusterId, long clock) {
    SessionToken token = new SessionToken(clusterId, 3);
    for (int regionIndex = 0; regionIndex < 3; regionIndex++) {
      token.mergeClock(regionIndex, clock);
    }
    return new String(token.encodeText(), US_ASCII);
  }

  private static long getWallNanos() {
    return TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
  }
}
