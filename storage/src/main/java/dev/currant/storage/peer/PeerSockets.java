package dev.currant.storage.peer;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import javax.net.ServerSocketFactory;
import javax.net.SocketFactory;

/**
 * Creates the sockets of bulk transfers. For TLS, return and accept {@code SSLSocket}s; the
 * handshake then runs within the usual timeouts.
 */
public interface PeerSockets {
  PeerSockets PLAIN =
      new PeerSockets() {
        @Override
        public Socket createSocket(int replicaIndex) throws IOException {
          return SocketFactory.getDefault().createSocket();
        }

        @Override
        public ServerSocket createServerSocket() throws IOException {
          return ServerSocketFactory.getDefault().createServerSocket();
        }
      };

  /** Returns an unconnected socket for a connection to the replica at {@code replicaIndex}. */
  Socket createSocket(int replicaIndex) throws IOException;

  /** Returns an unbound server socket. */
  ServerSocket createServerSocket() throws IOException;

  /** Changes when new sockets authenticate differently. Peers will then close the earlier ones. */
  default String getIdentity() {
    return "";
  }
}
