package dev.currant.cluster.reshard;

import static dev.currant.cluster.reshard.ReshardTarget.createEvenTarget;
import static dev.currant.cluster.reshard.TestTopologies.createResize;
import static dev.currant.cluster.reshard.TestTopologies.createTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.server.config.ReshardStep;
import dev.currant.server.config.Topology;
import dev.currant.server.config.Topology.SlotRange;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReshardPlanTest {
  private Topology topology = createTopology(2);

  @Test
  void growingMovesOnlyTheNewShardsSlotsAndShrinkingUndoesIt() {
    assertThat(executePlan(createEvenTarget(3))).isEqualTo(Slots.SLOT_COUNT / 3);
    assertThat(executePlan(createEvenTarget(3))).isZero();
    assertThat(executePlan(createEvenTarget(2))).isEqualTo(Slots.SLOT_COUNT / 3);

    assertThat(topology.shards()).isEqualTo(Topology.createEvenShards(2));
  }

  @Test
  void isolationWithoutShardCountMovesNoOtherSlot() {
    ReshardTarget target = new ReshardTarget(OptionalInt.empty(), List.of(7, 9000));

    assertThat(executePlan(target)).isEqualTo(2);
    assertThat(executePlan(target)).isZero();
    assertThat(topology.shards())
        .map(shard -> SlotRange.countSlots(shard.slots()))
        .containsExactly(8191, 8191, 1, 1);
  }

  @Test
  void randomTargetsAreReachedWithTheNumberOfMovesFirstPlanned() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 40; round++) {
      List<Integer> isolated = random.ints(random.nextInt(3), 0, 4).distinct().boxed().toList();
      int shardCount = isolated.size() + random.nextInt(1, 9);
      ReshardTarget target = new ReshardTarget(OptionalInt.of(shardCount), isolated);
      int plannedCount = new ReshardPlan(topology, target).countMovingSlots();

      assertThat(executePlan(target)).as("%s", target).isEqualTo(plannedCount);

      assertThat(topology.shards()).hasSize(shardCount);
      for (int slot : isolated) {
        assertThat(topology.shards())
            .map(Topology.Shard::slots)
            .contains(List.of(new SlotRange(slot, slot)));
      }
      IntSummaryStatistics sharedCounts =
          topology.shards().stream()
              .mapToInt(shard -> SlotRange.countSlots(shard.slots()))
              .sorted()
              .skip(isolated.size())
              .summaryStatistics();
      assertThat(sharedCounts.getMax() - sharedCounts.getMin()).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void refusesImpossibleTargets() {
    assertThatThrownBy(() -> createEvenTarget(0)).hasMessageContaining("from 1 to 16384");
    assertThatThrownBy(() -> new ReshardTarget(OptionalInt.of(1), List.of(5)))
        .hasMessageContaining("from 2 to 16384");
    assertThatThrownBy(() -> new ReshardTarget(OptionalInt.empty(), List.of(16_384)))
        .hasMessageContaining("from 0 to 16383");
  }

  @Test
  void timeLeftFollowsTheRateSinceTheCommandStarted() {
    MoveProgress progress = new MoveProgress();

    assertThat(progress.formatProgress(1000, 400, 0)).isEqualTo("copied 400 of 1000 slots (40%)");
    assertThat(progress.formatProgress(500, 100, 50_000_000_000L))
        .isEqualTo("copied 600 of 1000 slots (60%), 0:01:40 left");
  }

  /** Plans again after every step, as the command does, and returns how many slots moved. */
  private int executePlan(ReshardTarget target) {
    int movedCount = 0;
    while (true) {
      ReshardPlan plan = new ReshardPlan(topology, target);
      int number = topology.resharding().appliedStep() + 1;
      int shardCount = topology.shards().size();
      List<SlotMove> moves = plan.listNextMoves(number);
      if (moves.isEmpty() && plan.getShardCount() == shardCount) {
        return movedCount;
      }
      topology =
          topology.applyStep(
              moves.isEmpty() || plan.getShardCount() > shardCount
                  ? createResize(topology, plan.getShardCount(), "n")
                  : new ReshardStep(number, 0, shardCount, List.of(), moves));
      for (SlotMove move : topology.listActiveMoves()) {
        movedCount += move.slots().cardinality();
        topology = topology.completeMove(move);
      }
    }
  }
}
