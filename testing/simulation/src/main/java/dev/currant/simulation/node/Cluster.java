package dev.currant.simulation.node;

import dev.currant.core.move.CompletedMoves;
import dev.currant.core.move.MovePhase;
import dev.currant.core.move.SlotAccess;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.LogBatch;
import dev.currant.protocol.Slots;
import dev.currant.simulation.network.Network;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.storage.CommittedDeletes;
import dev.currant.simulation.storage.LoggedRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The shards of a run, and the topology that tells them of moves. Nodes with one index share their
 * links.
 */
public final class Cluster {
  private static final long MAX_GOSSIP_NANOS = 500 * Durations.MILLISECOND;

  private record Step(int epoch, MovePhase phase) {}

  private final SimulationContext context;
  private final Scenario scenario;
  private final Network network;
  private final @Nullable ServerLayer servers;
  private final List<Shard> shards = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final CommittedDeletes committedDeletes = new CommittedDeletes();
  private final LoggedRows loggedRows = new LoggedRows();
  private final Set<Step> reachedSteps = new HashSet<>();
  private final Map<Node, Step> stepsByNode = new HashMap<>();
  private final BitSet secondShardSlots = new BitSet();
  private final int[] epochsBySlot = new int[Slots.SLOT_COUNT];
  private List<CompletedMoves> completedMoves = listCompletedMoves();
  private BiConsumer<Integer, MovePhase> stepListener = (_, _) -> {};
  private @Nullable SlotMove activeMove;
  private int completedMoveCount;

  public Cluster(SimulationContext context, Scenario scenario) {
    this(context, scenario, null);
  }

  /** Without {@code servers}, clients call the replicas directly. */
  public Cluster(SimulationContext context, Scenario scenario, @Nullable ServerLayer servers) {
    this.servers = servers;
    if (servers != null) {
      secondShardSlots.or(servers.getSecondShardSlots());
    }
    this.context = context;
    this.scenario = scenario;
    this.network = new Network(context, scenario.networkProfile, scenario.delayNanos);
    for (int index = 0;
        index < (scenario.moves.isEmpty() && secondShardSlots.isEmpty() ? 1 : 2);
        index++) {
      shards.add(new Shard(this, index, context, scenario, network));
      nodes.addAll(shards.getLast().getNodes());
    }
    if (scenario.finalizationNanos != Long.MAX_VALUE) {
      shards.forEach(
          shard -> context.events().scheduleAt(scenario.finalizationNanos, shard::finalizeUpgrade));
    }
    scheduleNextMove();
  }

  public List<Shard> getShards() {
    return shards;
  }

  public LoggedRows getLoggedRows() {
    return loggedRows;
  }

  void recordLogBatch(LogBatch batch) {
    committedDeletes.recordBatch(batch);
    loggedRows.recordBatch(batch);
  }

  public CommittedDeletes getCommittedDeletes() {
    return committedDeletes;
  }

  public List<Node> listNodes() {
    return nodes;
  }

  /** Returns whether every node has the feature level of atomic updates, in use or on its disk. */
  public boolean supportsUpdates() {
    return nodes.stream().allMatch(node -> node.hasFeatureLevel(FeatureLevel.RELEASE_0_3));
  }

  public Shard getShard(int shardIndex) {
    return shards.get(shardIndex);
  }

  /** Returns the shard that has a key after the completed moves. */
  public Shard getOwner(int keyIndex) {
    return shards.get(
        !secondShardSlots.isEmpty()
                && secondShardSlots.get(getShard(0).getKeySpace().getSlot(keyIndex))
            ? 1
            : 0);
  }

  /** Returns the shards that answer reads of a key, and so must have it on W disks. */
  public List<Shard> listHolders(int keyIndex) {
    Shard owner = getOwner(keyIndex);
    if (!isMoving(keyIndex) || !hasReachedPhase(MovePhase.READABLE)) {
      return List.of(owner);
    }
    return hasReachedPhase(MovePhase.RELEASED) ? List.of(getShard(1 - owner.getIndex())) : shards;
  }

  /** Returns the active move until its source begins the release. */
  public @Nullable SlotMove findUnreleasedMove() {
    return hasReachedPhase(MovePhase.RELEASED) ? null : activeMove;
  }

  public boolean isMoving(int keyIndex) {
    return activeMove != null
        && activeMove.slots().get(getShard(0).getKeySpace().getSlot(keyIndex));
  }

  private boolean hasReachedPhase(MovePhase phase) {
    return activeMove != null && reachedSteps.contains(new Step(activeMove.epoch(), phase));
  }

  /** Returns the owner of a key in a client's slot map, which can be of any age. */
  public Shard drawPresumedOwner(int keyIndex) {
    return shards.size() > 1 && context.drawBoolean(0.5)
        ? shards.get(context.random().nextInt(shards.size()))
        : getOwner(keyIndex);
  }

  public int getCompletedMoveCount() {
    return completedMoveCount;
  }

  /** {@code listener} gets the epoch and the phase when a move first reaches that phase. */
  void setStepListener(BiConsumer<Integer, MovePhase> listener) {
    stepListener = listener;
  }

  /** Schedules a fault in one shard. */
  public void scheduleFault(int shardIndex, Fault fault) {
    new FaultInjector(getShard(shardIndex)).scheduleFault(fault, () -> {});
  }

  BitSet selectInitialSlots(int shardIndex) {
    BitSet slots = servers == null ? new BitSet() : servers.getSecondShardSlots();
    if (shardIndex == 0) {
      slots.flip(0, Slots.SLOT_COUNT);
    }
    return slots;
  }

  void observeStart(Node node, NodeProcess process) {
    if (servers == null) {
      gossipTopology(process);
    } else {
      servers.attachReplica(process.getShardIndex(), node.getIndex(), process);
    }
  }

  void observeEnd(int shardIndex, Node node, boolean wasKilled) {
    if (servers != null) {
      servers.detachReplica(shardIndex, node.getIndex(), wasKilled);
      if (!wasKilled) {
        Objects.requireNonNull(node.getProcess()).finishRequests();
      }
    }
  }

  /** Tells {@code process} of the active move, after a while. */
  private void gossipTopology(NodeProcess process) {
    if (shards.size() > 1) {
      long delayNanos =
          Durations.drawLogUniform(context.random(), Durations.MILLISECOND, MAX_GOSSIP_NANOS);
      if (completedMoveCount > 0
          && scenario.oldTopologyNodeIndex >= 0
          && process.equals(getShard(0).getNode(scenario.oldTopologyNodeIndex).getProcess())) {
        delayNanos += Math.max(0, scenario.getTrafficEndNanos() - context.getNowNanos());
      }
      Runnable update =
          () ->
              process
                  .getReplica()
                  .setActiveMove(activeMove, completedMoves.get(process.getShardIndex()));
      context.events().scheduleAfter(delayNanos, () -> process.getReplicaThread().execute(update));
    }
  }

  /** Called after each poll of a replica. */
  void observeSlots(Node node, SlotAccess access) {
    if (activeMove == null) {
      return;
    }
    Step step = new Step(access.getMoveEpoch(), access.getMovePhase());
    if (!step.equals(stepsByNode.put(node, step))) {
      node.logEvent("move " + step.epoch + " is " + step.phase);
    }
    if (reachedSteps.add(step)) {
      stepListener.accept(step.epoch, step.phase);
    }
    if (activeMove != null && activeMove.equals(access.findCompletedMove())) {
      secondShardSlots.xor(activeMove.slots());
      for (int slot : activeMove.slots().stream().toArray()) {
        epochsBySlot[slot] = activeMove.epoch();
      }
      completedMoves = listCompletedMoves();
      completedMoveCount++;
      setActiveMove(null);
      scheduleNextMove();
    }
  }

  /** Returns one element per shard. */
  private List<CompletedMoves> listCompletedMoves() {
    return List.of(
        new CompletedMoves(slot -> !secondShardSlots.get(slot), slot -> epochsBySlot[slot]),
        new CompletedMoves(secondShardSlots::get, slot -> epochsBySlot[slot]));
  }

  private void scheduleNextMove() {
    if (completedMoveCount < scenario.moves.size()) {
      ScheduledMove next = scenario.moves.get(completedMoveCount);
      context
          .events()
          .scheduleAt(
              Math.max(context.getNowNanos(), next.startNanos()), () -> setActiveMove(next.move()));
    }
  }

  private void setActiveMove(@Nullable SlotMove move) {
    activeMove = move;
    if (servers != null) {
      servers.publishMove(move);
      return;
    }
    nodes.stream().map(Node::getProcess).filter(Objects::nonNull).forEach(this::gossipTopology);
  }
}
