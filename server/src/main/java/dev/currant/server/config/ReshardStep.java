package dev.currant.server.config;

import dev.currant.core.move.SlotMove;
import java.util.List;

/**
 * One change of a cluster's shards or slot map. Each step is finished before the next is proposed.
 *
 * @param number from 1, without gaps
 * @param ballot that of the command that proposed the step
 * @param shardCount the number of shards after the step; those with the highest indexes are removed
 * @param addedNodes the voters and read replicas of the added shards
 * @param moves of which no two have a shard in common
 */
public record ReshardStep(
    int number, long ballot, int shardCount, List<Topology.Node> addedNodes, List<SlotMove> moves) {
  public ReshardStep {
    addedNodes = List.copyOf(addedNodes);
    moves = List.copyOf(moves);
  }

  public ReshardStep withBallot(long value) {
    return new ReshardStep(number, value, shardCount, addedNodes, moves);
  }
}
