package dev.currant.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.storage.peer.PeerSockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PeerTlsTest {
  private static final int REQUEST_BYTE = 7;
  private static final int TIMEOUT_MILLIS = 30_000;

  private final ClusterSecret secret = new ClusterSecret(SecretFiles.createRandomKey());
  private final ClusterSecret otherSecret = new ClusterSecret(SecretFiles.createRandomKey());

  @Test
  void nodeWithTheSecretIsAccepted() throws Exception {
    assertThat(isDeliveredToB0(createSockets(secret, "a0").createSocket(1))).isTrue();
  }

  /** An expected failure of bug 1740: the topology has no node of this id. */
  @Test
  void knownIssueRemovedNodeIsAcceptedUntilTheSecretIsRotated() throws Exception {
    assertThat(isDeliveredToB0(createSockets(secret, "a0-r1").createSocket(1))).isTrue();
  }

  @Test
  void serverWithAnotherSecretGetsNoData() throws Exception {
    assertThat(isDeliveredToB0(createSockets(otherSecret, "a0").createSocket(1))).isFalse();
  }

  @Test
  void connectionMeantForAnotherNodeIsRefused() throws Exception {
    assertThat(isDeliveredToB0(createSockets(secret, "a0").createSocket(2))).isFalse();
  }

  @Test
  void clientNeedsACertificateOfTheSameSecret() throws Exception {
    assertThat(
            isDeliveredToB0(
                createClient(new PeerKeyManager(secret, PeerKeyManager.createKeyPair()))))
        .isTrue();
    assertThat(
            isDeliveredToB0(
                createClient(new PeerKeyManager(otherSecret, PeerKeyManager.createKeyPair()))))
        .isFalse();
    assertThat(isDeliveredToB0(createClient())).isFalse();
    assertThat(isDeliveredToB0(new Socket())).isFalse();
  }

  @Test
  void retiredSecretLosesItsConnectionAndItsSessionTicket() throws Exception {
    PeerTls serverTls = new PeerTls(List.of(secret, otherSecret), "b0", Runnable::run);
    PeerSockets clientSockets = createSockets(secret, "a0");
    try (ServerSocket server = serverTls.createBulkSockets(List.of()).createServerSocket()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      FutureTask<Integer> firstRead = startEchoClient(clientSockets.createSocket(1), server);
      try (Socket accepted = server.accept()) {
        accepted.setSoTimeout(TIMEOUT_MILLIS);
        accepted.getOutputStream().write(REQUEST_BYTE);
        assertThat(accepted.getInputStream().read()).isEqualTo(REQUEST_BYTE);
        serverTls.updateSecrets(List.of(otherSecret));
        assertThat(firstRead.get()).isEqualTo(-1);
      }
      var _ = startEchoClient(clientSockets.createSocket(1), server);
      try (Socket accepted = server.accept()) {
        assertThatThrownBy(() -> accepted.getOutputStream().write(REQUEST_BYTE))
            .isInstanceOf(IOException.class);
      }
    }
  }

  /** Bug 1742. A client that cancels has received only the ServerHello. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handshakeThatTheClientCancelsVerifiesNoPeer(boolean cancels) {
    SslHandler serverHandler =
        new PeerTls(List.of(secret), "b0", Runnable::run).createForwardingServer();
    EmbeddedChannel server = new EmbeddedChannel(serverHandler);
    EmbeddedChannel client =
        new EmbeddedChannel(
            new PeerTls(List.of(secret), "a0", Runnable::run).createForwardingClient("b0"));
    deliverRecords(client, server);
    if (cancels) {
      ByteBuf flight = server.readOutbound();
      // A record has a header of 5 bytes, which ends with its length.
      client.writeInbound(flight.slice(0, 5 + flight.getUnsignedShort(3)));
      client.runPendingTasks();
      var _ = client.close();
    } else {
      deliverRecords(server, client);
    }
    deliverRecords(client, server);

    assertThat(serverHandler.handshakeFuture().isDone()).isTrue();
    assertThat(PeerTls.hasVerifiedPeer(serverHandler)).isEqualTo(!cancels);
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
  }

  private static void deliverRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
    for (Object data = sender.readOutbound(); data != null; data = sender.readOutbound()) {
      receiver.writeInbound(data);
      receiver.runPendingTasks();
    }
  }

  /** Echoes one byte, and then reads another. */
  private static FutureTask<Integer> startEchoClient(Socket client, ServerSocket server)
      throws IOException {
    client.connect(server.getLocalSocketAddress());
    FutureTask<Integer> task =
        new FutureTask<>(
            () -> {
              try (client) {
                client.setSoTimeout(TIMEOUT_MILLIS);
                client.getOutputStream().write(client.getInputStream().read());
                return client.getInputStream().read();
              }
            });
    Thread.ofPlatform().start(task);
    return task;
  }

  /** Returns a client that trusts the server, so that only the server's check can refuse it. */
  private Socket createClient(KeyManager... keyManagers) throws Exception {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keyManagers, new TrustManager[] {new PeerTrustManager(List.of(secret))}, null);
    return context.getSocketFactory().createSocket();
  }

  private static PeerSockets createSockets(ClusterSecret nodeSecret, String nodeId) {
    return new PeerTls(List.of(nodeSecret), nodeId, Runnable::run)
        .createBulkSockets(List.of("a0", "b0", "c0"));
  }

  private boolean isDeliveredToB0(Socket client) throws Exception {
    try (ServerSocket server = createSockets(secret, "b0").createServerSocket()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      client.connect(server.getLocalSocketAddress());
      FutureTask<Integer> request =
          new FutureTask<>(
              () -> {
                try (client) {
                  client.setSoTimeout(TIMEOUT_MILLIS);
                  client.getOutputStream().write(new byte[] {REQUEST_BYTE, 0, 0, 0, 0, 0});
                  return client.getInputStream().read();
                }
              });
      Thread.ofPlatform().start(request);
      try (Socket accepted = server.accept()) {
        accepted.setSoTimeout(TIMEOUT_MILLIS);
        return accepted.getInputStream().read() == REQUEST_BYTE;
      } catch (IOException refused) {
        return false;
      }
    }
  }
}
