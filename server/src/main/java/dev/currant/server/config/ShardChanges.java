package dev.currant.server.config;

import dev.currant.core.move.SlotMove;
import dev.currant.server.config.Topology.Node;
import dev.currant.server.config.Topology.Shard;
import dev.currant.server.config.Topology.SlotRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The changes of a {@link Topology} that alter its shards or its slot map. */
final class ShardChanges {
  private ShardChanges() {}

  static Topology applyStep(Topology topology, ReshardStep step) {
    ReshardState state = topology.resharding();
    if (step.number() <= state.appliedStep()) {
      return topology;
    }
    if (step.number() != state.appliedStep() + 1 || !state.activeMoves().isEmpty()) {
      throw new ConfigException(
          "step %d cannot start before step %d is finished"
              .formatted(step.number(), step.number() - 1));
    }
    List<Node> nodes =
        Stream.of(topology.nodes(), topology.readReplicaEntries(), step.addedNodes())
            .flatMap(List::stream)
            .filter(node -> node.shard() < step.shardCount())
            .toList();
    return new Topology(
        topology.clusterId(),
        topology.topologyVersion() + 1,
        topology.regions(),
        topology.readingRegions(),
        Stream.concat(
                topology.shards().stream(),
                Stream.generate(() -> new Shard(List.of(), step.number())))
            .limit(step.shardCount())
            .toList(),
        nodes.stream().filter(node -> !node.isReadReplica()).toList(),
        nodes.stream().filter(Node::isReadReplica).toList(),
        new ReshardState(
            state.ballot(), state.proposal(), step.number(), step.moves(), state.movedRanges()));
  }

  /**
   * A step that removes shards adds none and moves no slot, so it is the last one that has left no
   * trace. So is a step whose slots have all moved twice since.
   */
  static int findLastRemovalStep(Topology topology) {
    ReshardState state = topology.resharding();
    BitSet tracedSteps = new BitSet();
    topology.shards().forEach(shard -> tracedSteps.set(shard.addedStep()));
    state.activeMoves().forEach(move -> tracedSteps.set(move.epoch()));
    for (ReshardState.MovedRange range : state.movedRanges()) {
      tracedSteps.set(range.epoch());
      tracedSteps.set(range.previousEpoch());
    }
    return Math.max(0, tracedSteps.previousClearBit(state.appliedStep()));
  }

  /** Completes those of {@code moves} that are active. Each raises the version by 1. */
  static Topology completeMoves(Topology topology, List<SlotMove> moves) {
    ReshardState state = topology.resharding();
    List<SlotMove> activeMoves = subtractMoves(state.activeMoves(), moves);
    List<SlotMove> completedMoves = subtractMoves(state.activeMoves(), activeMoves);
    if (completedMoves.isEmpty()) {
      return topology;
    }
    List<Shard> shards = new ArrayList<>(topology.shards());
    for (SlotMove move : completedMoves) {
      for (int shardIndex : List.of(move.sourceShard(), move.destinationShard())) {
        Shard shard = shards.get(shardIndex);
        BitSet slots = SlotRange.buildSlotSet(shard.slots());
        slots.xor(move.slots());
        shards.set(shardIndex, new Shard(SlotRange.listRanges(slots), shard.addedStep()));
      }
    }
    return new Topology(
        topology.clusterId(),
        topology.topologyVersion() + completedMoves.size(),
        topology.regions(),
        topology.readingRegions(),
        shards,
        topology.nodes(),
        topology.readReplicaEntries(),
        new ReshardState(
            state.ballot(),
            state.proposal(),
            state.appliedStep(),
            activeMoves,
            SlotMap.listMovedRanges(topology, completedMoves)));
  }

  private static List<SlotMove> subtractMoves(List<SlotMove> moves, List<SlotMove> excludedMoves) {
    return moves.stream().filter(Predicate.not(Set.copyOf(excludedMoves)::contains)).toList();
  }

  /** Returns {@code topology} with the steps, handoffs and registers that {@code other} knows. */
  static Topology mergeResharding(Topology topology, Topology other) {
    ReshardState otherState = other.resharding();
    Topology merged = topology;
    if (otherState.appliedStep() > topology.resharding().appliedStep()) {
      merged = adoptShards(topology, other);
    } else if (otherState.appliedStep() == topology.resharding().appliedStep()) {
      merged =
          completeMoves(
              topology, subtractMoves(topology.listActiveMoves(), otherState.activeMoves()));
    }
    return merged
        .raiseRegisters(topology.resharding().ballot(), topology.resharding().proposal())
        .raiseRegisters(otherState.ballot(), otherState.proposal());
  }

  private static Topology adoptShards(Topology topology, Topology later) {
    return new Topology(
        topology.clusterId(),
        Math.max(topology.topologyVersion(), later.topologyVersion()),
        topology.regions(),
        topology.readingRegions(),
        later.shards(),
        selectNodes(topology, later, Topology::nodes),
        selectNodes(topology, later, Topology::readReplicaEntries),
        later.resharding());
  }

  /** Keeps the nodes of the shards that both topologies have, and takes the rest from the later. */
  private static List<Node> selectNodes(
      Topology topology, Topology later, Function<Topology, List<Node>> accessor) {
    return Stream.concat(
            accessor.apply(topology).stream()
                .filter(node -> topology.hasSameShard(later, node.shard())),
            accessor.apply(later).stream()
                .filter(node -> !topology.hasSameShard(later, node.shard())))
        .toList();
  }
}
