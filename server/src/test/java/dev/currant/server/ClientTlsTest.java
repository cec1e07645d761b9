package dev.currant.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.ConfigText;
import dev.currant.server.security.SecretFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    byte[] pemBytes =
        ConfigText.readText(directory.resolve("ca.crt")).replace(" \r", "").getBytes(UTF_8);
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forClient().trustManager(new ByteArrayInputStream(pemBytes)).build();
    return (SSLSocket)
        context.context().getSocketFactory().createSocket("127.0.0.1", cluster.getPort("a0"));
  }
}
