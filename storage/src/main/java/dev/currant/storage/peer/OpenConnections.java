package dev.currant.storage.peer;

import java.io.IOException;
import java.net.Socket;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Connections that another thread may have to close, to unblock their users. Thread-safe. */
final class OpenConnections implements AutoCloseable {
  private final PeerNetwork network;
  private final Set<FrameConnection> connections = new HashSet<>();
  private final long transferId = new SecureRandom().nextLong();
  private volatile boolean closed;

  OpenConnections(PeerNetwork network) {
    this.network = network;
  }

  /** Identifies the requests on these connections to a donor, which keeps its log for them. */
  long getTransferId() {
    return transferId;
  }

  FrameConnection connectToPeer(int replicaIndex) throws IOException {
    FrameConnection connection = addSocket(network.sockets().createSocket(replicaIndex));
    try {
      connection.connectToPeer(network, replicaIndex);
      return connection;
    } catch (IOException error) {
      closeConnection(connection);
      throw error;
    }
  }

  synchronized FrameConnection addSocket(Socket socket) throws IOException {
    if (closed) {
      socket.close();
    }
    requireOpen();
    FrameConnection connection =
        new FrameConnection(
            socket, network.fingerprint(), network.shardIdentity(), network.featureLevel());
    connections.add(connection);
    return connection;
  }

  synchronized List<FrameConnection> getConnections() {
    return List.copyOf(connections);
  }

  synchronized void closeConnection(FrameConnection connection) {
    connections.remove(connection);
    connection.close();
  }

  void closeStalledConnections(long timeoutNanos) {
    for (FrameConnection connection : getConnections()) {
      if (System.nanoTime() - connection.getLastProgressNanos() > timeoutNanos) {
        closeConnection(connection);
      }
    }
  }

  void requireOpen() throws IOException {
    if (closed) {
      throw new IOException("the transfer was cancelled");
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    getConnections().forEach(this::closeConnection);
  }
}
