package dev.currant.server;

import dev.currant.server.command.NodeServices;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Topology;
import dev.currant.server.io.IoThread;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Feeds a voter's {@link HandbackFence}. Its thread sleeps while the fence is disabled. */
final class HandbackMonitor implements AutoCloseable {
  private static final long CHECK_INTERVAL_NANOS = 25_000_000;

  private final NodeServices services;
  private final List<IoThread> ioThreads;
  private final MonitorThread thread = new MonitorThread("currant-handback", this::runCheck);

  HandbackMonitor(NodeServices services, List<IoThread> ioThreads) {
    this.services = services;
    this.ioThreads = ioThreads;
    updateConfig(services.config());
    services.membership().addListener(this::updateConfig);
    thread.startThread();
  }

  @Override
  public void close() {
    thread.close();
  }

  private void updateConfig(NodeConfig config) {
    Topology.Node node = config.getNode();
    boolean hasReadReplica =
        config.getTopology().getPeers(node).values().stream()
            .anyMatch(peer -> peer.isReadReplica() && peer.region().equals(node.region()));
    services
        .handbackFence()
        .setEnabled(hasReadReplica, services.isPreferred(), services.clock().getMonotonicNanos());
    thread.unparkThread();
  }

  private void runCheck() {
    if (services.handbackFence().isEnabled()) {
      long startNanos = services.clock().getMonotonicNanos();
      ioThreads.stream()
          .map(ioThread -> CompletableFuture.runAsync(() -> {}, ioThread.getEventLoop()))
          .toList()
          .forEach(CompletableFuture::join);
      services
          .handbackFence()
          .recordCheck(services.isPreferred(), startNanos, services.clock().getMonotonicNanos());
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
    } else {
      LockSupport.park();
    }
  }
}
