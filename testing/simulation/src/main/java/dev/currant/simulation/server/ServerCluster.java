package dev.currant.simulation.server;

import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.Slots;
import dev.currant.server.config.ReshardState;
import dev.currant.server.config.ReshardStep;
import dev.currant.server.config.Topology;
import dev.currant.simulation.node.Cluster;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.ServerLayer;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.storage.SimulatedRowStore;
import dev.currant.simulation.tcp.TcpNetwork;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The replicas of a run, each inside a real server, and the TCP network that reaches them. */
public final class ServerCluster implements ServerLayer {
  public static final String CLUSTER_ID = "simulation";

  private final SimulationContext context;
  private final ServerScenario scenario;

  private final Cluster replicas;
  private final TcpNetwork tcpNetwork;
  private final List<ServerMachine> machines = new ArrayList<>();

  /** Every version, in order. The nodes learn of them later. */
  private final List<Topology> topologies = new ArrayList<>();

  private final List<Coroutine> coroutines = new ArrayList<>();
  private Consumer<Entry> installListener = _ -> {};
  private Runnable topologyListener = () -> {};
  private @Nullable Throwable failure;

  public ServerCluster(SimulationContext context, ServerScenario scenario) {
    this.context = context;
    this.scenario = scenario;

    this.replicas = new Cluster(context, scenario.replicas, this);
    this.tcpNetwork =
        new TcpNetwork(
            context,
            replicas.getShard(0).getNetwork(),
            scenario.tcpWindowBytes,
            scenario.maxSegmentBytes);
    for (int shardIndex = 0; shardIndex < scenario.getShardCount(); shardIndex++) {
      for (int nodeIndex = 0; nodeIndex < scenario.replicas.getNodeCount(); nodeIndex++) {
        machines.add(new ServerMachine(this, shardIndex, nodeIndex));
      }
    }
    createTopologies();
  }

  private void createTopologies() {
    int shardCount = scenario.layout == ServerScenario.Layout.TWO_SHARDS ? 2 : 1;
    Map<Boolean, List<Topology.Node>> entriesByAddition =
        machines.stream()
            .map(ServerMachine::getEntry)
            .collect(Collectors.partitioningBy(entry -> entry.shard() >= shardCount));
    List<Topology.Node> entries = Objects.requireNonNull(entriesByAddition.get(false));
    topologies.add(
        new Topology(
            CLUSTER_ID,
            1,
            IntStream.range(0, scenario.replicas.replicaCount)
                .mapToObj(ServerCluster::formatRegion)
                .toList(),
            /* readingRegions= */ List.of(),
            Topology.createEvenShards(shardCount),
            entries.stream().filter(entry -> !entry.isReadReplica()).toList(),
            entries.stream().filter(Topology.Node::isReadReplica).toList(),
            ReshardState.INITIAL));
    if (scenario.layout == ServerScenario.Layout.ADDED_SHARD) {
      topologies.add(
          getTopology()
              .applyStep(
                  new ReshardStep(
                      1, 0, 2, Objects.requireNonNull(entriesByAddition.get(true)), List.of())));
    }
  }

  public static String formatRegion(int regionIndex) {
    return Character.toString('a' + regionIndex);
  }

  @Override
  public BitSet getSecondShardSlots() {
    BitSet slots = new BitSet();
    slots.set(
        Slots.SLOT_COUNT / 2,
        Slots.SLOT_COUNT,
        scenario.layout == ServerScenario.Layout.TWO_SHARDS);
    return slots;
  }

  @Override
  public void attachReplica(int shardIndex, int nodeIndex, NodeProcess process) {
    SimulatedRowStore store = process.getStorage().getRowStore();
    store.setInstallListener(installListener);
    // The only voter can have logged a row as committed just before a crash.
    IntStream.range(0, scenario.replicas.keyCount)
        .mapToObj(store.getVisibleRows()::getRow)
        .filter(Objects::nonNull)
        .forEach(installListener);
    getMachine(shardIndex, nodeIndex).attachReplica(process);
  }

  @Override
  public void detachReplica(int shardIndex, int nodeIndex, boolean wasKilled) {
    getMachine(shardIndex, nodeIndex).detachReplica(wasKilled);
  }

  @Override
  public void publishMove(@Nullable SlotMove move) {
    Topology current = getTopology();
    topologies.add(
        move == null
            ? current.completeMove(current.listActiveMoves().getFirst())
            : current.applyStep(new ReshardStep(move.epoch(), 0, 2, List.of(), List.of(move))));
    topologyListener.run();
  }

  /** {@code listener} runs after each change of {@link #getTopology}. */
  public void setTopologyListener(Runnable listener) {
    topologyListener = listener;
  }

  /** {@code listener} gets each committed row that any replica installs. Call it before the run. */
  public void setInstallListener(Consumer<Entry> listener) {
    installListener = listener;
  }

  /** Returns a thread for a client's blocking code. An exception in it fails the run. */
  public Coroutine createCoroutine() {
    ServerThreads threads =
        new ServerThreads(
            context,
            new MachineClock(context, /* wallSkewNanos= */ 0),
            /* meanPointsPerPreemption= */ 0,
            this::reportFailure);
    coroutines.add(new Coroutine(threads.createEventLoop(/* preemptible= */ false)));
    return coroutines.getLast();
  }

  /** Ends the virtual threads of the processes. Call it after the run. */
  public void killProcesses() {
    coroutines.forEach(Coroutine::stopBody);
    machines.forEach(machine -> machine.detachReplica(/* wasKilled= */ true));
  }

  void replaceNode(ServerMachine machine) {
    topologies.add(machine.replaceNode(getTopology()));
    topologyListener.run();
  }

  /** Ends the run. */
  void reportFailure(Throwable cause) {
    failure = Objects.requireNonNullElse(failure, cause);
    context.events().stopRun();
  }

  /** Returns the first exception that was thrown on a server's thread, or null. */
  public @Nullable Throwable getFailure() {
    return failure;
  }

  /** Returns the topology file of a shard's nodes. */
  Topology getInitialTopology(int shardIndex) {
    return topologies.stream()
        .filter(topology -> shardIndex < topology.shards().size())
        .findFirst()
        .orElseThrow();
  }

  /** Returns the operator's topology, which is the latest. */
  public Topology getTopology() {
    return topologies.getLast();
  }

  public List<Topology> listTopologies() {
    return topologies;
  }

  public ServerMachine getMachine(int shardIndex, int nodeIndex) {
    return machines.get(shardIndex * scenario.replicas.getNodeCount() + nodeIndex);
  }

  public ServerMachine drawMachine() {
    return machines.get(context.random().nextInt(machines.size()));
  }

  public List<ServerMachine> listMachines() {
    return machines;
  }

  public Cluster getReplicas() {
    return replicas;
  }

  /** A client's host shares the links of its region's voter, whose index is the region's. */
  public TcpNetwork getTcpNetwork() {
    return tcpNetwork;
  }

  public SimulationContext getContext() {
    return context;
  }

  public ServerScenario getScenario() {
    return scenario;
  }
}
