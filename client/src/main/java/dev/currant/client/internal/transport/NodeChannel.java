package dev.currant.client.internal.transport;

import dev.currant.client.PlaintextPasswords;
import dev.currant.client.internal.config.ClientSettings;
import dev.currant.client.internal.platform.IoThread;
import dev.currant.client.internal.platform.TcpSocket;
import dev.currant.client.internal.tls.TlsChannel;
import dev.currant.client.internal.tls.TlsConnector;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.ByteChannel;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking connection to one node, with TLS if that is configured. Owned by one I/O thread.
 */
public final class NodeChannel {
  /** Carries commands and replies, once {@link #finishHandshakes} has returned true. */
  public final ByteChannel stream;

  private final TcpSocket socket;
  private final @Nullable TlsChannel tlsChannel;

  /** Starts to connect, unless that would expose the password. */
  public NodeChannel(
      ClientSettings settings,
      IoThread thread,
      InetSocketAddress address,
      TcpSocket.Handler handler)
      throws IOException {
    if (address.isUnresolved()) {
      throw new UnknownHostException(address.getHostString());
    }
    TlsConnector connector = settings.tlsConnector();
    if (settings.login() != null && connector == null && !settings.allowsPlaintextPassword()) {
      PlaintextPasswords.requireLoopback(address);
    }
    socket = thread.openSocket(address, handler);
    try {
      tlsChannel =
          connector == null ? null : new TlsChannel(socket, connector.createEngine(address));
    } catch (IOException exception) {
      socket.close();
      throw exception;
    }
    stream = tlsChannel == null ? socket : tlsChannel;
  }

  /** Advances the TCP and TLS handshakes, and returns whether both are over. */
  public boolean finishHandshakes() throws IOException {
    if (!socket.finishConnect()) {
      return false;
    }
    boolean established = tlsChannel == null || tlsChannel.finishHandshake();
    updateInterest(/* hasOutput= */ false);
    return established;
  }

  /** Returns false if bytes that {@link #stream} has accepted still wait for the socket. */
  public boolean flushOutput() throws IOException {
    return tlsChannel == null || tlsChannel.flushOutput();
  }

  /** Returns whether {@link #stream} has input for which the socket will not become ready. */
  public boolean hasBufferedInput() {
    return tlsChannel != null && tlsChannel.hasBufferedInput();
  }

  /** See {@link TcpSocket#updateInterest}. */
  public void updateInterest(boolean hasOutput) {
    socket.updateInterest(hasOutput || (tlsChannel != null && tlsChannel.hasBufferedOutput()));
  }

  public void closeSocket() {
    try {
      socket.close();
    } catch (IOException exception) {
      System.getLogger(NodeChannel.class.getName())
          .log(System.Logger.Level.DEBUG, "closing the connection failed", exception);
    }
  }
}
