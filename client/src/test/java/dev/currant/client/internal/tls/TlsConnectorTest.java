package dev.currant.client.internal.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.KeyStore;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** node.p12 holds a self-signed certificate for node_a.test and node-a.test. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class TlsConnectorTest {
  private static SSLContext context;

  @BeforeAll
  static void createContext() throws Exception {
    char[] password = "test".toCharArray();
    KeyStore store = KeyStore.getInstance("PKCS12");
    try (InputStream input = TlsConnectorTest.class.getResourceAsStream("/node.p12")) {
      store.load(input, password);
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, password);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsHostsInCertificate(boolean usesEngine) throws Exception {
    for (String host : new String[] {"node-a.test", "node_a.test", "NODE_A.test"}) {
      assertThat(sendByte(context, host, usesEngine)).as(host).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsOtherHostsAndUntrustedCertificate(boolean usesEngine) {
    for (String host : new String[] {"node-b.test", "node_b.test", "node_a"}) {
      assertThatThrownBy(() -> sendByte(context, host, usesEngine))
          .isInstanceOf(SSLException.class)
          .hasMessageContaining(host);
    }
    assertThatThrownBy(() -> sendByte(SSLContext.getDefault(), "node_a.test", usesEngine))
        .isInstanceOf(SSLException.class);
  }

  /** Returns the byte that the server received. */
  private static int sendByte(SSLContext clientContext, String host, boolean usesEngine)
      throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    TlsConnector connector = new TlsConnector(clientContext);
    try (ServerSocket listener =
            context.getServerSocketFactory().createServerSocket(0, 1, loopback);
        SocketChannel channel = SocketChannel.open(listener.getLocalSocketAddress())) {
      CompletableFuture<Integer> received = CompletableFuture.supplyAsync(() -> readByte(listener));
      if (usesEngine) {
        InetSocketAddress address =
            InetSocketAddress.createUnresolved(host, listener.getLocalPort());
        channel.configureBlocking(false);
        TlsChannel tlsChannel = new TlsChannel(channel, connector.createEngine(address));
        while (!tlsChannel.finishHandshake()) {
          Thread.onSpinWait();
        }
        tlsChannel.write(ByteBuffer.wrap(new byte[] {1}));
      } else {
        connector.secureSocket(channel.socket(), host).getOutputStream().write(1);
      }
      return received.get();
    }
  }

  private static int readByte(ServerSocket listener) {
    try (Socket socket = listener.accept()) {
      return socket.getInputStream().read();
    } catch (IOException exception) {
      return -1;
    }
  }
}
