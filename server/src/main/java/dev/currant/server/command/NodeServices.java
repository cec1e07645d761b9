package dev.currant.server.command;

import dev.currant.core.spi.Clock;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.forward.Forwarder;
import dev.currant.server.forward.NodeHealth;
import dev.currant.server.io.ClientResources;
import dev.currant.server.io.IoThread;
import dev.currant.server.membership.Membership;
import dev.currant.server.metrics.RequestMetrics;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.replica.ReplicaProvider;
import dev.currant.server.request.HandbackFence;
import dev.currant.server.security.CredentialStore;
import dev.currant.server.security.Credentials;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe parts of a node that commands use.
 *
 * @param workers runs blocking tasks, with a bounded queue
 * @param topologyRefresher see {@code TopologySync.refreshTopology}; blocks
 * @param draining true once the node refuses writes and closes its connections
 * @param leaving true from the start of a shutdown
 * @param warmingUp true until the node listens for clients
 * @param isolatedAlone true while the node hears too few voters, and its region is not cut off too
 */
public record NodeServices(
    Membership membership,
    CredentialStore credentialStore,
    ReplicaProvider supervisor,
    Forwarder forwarder,
    HandbackFence handbackFence,
    ClientRedirector redirector,
    ReconnectWait reconnectWait,
    ClientResources resources,
    RequestMetrics metrics,
    List<IoThread> ioThreads,
    Executor workers,
    Supplier<List<Integer>> topologyRefresher,
    BooleanSupplier draining,
    BooleanSupplier leaving,
    BooleanSupplier warmingUp,
    BooleanSupplier isolatedAlone) {
  public static final String ISOLATION_REASON = "the node is cut off from its shard's voters";

  /** Returns the current credentials, which change with their files. */
  public Credentials credentials() {
    return credentialStore.getCredentials();
  }

  public Clock clock() {
    return resources.clock;
  }

  public FeatureLevel getFeatureLevel() {
    return supervisor.getFeatureLevel();
  }

  /** Returns the current configuration, whose topology changes with the set of nodes. */
  public NodeConfig config() {
    return membership.getConfig();
  }

  /** Returns the topology by which clients should route, which can be one handoff ahead. */
  public Topology getClientTopology() {
    ReplicaInstance instance = supervisor.getInstance();
    return instance == null
        ? config().getTopology()
        : forwarder.getRouting().selectClientTopology(instance.getSlotAccess());
  }

  /** Returns whether the node {@link #isCurrent}, and no cold cache slows it down. */
  public boolean isPreferred() {
    ReplicaInstance instance = supervisor.getInstance();
    return instance != null && isCurrent() && !instance.hasSlowColdCache(handbackFence.isEnabled());
  }

  /** Returns whether the node has no unready reason and hears the peers that reads need. */
  public boolean isCurrent() {
    ReplicaInstance instance = supervisor.getInstance();
    return instance != null && !instance.replica().isIsolated() && findUnreadyReason() == null;
  }

  /** Returns the health to report to others, which may then take over this node's reads. */
  NodeHealth reportHealth() {
    if (isPreferred()) {
      return NodeHealth.HEALTHY;
    }
    handbackFence.recordAbsence(clock().getMonotonicNanos());
    if (isCurrent()) {
      return NodeHealth.COLD_CACHE;
    }
    ReplicaInstance instance = supervisor.getInstance();
    return instance != null && instance.isServing() ? NodeHealth.DEGRADED : NodeHealth.DOWN;
  }

  /** Says why clients should use another node of the region, or returns null if they should not. */
  public @Nullable String findLoadingReason() {
    String unreadyReason = findUnreadyReason();
    if (unreadyReason != null) {
      return unreadyReason;
    } else if (reconnectWait.isWaiting(clock().getMonotonicNanos())) {
      return "waiting for redirected cluster clients to reconnect";
    } else if (handbackFence.isStarting()) {
      return "taking reads back from the region's read replicas";
    }
    return isolatedAlone.getAsBoolean() ? ISOLATION_REASON : null;
  }

  /** Says why the node should get no traffic now, or returns null if it is ready. */
  public @Nullable String findUnreadyReason() {
    ReplicaInstance instance = supervisor.getInstance();
    if (leaving.getAsBoolean()) {
      return "the node is shutting down";
    } else if (instance == null || !instance.isServing()) {
      return supervisor.describeOutage();
    } else if (forwarder.getRouting().hasMissedMove(instance.getSlotAccess())) {
      return "fetching the slot map";
    } else if (warmingUp.getAsBoolean()) {
      return "warming up";
    } else if (instance
        .storage()
        .cacheWarmingCheck()
        .test(config().getSettings().getNanos(Setting.MAX_CACHE_FILL_WAIT_MS))) {
      return "filling the row cache";
    }
    return instance.replica().isResuming()
        ? "the node is catching up after a pause or a backlog"
        : null;
  }
}
