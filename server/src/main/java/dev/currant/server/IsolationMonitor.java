package dev.currant.server;

import dev.currant.server.config.Topology;
import dev.currant.server.forward.Forwarder;
import dev.currant.server.forward.NodeHealth;
import dev.currant.server.membership.Membership;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.replica.ReplicaProvider;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Tells a node that is cut off from one whose whole region is. Both hear too few voters, but only
 * the first should lose its clients. It probes other nodes only while this one is isolated. See
 * journal/bug-517-ping-of-isolated-node.md.
 */
final class IsolationMonitor {
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** Bounds the connections of a survey at any cluster size. */
  private static final int MAX_SURVEYED_SHARD_COUNT = 3;

  private final Membership membership;
  private final ReplicaProvider replicas;
  private final Forwarder forwarder;
  private final ScheduledExecutorService scheduler;
  private volatile boolean isRegionBetter;

  IsolationMonitor(
      Membership membership,
      ReplicaProvider replicas,
      Forwarder forwarder,
      ScheduledExecutorService scheduler) {
    this.membership = membership;
    this.replicas = replicas;
    this.forwarder = forwarder;
    this.scheduler = scheduler;
  }

  /** Thread-safe. */
  boolean isIsolatedAlone() {
    return isRegionBetter && isIsolated();
  }

  void scheduleCheck() {
    var _ = scheduler.schedule(this::checkIsolation, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private boolean isIsolated() {
    ReplicaInstance instance = replicas.getInstance();
    return instance != null && instance.isServing() && instance.replica().isIsolated();
  }

  private void checkIsolation() {
    if (!isIsolated()) {
      isRegionBetter = false;
      scheduleCheck();
      return;
    }
    Topology.Node localNode = membership.getConfig().getNode();
    var _ =
        forwarder
            .surveyRegion(localNode.shard(), MAX_SURVEYED_SHARD_COUNT)
            .thenAcceptAsync(
                survey -> {
                  Set<String> otherIds = new HashSet<>(survey.healthById().keySet());
                  otherIds.remove(localNode.id());
                  isRegionBetter =
                      survey.healthById().containsValue(NodeHealth.HEALTHY)
                          || (!otherIds.isEmpty() && survey.silentIds().containsAll(otherIds));
                  scheduleCheck();
                },
                scheduler);
  }
}
