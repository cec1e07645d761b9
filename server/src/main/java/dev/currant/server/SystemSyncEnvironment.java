package dev.currant.server;

import dev.currant.server.config.Address;
import dev.currant.server.membership.TopologySync;
import dev.currant.server.security.PeerTls;
import dev.currant.storage.InitMarker;
import dev.currant.storage.NodeStorage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;

/** Runs a {@link TopologySync} on real sockets and files. */
record SystemSyncEnvironment(PeerTls tls, Path dataDirectory) implements TopologySync.Environment {
  @Override
  public Socket connectToNode(String nodeId, Address address, Duration timeout) throws IOException {
    Socket socket = tls.createForwardingSocket(nodeId);
    try {
      socket.connect(
          new InetSocketAddress(address.host(), address.port()), (int) timeout.toMillis());
      socket.setSoTimeout((int) timeout.toMillis());
      return socket;
    } catch (IOException exception) {
      socket.close();
      throw exception;
    }
  }

  @Override
  public void sleepFor(Duration duration) throws InterruptedException {
    Thread.sleep(duration);
  }

  @Override
  public boolean isDirectoryUnconfirmed() {
    return NodeStorage.isNewDirectory(dataDirectory) && !new InitMarker(dataDirectory).isPresent();
  }
}
