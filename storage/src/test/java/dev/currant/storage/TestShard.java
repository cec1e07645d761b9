package dev.currant.storage;

import dev.currant.protocol.Versions;
import dev.currant.storage.peer.PeerNetwork;
import dev.currant.storage.peer.PeerSockets;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Three nodes on loopback, whose outgoing connections can be cut after a number of bytes. */
final class TestShard implements AutoCloseable, PeerSockets {
  static final long FINGERPRINT = 42;

  final AtomicLong clock = new AtomicLong(Versions.FIRST_LIVE_VERSION);
  final AtomicLong receivableBytes = new AtomicLong(Long.MAX_VALUE);
  final List<TestNode> nodes = new ArrayList<>();
  final List<InetSocketAddress> addresses = new ArrayList<>();

  TestShard(Path root) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket first = new ServerSocket(0, 1, loopback);
        ServerSocket second = new ServerSocket(0, 1, loopback);
        ServerSocket third = new ServerSocket(0, 1, loopback)) {
      for (ServerSocket socket : List.of(first, second, third)) {
        nodes.add(new TestNode(root, "node" + nodes.size(), clock));
        addresses.add(new InetSocketAddress(loopback, socket.getLocalPort()));
      }
    }
  }

  /** Starts a node, or restarts it if it is running. */
  TestNode startNode(int index) throws IOException {
    TestNode node = nodes.get(index);
    node.close();
    node.openStorage();
    node.joinNetwork(new PeerNetwork(index, addresses, FINGERPRINT, this));
    return node;
  }

  @Override
  public Socket createSocket(int replicaIndex) {
    return new Socket() {
      @Override
      public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = in.read(buffer, offset, length);
            if (receivableBytes.addAndGet(-count) < 0) {
              throw new IOException("the link was cut");
            }
            return count;
          }
        };
      }
    };
  }

  @Override
  public ServerSocket createServerSocket() throws IOException {
    return PLAIN.createServerSocket();
  }

  @Override
  public void close() {
    nodes.forEach(TestNode::close);
  }
}
