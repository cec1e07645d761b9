package dev.currant.cluster.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connects to a listener on one of this machine's addresses other than loopback. */
final class PlaintextPasswordTest {
  private static final String AUTH_COMMAND = "*2\r\n$4\r\nAUTH\r\n$6\r\nsecret\r\n";

  private ServerSocketChannel listener;
  private Address address;

  @BeforeEach
  void openListener() throws IOException {
    InetAddress host =
        NetworkInterface.networkInterfaces()
            .flatMap(NetworkInterface::inetAddresses)
            .filter(other -> other instanceof Inet4Address && !other.isLoopbackAddress())
            .findFirst()
            .orElseGet(() -> abort("the machine has only loopback addresses"));
    listener = ServerSocketChannel.open().bind(new InetSocketAddress(host, 0));
    address = new Address(host.getHostAddress(), listener.socket().getLocalPort());
  }

  @AfterEach
  void closeListener() throws IOException {
    if (listener != null) {
      listener.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNoPasswordByDefault(boolean usesJavaClient) throws IOException {
    assertThat(describeFailure(new ClientCredentials("secret", null), usesJavaClient))
        .contains("unencrypted", "--ca-file", "--no-tls")
        .doesNotContain("secret");
    listener.configureBlocking(false);
    assertThat(listener.accept()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsPasswordWhenAllowed(boolean usesJavaClient) throws IOException {
    CompletableFuture<String> failure =
        CompletableFuture.supplyAsync(
            () -> describeFailure(new ClientCredentials("secret", null, true), usesJavaClient));
    try (Socket socket = listener.accept().socket()) {
      assertThat(socket.getInputStream().readNBytes(AUTH_COMMAND.length()))
          .isEqualTo(AUTH_COMMAND.getBytes(UTF_8));
    }
    assertThat(failure.join()).doesNotContain("unencrypted");
  }

  private String describeFailure(ClientCredentials credentials, boolean usesJavaClient) {
    if (!usesJavaClient) {
      return NodeProbe.probeNode("a0", address, credentials).detail();
    }
    ClientConfig config =
        credentials
            .configureClient(ClientConfig.createBuilder().addSeed(address.toString()))
            .build();
    return catchThrowable(() -> CurrantClient.connect(config)).getMessage();
  }
}
