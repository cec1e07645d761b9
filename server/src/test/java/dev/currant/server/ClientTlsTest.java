package dev.currant.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.ConfigText;
import dev.currant.server.security.SecretFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two shards of one node each, with client TLS that is optional and all three passwords. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ClientTlsTest {
  private Path directory;
  @AutoClose private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    this.directory = directory;
    SecretFiles.createClusterSecrets(directory, true);
    Path caFile = directory.resolve("ca.crt");
    Files.writeString(caFile, "\uFEFF" + Files.readString(caFile).replace("\n", " \r\n") + "\r\n");
    cluster = new TestCluster(directory, List.of("a"), 2, createSettings("tls_required", "false"));
    cluster.startNode("a0");
    cluster.startNode("a1");
    for (String nodeId : List.of("a0", "a1")) {
      try (TestClient client = cluster.connectTo(nodeId)) {
        authenticateClient(client, "client");
        TestCluster.waitUntil(nodeId + " serves", () -> client.getText("PING").equals("PONG"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void handshakeDoesNotReplaceThePassword(String protocol) throws Exception {
    SSLSocket socket = openTlsSocket();
    socket.setEnabledProtocols(new String[] {protocol});
    try (TestClient client = new TestClient(socket)) {
      assertThat(client.getText("GET", "k")).startsWith("-NOAUTH ");
      authenticateClient(client, "client");
      String forwardedKey = cluster.findKey(protocol, 1);
      client.getList("CSET", forwardedKey, "v", "DEADLINE", "20000");
      assertThat(client.getList("CGET", forwardedKey, "DEADLINE", "20000")).startsWith("v");
    }
  }

  @Test
  void clientThatNamesTheForwardingServiceIsRefused() throws Exception {
    SSLSocket socket = openTlsSocket();
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"currant-forward/a0"});
    socket.setSSLParameters(parameters);
    try (TestClient client = new TestClient(socket)) {
      assertThatThrownBy(() -> client.runCommand("GET", "k")).isInstanceOf(SSLException.class);
    }
  }

  @Test
  void writeWhoseClientTimedOutAndSentCloseNotifyIsRefused() throws Exception {
    String key = cluster.findKey("abandoned", 0);
    try (TestClient client = new TestClient(openTlsSocket())) {
      authenticateClient(client, "client");
      TestCluster.waitUntil("a0 writes", () -> client.getText("SET", key, "before").equals("OK"));
      CompletableFuture<Void> stallEnd =
          NodeFaultTest.stallIoThreads(cluster.getNode("a0").getIoThreads());
      try {
        client.sendCommand("SET", key, "abandoned");
        Thread.sleep(60);
        client.shutDownOutput();
      } finally {
        stallEnd.complete(null);
      }
      assertThat((String) client.readReply()).startsWith("-UNAVAILABLE");
    }
    // On a busy machine, the stall may have been long enough to refuse the next test's writes.
    try (TestClient client = cluster.connectTo("a0")) {
      authenticateClient(client, "client");
      TestCluster.waitUntil(
          "writes resume", () -> client.getText("SET", key, "after").equals("OK"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void repliesBeyondTheSocketBuffersArriveInOrder(String protocol) throws Exception {
    SSLSocket socket = openTlsSocket();
    socket.setEnabledProtocols(new String[] {protocol});
    String key = cluster.findKey("large" + protocol, 0);
    byte[] valueBytes = new byte[300_000];
    new SplittableRandom(1).nextBytes(valueBytes);
    String value = new String(valueBytes, ISO_8859_1);
    try (TestClient client = new TestClient(socket)) {
      authenticateClient(client, "client");
      TestCluster.waitUntil("a0 writes", () -> client.getText("SET", key, value).equals("OK"));
      for (int index = 0; index < 40; index++) {
        client.sendCommand("GET", key);
        client.sendCommand("ECHO", "reply" + index);
      }
      client.sendCommand("QUIT");
      for (int index = 0; index < 40; index++) {
        assertThat(client.readReplies(2)).containsExactly(value, "reply" + index);
      }
      assertThat(client.readReply()).isEqualTo("OK");
      assertThatThrownBy(client::readReply).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void connectionSurvivesKeyUpdates() throws Exception {
    SSLSocket socket = openTlsSocket();
    try (TestClient client = new TestClient(socket)) {
      authenticateClient(client, "client");
      for (int index = 0; index < 3; index++) {
        socket.startHandshake();
        assertThat(client.getText("ECHO", "reply" + index)).isEqualTo("reply" + index);
      }
    }
  }

  @Test
  void commandsThatArriveWithTheEndOfTheHandshakeAndTheFinAreAnswered() throws Exception {
    BufferingSocket transport = new BufferingSocket(cluster.getPort("a0"));
    try (TestClient client = new TestClient(wrapSocket(transport))) {
      client.sendCommand("GET", "k");
      client.shutDownOutput();
      assertThat((String) client.readReply()).startsWith("-NOAUTH ");
      assertThatThrownBy(client::readReply).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void corruptRecordClosesOnlyItsConnection() throws Exception {
    Socket transport = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort("a0"));
    try (TestClient client = new TestClient(wrapSocket(transport));
        TestClient otherClient = new TestClient(openTlsSocket())) {
      authenticateClient(client, "client");
      authenticateClient(otherClient, "client");
      transport.getOutputStream().write(Arrays.copyOf(new byte[] {23, 3, 3, 0, 32}, 5 + 32));
      assertThatThrownBy(client::readReply).hasMessageContaining("bad_record_mac");
      assertThat(otherClient.getText("ECHO", "reply")).isEqualTo("reply");
    }
  }

  @Test
  void passwordSelectsTheRole() throws Exception {
    try (TestClient client = new TestClient(openTlsSocket())) {
      authenticateClient(client, "read-only");
      for (String command :
          List.of(
              "SET k v",
              "MSET k v",
              "DEL k",
              "UNLINK k",
              "CSET k v",
              "CDEL k",
              "CMSET 1 k v",
              "DIGEST",
              "MERGETOPOLOGY {}",
              "FORCERECOVERY")) {
        assertThat(client.getText(command.split(" ", -1))).startsWith("-NOPERM ");
        assertThat((String) client.getList(("TAG 1 " + command).split(" ", -1)).getLast())
            .startsWith("-NOPERM ");
      }
      assertThat(client.getList("CGET", "k", "DEADLINE", "20000").getFirst()).isNull();
      authenticateClient(client, "client");
      assertThat(client.getText("DIGEST")).doesNotStartWith("-");
      assertThat(client.getText("FORCERECOVERY")).startsWith("-NOPERM ").contains("admin");
      assertThat(client.getText("MERGETOPOLOGY", "{}")).startsWith("-NOPERM ").contains("admin");
      authenticateClient(client, "admin");
      assertThat(client.getText("MERGETOPOLOGY", "{}")).contains("lacks the field");
      assertThat(client.getText("FORCERECOVERY")).contains("only while the node is recovering");
    }
  }

  @Test
  void excessConnectionGetsBusyInItsOwnProtocol() throws Exception {
    try (TestCluster full =
        new TestCluster(directory, List.of("c"), 1, createSettings("max_connections", "1"))) {
      full.startNode("c0");
      try (TestClient first =
          new TestClient(
              wrapSocket(new Socket(InetAddress.getLoopbackAddress(), full.getPort("c0"))))) {
        authenticateClient(first, "client");
        try (TestClient tlsClient =
                new TestClient(
                    wrapSocket(new Socket(InetAddress.getLoopbackAddress(), full.getPort("c0"))));
            TestClient plaintextClient = full.connectTo("c0")) {
          for (TestClient client : List.of(tlsClient, plaintextClient)) {
            assertThat(client.getText("PING")).isEqualTo("-BUSY max_connections is 1");
            assertThatThrownBy(client::readReply).isInstanceOf(IOException.class);
          }
        }
      }
    }
  }

  @Test
  void invalidTlsSettingsStopTheNode(@TempDir Path otherDirectory) throws IOException {
    SecretFiles.createClusterSecrets(otherDirectory, true);
    assertRefused("tls_key_file", otherDirectory.resolve("ca.key"), "is not the key of");
    assertRefused("tls_key_file", directory.resolve("ca.crt"), "no unencrypted PEM private key");
    assertRefused("tls_ca_file", directory.resolve("admin.password"), "no PEM certificate");
    assertRefused("tls_key_file", "none", "exactly one of");
    assertRefused("tls_certificate_file", directory.resolve("ca.crt"), "exactly one of");
    assertRefused("client_password_file", "none", "needs client_password_file");
    assertRefused("read_only_password_file", directory.resolve("admin.password"), "same content");
  }

  private void assertRefused(String name, Object value, String expectedMessage) throws IOException {
    try (TestCluster refused =
        new TestCluster(directory, List.of("b"), 1, createSettings(name, value.toString()))) {
      assertThatThrownBy(() -> refused.startNode("b0"))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining(expectedMessage);
    }
  }

  private Map<String, String> createSettings(String name, String value) {
    Map<String, String> settings = new HashMap<>();
    SecretFiles.getFileNames(true)
        .forEach(
            (setting, file) -> settings.put(setting.getName(), directory.resolve(file).toString()));
    settings.put(name, value);
    return settings;
  }

  private void authenticateClient(TestClient client, String passwordName) throws IOException {
    String password = SecretFiles.readPassword(directory.resolve(passwordName + ".password"));
    assertThat(client.getText("AUTH", password)).isEqualTo("OK");
  }

  private SSLSocket openTlsSocket() throws IOException {
    return wrapSocket(new Socket(InetAddress.getLoopbackAddress(), cluster.getPort("a0")));
  }

  private SSLSocket wrapSocket(Socket transport) throws IOException {
    byte[] pemBytes =
        ConfigText.readText(directory.resolve("ca.crt")).replace(" \r", "").getBytes(UTF_8);
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(new ByteArrayInputStream(pemBytes))
                .build();
    return (SSLSocket)
        context
            .context()
            .getSocketFactory()
            .createSocket(transport, "127.0.0.1", transport.getPort(), true);
  }

  /** Sends nothing until it reads or shuts its output down, so that records share a segment. */
  private static final class BufferingSocket extends Socket {
    private final ByteArrayOutputStream unsentBytes = new ByteArrayOutputStream();

    BufferingSocket(int port) throws IOException {
      super(InetAddress.getLoopbackAddress(), port);
    }

    @Override
    public OutputStream getOutputStream() {
      return unsentBytes;
    }

    @Override
    public InputStream getInputStream() throws IOException {
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
          if (available() == 0) {
            sendBytes();
          }
          return super.read(target, offset, length);
        }
      };
    }

    @Override
    public void shutdownOutput() throws IOException {
      sendBytes();
      super.shutdownOutput();
    }

    private void sendBytes() throws IOException {
      if (unsentBytes.size() > 0) {
        unsentBytes.writeTo(super.getOutputStream());
        unsentBytes.reset();
      }
    }
  }
}
