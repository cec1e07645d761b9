package dev.currant.server;

import dev.currant.server.command.NodeServices;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Topology;
import dev.currant.server.request.HandbackFence;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Feeds a voter's {@link HandbackFence}. It schedules no check while the fence is disabled. */
final class HandbackMonitor {
  private static final long CHECK_INTERVAL_MILLIS = 25;

  private final NodeServices services;
  private final ScheduledExecutorService scheduler;

  /** Owned by the scheduler's thread. */
  private boolean checking;

  HandbackMonitor(NodeServices services, ScheduledExecutorService scheduler) {
    this.services = services;
    this.scheduler = scheduler;
  }

  void startMonitor() {
    updateConfig(services.config());
    services.membership().addListener(this::updateConfig);
  }

  private void updateConfig(NodeConfig config) {
    Topology.Node node = config.getNode();
    List<Topology.Node> readReplicas =
        config.getTopology().getPeers(node).values().stream()
            .filter(Topology.Node::isReadReplica)
            .toList();
    if (!readReplicas.isEmpty()) {
      services.handbackFence().recordReadReplica();
    }
    boolean hasReadReplica =
        readReplicas.stream().anyMatch(peer -> peer.region().equals(node.region()));
    services
        .handbackFence()
        .setEnabled(hasReadReplica, services.isCurrent(), services.clock().getMonotonicNanos());
    scheduler.execute(
        () -> {
          if (!checking) {
            startCheck();
          }
        });
  }

  private void startCheck() {
    checking = services.handbackFence().isEnabled();
    if (checking) {
      long startNanos = services.clock().getMonotonicNanos();
      var _ =
          CompletableFuture.allOf(
                  services.ioThreads().stream()
                      .map(
                          ioThread -> CompletableFuture.runAsync(() -> {}, ioThread.getEventLoop()))
                      .toArray(CompletableFuture<?>[]::new))
              .thenRunAsync(() -> finishCheck(startNanos), scheduler);
    }
  }

  private void finishCheck(long startNanos) {
    services
        .handbackFence()
        .recordCheck(services.isCurrent(), startNanos, services.clock().getMonotonicNanos());
    var _ = scheduler.schedule(this::startCheck, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }
}
