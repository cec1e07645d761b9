package dev.currant.server;

import dev.currant.server.command.ClientRedirector;
import dev.currant.server.command.CommandExecutor;
import dev.currant.server.command.NodeServices;
import dev.currant.server.command.ReconnectWait;
import dev.currant.server.command.SessionRevalidator;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.forward.Forwarder;
import dev.currant.server.forward.NodeHealth;
import dev.currant.server.io.ClientListener;
import dev.currant.server.io.ClientResources;
import dev.currant.server.io.Connector;
import dev.currant.server.io.IoThread;
import dev.currant.server.io.ListenerTls;
import dev.currant.server.membership.Membership;
import dev.currant.server.metrics.RequestMetrics;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.replica.ReplicaProvider;
import dev.currant.server.request.HandbackFence;
import dev.currant.server.security.CredentialStore;
import dev.currant.server.security.PeerTls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The request path of one node: its commands, its forwarding, and the steps by which it moves its
 * clients away. It opens no thread, socket or file itself, so {@link Node} and the simulation both
 * run it. Thread-safe.
 */
public final class RequestServer {
  private static final long DRAIN_TIMEOUT_NANOS = 2_000_000_000;
  private static final long DRAIN_CHECK_MILLIS = 2;

  /**
   * The threads and sockets on which a server runs.
   *
   * @param ioThreads share one {@link ClientResources}, which has the clock
   * @param workers runs blocking tasks, with a bounded queue
   * @param scheduler one thread for timers, whose tasks never block
   * @param moveScheduler one thread whose tasks may wait for the disk
   * @param tls null for plaintext forwarding
   */
  public record Environment(
      List<IoThread> ioThreads,
      Executor workers,
      ScheduledExecutorService scheduler,
      ScheduledExecutorService moveScheduler,
      Connector connector,
      @Nullable PeerTls tls,
      SplittableRandom random) {}

  private final Environment environment;
  private final NodeServices services;
  private volatile Supplier<List<Integer>> topologyRefresher = List::of;
  private volatile boolean draining;
  private volatile boolean listening;
  private volatile boolean leaving;

  /** The refusal listener of the I/O threads must record an absence in {@code handbackFence}. */
  public RequestServer(
      Environment environment,
      Membership membership,
      CredentialStore credentials,
      ReplicaProvider replicas,
      HandbackFence handbackFence) {
    this.environment = environment;
    NodeConfig config = membership.getConfig();
    ClientResources resources = environment.ioThreads.getFirst().getResources();
    Forwarder forwarder =
        new Forwarder(
            config,
            resources.clock,
            environment.connector,
            environment.ioThreads.stream().map(IoThread::getEventLoop).toList(),
            environment.tls);
    membership.addListener(forwarder::updateTargets);
    IsolationMonitor isolationMonitor =
        new IsolationMonitor(membership, replicas, forwarder, environment.scheduler);
    services =
        new NodeServices(
            membership,
            credentials,
            replicas,
            forwarder,
            handbackFence,
            new ClientRedirector(),
            new ReconnectWait(config.getSettings().getPath(Setting.DATA_DIRECTORY)),
            resources,
            new RequestMetrics(
                resources.clock, config.getSettings().getNanos(Setting.SLOW_LOG_THRESHOLD_MS)),
            environment.ioThreads,
            environment.workers,
            () -> topologyRefresher.get(),
            () -> draining,
            () -> leaving,
            () -> !listening,
            isolationMonitor::isIsolatedAlone);
    isolationMonitor.scheduleCheck();
    for (IoThread thread : environment.ioThreads) {
      SessionRevalidator revalidator = new SessionRevalidator(thread, credentials);
      credentials.addListener(_ -> revalidator.scheduleRevalidation());
    }
    new HandbackMonitor(services, environment.scheduler).startMonitor();
    new MoveMonitor(services, environment.moveScheduler).startMonitor();
  }

  /** Sets {@link NodeServices#topologyRefresher}. The default asks no other node. */
  void setTopologyRefresher(Supplier<List<Integer>> refresher) {
    topologyRefresher = refresher;
  }

  public NodeServices getServices() {
    return services;
  }

  /** Returns what a {@link ClientListener} needs to execute commands. Call it once. */
  public List<ClientListener.Worker> createListenerWorkers(@Nullable ListenerTls tls) {
    return environment.ioThreads.stream()
        .map(
            thread ->
                new ClientListener.Worker(
                    thread,
                    new CommandExecutor(services, thread, environment.random.split())
                        ::createHandler,
                    tls))
        .toList();
  }

  public void recordListenerStart() {
    listening = true;
  }

  /**
   * Returns whether the topology seems outdated: a request has found no replica of its shard since
   * the last call, or the replica knows of a move that the topology lacks.
   */
  public boolean takeOutdatedTopologyFlag() {
    ReplicaInstance instance = services.supervisor().getInstance();
    return services.forwarder().takeUnreachableFlag()
        || (instance != null
            && services.forwarder().getRouting().hasMissedMove(instance.getSlotAccess()));
  }

  /**
   * Reports that the node is not ready, and keeps serving for {@code delay}, in which clients'
   * probes and load balancers' checks move traffic away. Then redirects cluster clients. The result
   * completes when the listener may close.
   */
  public CompletableFuture<?> moveClientsAway(Duration delay) {
    leaving = true;
    if (!listening) {
      return CompletableFuture.completedFuture(true);
    }
    return pollUntil(() -> false, delay.toNanos())
        .thenCompose(_ -> probeOtherCopies())
        .thenCompose(this::redirectClients);
  }

  private CompletableFuture<Map<String, NodeHealth>> probeOtherCopies() {
    CompletableFuture<Map<String, NodeHealth>> probe =
        services.forwarder().probeShard(services.config().getNode().shard());
    return pollUntil(probe::isDone, DRAIN_TIMEOUT_NANOS).thenApply(_ -> probe.getNow(Map.of()));
  }

  /** Completes at once unless the region has another copy of this node's shard that answers. */
  private CompletableFuture<Boolean> redirectClients(Map<String, NodeHealth> healthById) {
    NodeConfig config = services.config();
    ClientRedirector redirector = services.redirector();
    // A degraded copy still answers, whereas this node's port is about to close.
    for (NodeHealth health :
        List.of(NodeHealth.HEALTHY, NodeHealth.COLD_CACHE, NodeHealth.DEGRADED)) {
      for (Topology.Node copy : config.getTopology().listMembers(config.getNode().shard())) {
        if (healthById.get(copy.id()) == health && !copy.equals(config.getNode())) {
          redirector.startRedirects(
              copy.getAddress(copy.region()), services.clock().getMonotonicNanos());
          return pollUntil(
              () -> redirector.getRemainingNanos(services.clock().getMonotonicNanos()) <= 0);
        }
      }
    }
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Refuses new writes, and closes each connection once it has no pending reply. The result
   * completes when all are closed, or after two seconds.
   */
  public CompletableFuture<?> drainConnections() {
    leaving = true;
    draining = true;
    environment.ioThreads.forEach(IoThread::drainConnections);
    return pollUntil(() -> services.resources().connectionCount.get() == 0, DRAIN_TIMEOUT_NANOS);
  }

  private CompletableFuture<Boolean> pollUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = services.clock().getMonotonicNanos() + timeoutNanos;
    return pollUntil(
        () -> condition.getAsBoolean() || services.clock().getMonotonicNanos() >= deadlineNanos);
  }

  private CompletableFuture<Boolean> pollUntil(BooleanSupplier condition) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Runnable check =
        () -> {
          if (condition.getAsBoolean()) {
            result.complete(true);
          }
        };
    var timer =
        environment.scheduler.scheduleWithFixedDelay(
            check, 0, DRAIN_CHECK_MILLIS, TimeUnit.MILLISECONDS);
    return result.whenComplete((_, _) -> timer.cancel(false));
  }
}
