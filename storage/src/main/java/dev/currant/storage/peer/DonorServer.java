package dev.currant.storage.peer;

import dev.currant.storage.io.StorageThreads;
import dev.currant.storage.peer.FrameConnection.Frame;
import java.io.EOFException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.BufferUnderflowException;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts bulk connections and gives each a thread that answers its requests. */
final class DonorServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DonorServer.class);
  private static final int MAX_CONNECTION_COUNT = 64;
  private static final long HEARTBEAT_INTERVAL_NANOS = 200_000_000;

  /** Ends a connection whose peer is frozen, or whose request is stuck on this node's disk. */
  private static final int PROGRESS_TIMEOUT_MILLIS = 20_000;

  /** Closing resets the connection, so the peer first gets this long to read the reason. */
  private static final long ERROR_DELIVERY_NANOS = 500_000_000;

  private final Donor donor;
  private final boolean isReadReplica;
  private final StorageThreads threads;
  private final OpenConnections connections;
  private final ServerSocket serverSocket;

  DonorServer(PeerNetwork network, Donor donor, StorageThreads threads) throws IOException {
    this.donor = donor;
    this.isReadReplica = network.isReadReplica();
    this.threads = threads;
    connections = new OpenConnections(network);
    InetSocketAddress address = network.resolveAddress(network.localIndex());
    serverSocket = network.sockets().createServerSocket();
    try {
      serverSocket.setReuseAddress(true);
      serverSocket.bind(address);
    } catch (IOException error) {
      serverSocket.close();
      throw new BindException("cannot listen on peer address " + address + ": " + error);
    }
  }

  void startServer() {
    threads.startThread("donor-accept", this::runAcceptLoop);
    threads.startThread("donor-timeouts", this::runTimeoutLoop);
  }

  @Override
  public void close() throws IOException {
    connections.close();
    serverSocket.close();
  }

  private void runAcceptLoop() throws IOException {
    while (!threads.isStopping()) {
      try {
        Socket socket = serverSocket.accept();
        if (connections.getConnections().size() >= MAX_CONNECTION_COUNT
            && !closeOldestSilentConnection()) {
          socket.close();
        } else {
          FrameConnection connection = connections.addSocket(socket);
          threads.startThread("donor", () -> serveConnection(connection));
        }
      } catch (IOException error) {
        if (threads.sleepUnlessStopping(HEARTBEAT_INTERVAL_NANOS)) {
          LOG.warn("Cannot accept a peer connection: {}", error.toString());
        }
      }
    }
  }

  /** Keeps connections that never complete a TLS handshake from locking the peers out. */
  private boolean closeOldestSilentConnection() {
    Optional<FrameConnection> oldest =
        connections.getConnections().stream()
            .filter(connection -> !connection.hasReceivedFrame())
            .min(Comparator.comparingLong(FrameConnection::getLastProgressNanos));
    oldest.ifPresent(connections::closeConnection);
    return oldest.isPresent();
  }

  private void runTimeoutLoop() throws IOException {
    while (threads.sleepUnlessStopping(5 * HEARTBEAT_INTERVAL_NANOS)) {
      connections.closeStalledConnections(PROGRESS_TIMEOUT_MILLIS * 1_000_000L);
    }
  }

  private void serveConnection(FrameConnection connection) throws IOException {
    AtomicBoolean finished = new AtomicBoolean();
    try {
      connection.configureSocket(PROGRESS_TIMEOUT_MILLIS);
      Frame request = connection.receiveFrame();
      threads.startThread("donor-heartbeat", () -> sendHeartbeats(connection, finished));
      while (true) {
        if (isReadReplica && request.type() != FrameType.BATCH) {
          throw new ProtocolException(
              "a read replica is not a donor, and refuses " + request.type());
        }
        donor.answerRequest(request, connection);
        request = connection.receiveFrame();
      }
    } catch (EOFException error) {
      LOG.debug("A peer closed its connection");
    } catch (ProtocolException | BufferUnderflowException error) {
      LOG.warn("Refused a peer's request: {}", error.toString());
      reportError(connection, error);
    } catch (IOException error) {
      LOG.debug("A transfer to a peer ended", error);
      reportError(connection, error);
    } finally {
      finished.set(true);
      donor.recordDisconnection(connection);
      connections.closeConnection(connection);
    }
  }

  private void sendHeartbeats(FrameConnection connection, AtomicBoolean finished) {
    try {
      while (threads.sleepUnlessStopping(HEARTBEAT_INTERVAL_NANOS) && !finished.get()) {
        connection.sendNumbers(FrameType.HEARTBEAT);
      }
    } catch (IOException error) {
      LOG.debug("A heartbeat failed", error);
    }
  }

  private void reportError(FrameConnection connection, Exception cause) {
    try {
      connection.sendError(cause);
      threads.sleepUnlessStopping(ERROR_DELIVERY_NANOS);
    } catch (IOException error) {
      LOG.debug("The peer is gone before its error reply", error);
    }
  }
}
