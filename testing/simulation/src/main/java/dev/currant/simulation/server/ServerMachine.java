package dev.currant.simulation.server;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.server.config.Address;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.io.ClientResources;
import dev.currant.server.membership.Membership;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.tcp.TcpHost;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** What outlasts the server processes of one node: its address and its stored topology. */
public final class ServerMachine {
  static final int MAX_CONNECTION_COUNT = 100;

  private final ServerCluster cluster;
  private final SimulationContext context;
  private final int shardIndex;
  private final int nodeIndex;
  private TcpHost host;
  private Topology.Node entry;
  private long diskFullUntilNanos;
  private @Nullable Topology storedTopology;
  private @Nullable ServerProcess process;
  private boolean stopping;
  private long lastSilentCrashNanos = Long.MIN_VALUE;
  private long lastStopNanos = Long.MIN_VALUE;

  ServerMachine(ServerCluster cluster, int shardIndex, int nodeIndex) {
    this.cluster = cluster;
    this.context = cluster.getContext();
    this.shardIndex = shardIndex;
    this.nodeIndex = nodeIndex;
    this.host = cluster.getTcpNetwork().addHost(nodeIndex);
    this.entry = createEntry(0);
  }

  /**
   * Becomes the successor of this node, which must have no process, and returns the next topology.
   */
  Topology replaceNode(Topology topology) {
    host = cluster.getTcpNetwork().addHost(nodeIndex);
    entry = createEntry(topology.topologyVersion() + 1);
    storedTopology = topology.putNode(entry);
    return storedTopology;
  }

  private Topology.Node createEntry(long joinedVersion) {
    String region = ServerCluster.formatRegion(getRegionIndex());
    Scenario replicas = cluster.getScenario().replicas;
    // The replica keeps its node index as member id. To a server, all ids from N on are alike.
    int copyIndex =
        replicas.isInReadingRegion(nodeIndex)
            ? 1 + nodeIndex - getRegionIndex()
            : nodeIndex / replicas.replicaCount;
    Topology.Position position = new Topology.Position(shardIndex, region, copyIndex);
    InetSocketAddress address = host.getAddress();
    return new Topology.Node(
        position.formatNodeId() + (joinedVersion == 0 ? "" : ".v" + joinedVersion),
        position,
        Map.of(region, new Address(address.getHostString(), address.getPort())),
        Map.of(region, new Address(address.getHostString(), address.getPort() + 1)),
        joinedVersion);
  }

  void attachReplica(NodeProcess replicaProcess) {
    if (process == null) {
      ServerThreads threads =
          new ServerThreads(
              context,
              replicaProcess.getMachineClock(),
              cluster.getScenario().replicas.meanPointsPerPreemption,
              cluster::reportFailure);
      process =
          new ServerProcess(
              threads,
              host,
              createMembership(threads),
              replicaProcess.getFeatureLevel(),
              this::findSilentPeerMask);
    }
    process.attachReplica(replicaProcess);
  }

  void detachReplica(boolean wasKilled) {
    if (process == null) {
      return;
    }
    process.detachReplica();
    if (wasKilled) {
      process.killProcess();
      process = null;
      if (!stopping
          && cluster.getScenario().focus == ServerScenario.Focus.INDEPENDENT_FAULTS
          && context.drawBoolean(cluster.getScenario().silentCrashProbability)) {
        lastSilentCrashNanos = context.getNowNanos();
        host.powerOff();
      } else {
        host.closeSockets();
      }
      lastStopNanos = stopping ? context.getNowNanos() : lastStopNanos;
      stopping = false;
    }
  }

  /** Runs {@code onDrained} unless the process is killed first. */
  void stopGracefully(Runnable onDrained) {
    ServerProcess stopped = process;
    if (stopped != null && !stopping) {
      stopping = true;
      stopped.stopGracefully(
          Duration.ofNanos(context.drawUpTo(300 * MILLISECOND)),
          () ->
              context
                  .events()
                  .scheduleAfter(
                      0,
                      () -> {
                        if (stopped.equals(process)) {
                          onDrained.run();
                        }
                      }));
    }
  }

  private Membership createMembership(ServerThreads threads) {
    ServerScenario scenario = cluster.getScenario();
    NodeSettings settings =
        NodeSettings.parseSettings(
            Map.of(
                Setting.NODE_ID.getName(),
                entry.id(),
                Setting.CLUSTER_SECRET_FILE.getName(),
                "unused",
                Setting.TOPOLOGY_FILE.getName(),
                "unused",
                Setting.DATA_DIRECTORY.getName(),
                "unused",
                Setting.WRITE_QUORUM.getName(),
                Integer.toString(scenario.replicas.writeQuorum),
                Setting.IO_THREADS.getName(),
                Integer.toString(scenario.ioThreadCount),
                Setting.HOLD_TOKENLESS_READS.getName(),
                Boolean.toString(scenario.holdsTokenlessReads),
                Setting.MAX_CONNECTIONS.getName(),
                Integer.toString(MAX_CONNECTION_COUNT),
                Setting.CLIENT_MEMORY_MB.getName(),
                Integer.toString(scenario.clientMemoryMb)));
    Topology topology =
        Objects.requireNonNullElse(storedTopology, cluster.getInitialTopology(shardIndex));
    return new Membership(new NodeConfig(settings, topology), threads, new TopologyDisk());
  }

  /** The real mask comes from the datagrams' authentication, which is not simulated. */
  private int findSilentPeerMask() {
    int mask = 0;
    Shard shard = cluster.getReplicas().getShard(shardIndex);
    for (int peerIndex = 0; peerIndex < cluster.getScenario().replicas.replicaCount; peerIndex++) {
      if (shard.getNode(peerIndex).getProcess() == null
          || shard.getNetwork().getLink(peerIndex, nodeIndex).cutCount > 0) {
        mask |= 1 << peerIndex;
      }
    }
    return mask;
  }

  void fillDiskUntil(long endNanos) {
    diskFullUntilNanos = endNanos;
  }

  /** Returns the version by which the node routes, or 0 without a process. */
  public long getTopologyVersion() {
    return process == null
        ? 0
        : process.server.getServices().config().getTopology().topologyVersion();
  }

  /** Returns how many answers have renewed the error budget of the current replica. */
  public long getCountedAnswerCount() {
    return process == null
        ? 0
        : Long.parseLong(process.describeStatus().getOrDefault("audit_counted_reads", "0"));
  }

  /** Returns whether the node reports itself as healthy. */
  public boolean isReady() {
    return process != null && process.server.getServices().isPreferred();
  }

  public String describeStatus() {
    return process == null
        ? "no process"
        : process.server.getServices().findUnreadyReason() + " " + process.describeStatus();
  }

  /** Returns whether a graceful stop has been in progress at or after {@code timeNanos}. */
  public boolean hasBeenStoppingSince(long timeNanos) {
    return stopping || lastStopNanos >= timeNanos;
  }

  /** Returns the memory that the node has charged for requests and for its clients' buffers. */
  public long getChargedBytes() {
    if (process == null) {
      return 0;
    }
    ClientResources resources = process.server.getServices().resources();
    // Only TCP's keepalive frees the incomplete command of a machine that has lost power.
    boolean mayHaveDeadClient =
        cluster.listMachines().stream().anyMatch(ServerMachine::hasCrashedSilently);
    return resources.requestBudget.getUsedBytes()
        + (mayHaveDeadClient ? 0 : resources.bufferBudget.getUsedBytes());
  }

  /** Returns whether the machine has ever gone down without closing its connections. */
  public boolean hasCrashedSilently() {
    return lastSilentCrashNanos > Long.MIN_VALUE;
  }

  long getLastSilentCrashNanos() {
    return lastSilentCrashNanos;
  }

  public int getShardIndex() {
    return shardIndex;
  }

  public int getNodeIndex() {
    return nodeIndex;
  }

  public int getRegionIndex() {
    return cluster.getScenario().replicas.getRegion(nodeIndex);
  }

  public InetSocketAddress getAddress() {
    return host.getAddress();
  }

  TcpHost getHost() {
    return host;
  }

  Topology.Node getEntry() {
    return entry;
  }

  @Nullable ServerProcess getProcess() {
    return process;
  }

  @Override
  public String toString() {
    return entry.id();
  }

  /** Stores at once. */
  private final class TopologyDisk implements Membership.TopologyWriter {
    @Override
    public Future<Topology> startWrite(Topology topology) {
      if (context.getNowNanos() < diskFullUntilNanos) {
        return CompletableFuture.failedFuture(new IOException("No space left on device"));
      }
      storedTopology = topology;
      return CompletableFuture.completedFuture(topology);
    }

    @Override
    public void writeInitialTopology(Topology topology) {
      storedTopology = topology;
    }
  }
}
