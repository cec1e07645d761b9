package dev.currant.simulation.server;

import static dev.currant.simulation.runtime.Durations.MICROSECOND;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.server.RequestServer;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Setting;
import dev.currant.server.io.ClientListener;
import dev.currant.server.io.ClientResources;
import dev.currant.server.io.Connector;
import dev.currant.server.io.IoThread;
import dev.currant.server.membership.Membership;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.replica.ReplicaProvider;
import dev.currant.server.request.HandbackFence;
import dev.currant.server.security.CredentialStore;
import dev.currant.server.security.Credentials;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.tcp.TcpHost;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One process of a node: the real {@link RequestServer} on simulated threads and sockets. It takes
 * the place of the supervisor, and so can outlive a replica.
 */
final class ServerProcess implements ReplicaProvider, Connector {
  /** The supervisor passes a changed topology to the replica at this interval. */
  private static final long SUPERVISOR_CHECK_NANOS = 100 * MILLISECOND;

  final ServerThreads threads;
  final List<SimulatedEventLoop> ioLoops = new ArrayList<>();
  final SimulatedEventLoop workerLoop;
  final RequestServer server;

  private final TcpHost host;
  private final FeatureLevel featureLevel;
  private final SimulatedEventLoop timerLoop;
  private final SimulatedServerChannel listener;
  private final SimulatedTopologySync topologySync;
  private @Nullable ReplicaInstance instance;

  ServerProcess(
      ServerThreads threads,
      TcpHost host,
      Membership membership,
      FeatureLevel featureLevel,
      IntSupplier silentPeerMasks) {
    this.threads = threads;
    this.host = host;
    this.featureLevel = featureLevel;
    NodeConfig config = membership.getConfig();
    HandbackFence handbackFence = new HandbackFence();
    ClientResources resources =
        new ClientResources(
            threads,
            config.getClientMemoryBytes(),
            config.getSettings().getInteger(Setting.MAX_CONNECTIONS),
            () -> handbackFence.recordAbsence(threads.getMonotonicNanos()));
    List<IoThread> ioThreads = new ArrayList<>();
    for (int count = config.getIoThreadCount(); count > 0; count--) {
      ioLoops.add(threads.createEventLoop(/* preemptible= */ true));
      ioThreads.add(new IoThread(ioLoops.getLast(), resources));
    }
    workerLoop = threads.createEventLoop(/* preemptible= */ false);
    timerLoop = threads.createEventLoop(/* preemptible= */ true);
    SimulatedEventLoop moveLoop = threads.createEventLoop(/* preemptible= */ false);
    server =
        new RequestServer(
            new RequestServer.Environment(
                ioThreads,
                this::executeOnWorker,
                timerLoop,
                moveLoop,
                this,
                /* tls= */ null,
                threads.context.random().split()),
            membership,
            new CredentialStore(Credentials.NONE),
            this,
            handbackFence);
    membership.addListener(
        _ -> {
          var _ =
              timerLoop.schedule(
                  this::applyTopology,
                  threads.context.drawUpTo(SUPERVISOR_CHECK_NANOS),
                  TimeUnit.NANOSECONDS);
        });
    listener = new SimulatedServerChannel(host);
    listener.pipeline().addLast(ClientListener.createAcceptor(server.createListenerWorkers(null)));
    var _ = ioLoops.getFirst().register(listener);
    server.recordListenerStart();
    topologySync = new SimulatedTopologySync(threads, host, server, silentPeerMasks);
  }

  void attachReplica(NodeProcess process) {
    threads.adoptThreads(process.getScheduler());

    instance =
        new ReplicaInstance(
            process.getReplica(),
            StorageView.createReplicaStorage(
                process.getStorage(), threads.context.random().nextLong()),
            process::executeOnReplicaThread,
            () -> false,
            () -> false);
    applyTopology();
  }

  void detachReplica() {
    instance = null;
  }

  void killProcess() {
    threads.killThreads();
    topologySync.stopExchanges();
  }

  /** Takes the steps that follow SIGTERM, and then runs {@code onDrained}. */
  void stopGracefully(Duration drainDelay, Runnable onDrained) {
    timerLoop.execute(
        () -> {
          var _ =
              server
                  .moveClientsAway(drainDelay)
                  .thenRunAsync(
                      () -> {
                        var _ = listener.close();
                      },
                      ioLoops.getFirst())
                  .thenComposeAsync(_ -> server.drainConnections(), timerLoop)
                  .whenComplete(
                      (_, failure) -> {
                        if (failure != null) {
                          threads.reportFailure(failure);
                        }
                        onDrained.run();
                      });
        });
  }

  private void applyTopology() {
    if (instance != null) {
      instance.applyTopology(server.getServices().config());
    }
  }

  private void executeOnWorker(Runnable task) {
    long delayNanos =
        Durations.drawLogUniform(threads.context.random(), MICROSECOND, 10 * MILLISECOND);
    var _ = workerLoop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public @Nullable ReplicaInstance getInstance() {
    return instance;
  }

  @Override
  public FeatureLevel getFeatureLevel() {
    return featureLevel;
  }

  @Override
  public String describeOutage() {
    return instance == null ? "opening the data directory" : "catching up";
  }

  @Override
  public Executor getReplicaThread() {
    return instance == null ? workerLoop : instance.executor();
  }

  @Override
  public SequencedMap<String, String> describeStatus() {
    return instance == null ? new LinkedHashMap<>() : instance.replica().describeStatus();
  }

  @Override
  public void resolveAddress(String hostName, int port, Consumer<InetSocketAddress> callback) {
    callback.accept(new InetSocketAddress(InetAddress.ofLiteral(hostName), port));
  }

  @Override
  public Channel createChannel() {
    return new SimulatedChannel(host, null);
  }
}
