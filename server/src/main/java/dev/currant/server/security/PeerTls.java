package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.storage.peer.PeerSockets;
import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS 1.3 with mutual authentication for the TCP connections among nodes. The ALPN protocol names
 * the service and the accepting node, so a connection that was redirected to another node or port
 * fails its handshake. Thread-safe.
 */
public final class PeerTls {
  private static final Logger LOG = LoggerFactory.getLogger(PeerTls.class);
  private static final String BULK_SERVICE = "currant-bulk/";
  private static final String FORWARD_SERVICE = "currant-forward/";

  /** A new context refuses the session tickets of the last, which skip the certificates. */
  private record State(List<ClusterSecret> secrets, SSLContext context, String signatureHex) {}

  /** The same under every secret, so that a new signature applies to open connections. */
  private final KeyPair keyPair;

  private final Set<Runnable> signatureListeners = ConcurrentHashMap.newKeySet();

  /** The TCP sockets of the accepted bulk connections. */
  private final Map<Socket, Login.NodeLogin> loginsBySocket = new ConcurrentHashMap<>();

  private volatile State state;
  private final String localNodeId;
  private final Executor handshakeExecutor;

  /** {@code handshakeExecutor} keeps public-key operations off the event loops. */
  public PeerTls(List<ClusterSecret> secrets, String localNodeId, Executor handshakeExecutor) {
    this.localNodeId = localNodeId;
    this.handshakeExecutor = handshakeExecutor;
    try {
      keyPair = PeerKeyManager.createKeyPair();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK does not provide P-256", exception);
    }
    state = createState(secrets, keyPair);
  }

  /** Signs with the first secret from now on, and closes the bulk connections of removed ones. */
  public void updateSecrets(List<ClusterSecret> secrets) {
    if (!secrets.equals(state.secrets)) {
      state = createState(secrets, keyPair);
      signatureListeners.forEach(Runnable::run);
      closeRevokedSockets();
    }
  }

  /** Returns the signature of this node's certificate, for {@link Login.NodeLogin}. */
  public String getSignatureHex() {
    return state.signatureHex;
  }

  /** Runs {@code listener} whenever the signature may have changed, until the result is run. */
  public Runnable addSignatureListener(Runnable listener) {
    signatureListeners.add(listener);
    return () -> signatureListeners.remove(listener);
  }

  /**
   * Returns whether a ClientHello names the forwarding service. This only selects the handshake,
   * which then authenticates the sender.
   */
  public static boolean isForwardingHello(ByteBuf clientHello) {
    return clientHello.toString(ISO_8859_1).contains(FORWARD_SERVICE);
  }

  /** Returns the handler of a connection that forwards requests to {@code targetNodeId}. */
  public SslHandler createForwardingClient(String targetNodeId) {
    return createHandler(true, targetNodeId);
  }

  /** Returns an unconnected blocking socket for the client port of {@code targetNodeId}. */
  public Socket createForwardingSocket(String targetNodeId) throws IOException {
    return createClientSocket(FORWARD_SERVICE + targetNodeId);
  }

  public SslHandler createForwardingServer() {
    return createHandler(false, localNodeId);
  }

  /**
   * Returns whether the handshake has verified the peer's certificate. Netty also reports success
   * for one that the peer has cancelled, after which the connection carries no data.
   */
  public static boolean hasVerifiedPeer(SslHandler handler) {
    try {
      return handler.handshakeFuture().isSuccess()
          && handler.engine().getSession().getPeerCertificates().length > 0;
    } catch (SSLPeerUnverifiedException exception) {
      return false;
    }
  }

  /** Returns the sockets of bulk transfers, given a live list of the node ids by replica index. */
  public PeerSockets createBulkSockets(List<String> nodeIds) {
    return new PeerSockets() {
      @Override
      public Socket createSocket(int replicaIndex) throws IOException {
        return createClientSocket(BULK_SERVICE + nodeIds.get(replicaIndex));
      }

      @Override
      public ServerSocket createServerSocket() throws IOException {
        return new ServerSocket() {
          @Override
          public Socket accept() throws IOException {
            return secureAcceptedSocket(super.accept());
          }
        };
      }

      @Override
      public String getIdentity() {
        return getSignatureHex();
      }
    };
  }

  private Socket secureAcceptedSocket(Socket tcpSocket) throws IOException {
    SSLSocket socket =
        (SSLSocket)
            state
                .context
                .getSocketFactory()
                .createSocket(tcpSocket, /* consumed= */ null, /* autoClose= */ true);
    socket.setSSLParameters(createParameters(BULK_SERVICE + localNodeId));
    socket.addHandshakeCompletedListener(
        event -> {
          loginsBySocket.put(tcpSocket, Login.NodeLogin.readSession(event.getSession()));
          closeRevokedSockets();
        });
    return socket;
  }

  private void closeRevokedSockets() {
    loginsBySocket.forEach(
        (socket, login) -> {
          if (socket.isClosed() || login.findSecret(state.secrets) == null) {
            loginsBySocket.remove(socket);
            try {
              socket.close();
            } catch (IOException exception) {
              LOG.debug("closing {} failed", socket, exception);
            }
          }
        });
  }

  private static State createState(List<ClusterSecret> secrets, KeyPair keyPair) {
    try {
      PeerKeyManager keyManager = new PeerKeyManager(secrets.getFirst(), keyPair);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          new KeyManager[] {keyManager}, new TrustManager[] {new PeerTrustManager(secrets)}, null);
      return new State(secrets, context, keyManager.getSignatureHex());
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK does not provide TLS 1.3 with P-256", exception);
    }
  }

  private Socket createClientSocket(String applicationProtocol) throws IOException {
    SSLSocket socket = (SSLSocket) state.context.getSocketFactory().createSocket();
    socket.setSSLParameters(createParameters(applicationProtocol));
    return socket;
  }

  private SslHandler createHandler(boolean isClient, String acceptingNodeId) {
    SSLEngine engine = state.context.createSSLEngine();
    engine.setUseClientMode(isClient);
    engine.setSSLParameters(createParameters(FORWARD_SERVICE + acceptingNodeId));
    return new SslHandler(engine, handshakeExecutor);
  }

  private static SSLParameters createParameters(String applicationProtocol) {
    SSLParameters parameters =
        new SSLParameters(new String[] {"TLS_AES_256_GCM_SHA384"}, new String[] {"TLSv1.3"});
    parameters.setNeedClientAuth(true);
    parameters.setNamedGroups(new String[] {"x25519"});
    parameters.setSignatureSchemes(new String[] {"ecdsa_secp256r1_sha256"});
    parameters.setApplicationProtocols(new String[] {applicationProtocol});
    return parameters;
  }
}
