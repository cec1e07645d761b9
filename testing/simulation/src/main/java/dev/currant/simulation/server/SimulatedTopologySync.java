package dev.currant.simulation.server;

import dev.currant.server.RequestServer;
import dev.currant.server.config.Address;
import dev.currant.server.membership.TopologySync;
import dev.currant.simulation.tcp.TcpHost;
import dev.currant.simulation.tcp.TcpSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.function.IntSupplier;

/** Runs the real {@link TopologySync}, whose calls block, as a coroutine of a server process. */
final class SimulatedTopologySync implements TopologySync.Environment {
  private final TcpHost host;
  private final Coroutine coroutine;

  SimulatedTopologySync(
      ServerThreads threads, TcpHost host, RequestServer server, IntSupplier silentPeerMasks) {
    this.host = host;
    this.coroutine = new Coroutine(threads.createEventLoop(/* preemptible= */ false));
    TopologySync sync =
        new TopologySync(
            server.getServices().membership(),
            server.getServices().getFeatureLevel(),
            this,
            threads,
            threads.context.random().split(),
            silentPeerMasks,
            server::takeOutdatedTopologyFlag);
    coroutine.startBody(sync::runExchanges);
  }

  void stopExchanges() {
    coroutine.stopBody();
  }

  @Override
  public Socket connectToNode(String nodeId, Address address, Duration timeout) {
    TcpSocket socket =
        host.connect(new InetSocketAddress(InetAddress.ofLiteral(address.host()), address.port()));
    return new BlockingSocket(socket, coroutine, timeout.toNanos());
  }

  @Override
  public void sleepFor(Duration duration) {
    var _ = coroutine.awaitCondition(() -> false, duration.toNanos());
  }

  /** A simulated replica opens its disk without waiting for the topology. */
  @Override
  public boolean isDirectoryUnconfirmed() {
    return false;
  }
}
