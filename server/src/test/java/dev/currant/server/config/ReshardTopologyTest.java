package dev.currant.server.config;

import static dev.currant.server.config.ReadReplicaTopologyTest.createConfig;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.server.config.Topology.SlotRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReshardTopologyTest {
  private static final Topology INITIAL =
      new Topology(
          "test",
          1,
          List.of("a"),
          Topology.createEvenShards(2),
          List.of(createNode("a0", 0, 0), createNode("a1", 1, 0)));
  private static final Topology GROWN =
      applyNextStep(INITIAL, 4, List.of(createNode("a2", 2, 0), createNode("a3", 3, 0)));
  private static final SlotMove FIRST_MOVE =
      new SlotMove(2, 0, 2, SlotRange.buildSlotSet(List.of(new SlotRange(5, 9))));
  private static final SlotMove SECOND_MOVE =
      new SlotMove(2, 1, 3, SlotRange.buildSlotSet(List.of(new SlotRange(9000, 9000))));
  private static final Topology MOVING =
      applyNextStep(GROWN, 4, List.of(), FIRST_MOVE, SECOND_MOVE);
  private static final Topology MOVED = MOVING.completeMove(FIRST_MOVE).completeMove(SECOND_MOVE);

  @Test
  void slotsChangeOwnerOnlyWhenTheirMoveIsComplete() {
    assertThat(new SlotMap(MOVING).getOwner(5)).isZero();

    SlotMap map = new SlotMap(MOVED);
    assertThat(List.of(4, 5, 9, 10, 9000)).map(map::getOwner).containsExactly(0, 2, 2, 0, 3);
    assertThat(List.of(4, 5, 9000)).map(map::getEpoch).containsExactly(0, 2, 2);
    assertThat(map.getPreviousOwner(9000)).isEqualTo(1);
    assertThat(MOVED.completeMove(FIRST_MOVE)).isEqualTo(MOVED);
  }

  @Test
  void movesChangeNeitherDirectoryIdentityNorFingerprint() {
    NodeConfig before = createConfig("a0", INITIAL);
    NodeConfig after = createConfig("a0", MOVED);

    assertThat(after.getNodeIdentity()).isEqualTo(before.getNodeIdentity());
    assertThat(after.getReplicaConfig().shardFingerprint())
        .isEqualTo(before.getReplicaConfig().shardFingerprint());
  }

  @Test
  void shardThatIsAddedAgainHasAnotherIdentity() {
    Topology regrown =
        applyNextStep(applyNextStep(GROWN, 2, List.of()), 3, List.of(createNode("a2", 2, 0)));
    NodeConfig first = createConfig("a2", GROWN);
    NodeConfig second = createConfig("a2", regrown);

    assertThat(second.getNodeIdentity()).isNotEqualTo(first.getNodeIdentity());
    assertThat(second.getReplicaConfig().shardFingerprint())
        .isNotEqualTo(first.getReplicaConfig().shardFingerprint());
  }

  @Test
  void emptiedShardHasFormerSlotsUnlessItIsAddedAgain() {
    SlotMove returningMove = new SlotMove(3, 3, 1, SECOND_MOVE.slots());
    Topology emptied =
        applyNextStep(MOVED, 4, List.of(), returningMove).completeMove(returningMove);
    Topology regrown =
        applyNextStep(applyNextStep(emptied, 3, List.of()), 4, List.of(createNode("a3", 3, 0)));

    assertThat(List.of(GROWN, emptied, regrown))
        .map(topology -> topology.hasFormerSlots(3))
        .containsExactly(false, true, false);
  }

  @Test
  void onlyARemovalRaisesTheRemovalStep() {
    SlotMove returningMove = new SlotMove(3, 3, 1, SECOND_MOVE.slots());
    Topology emptied =
        applyNextStep(MOVED, 4, List.of(), returningMove).completeMove(returningMove);
    Topology shrunk = applyNextStep(emptied, 3, List.of());
    Topology regrown = applyNextStep(shrunk, 4, List.of(createNode("a3", 3, 0)));

    assertThat(List.of(INITIAL, GROWN, MOVING, MOVED, emptied, shrunk, regrown))
        .map(Topology::findLastRemovalStep)
        .containsExactly(0, 0, 0, 0, 0, 4, 4);
  }

  @Test
  void versionsConvergeInAnyOrderAndSurviveTheFile() {
    SlotMove returningMove = new SlotMove(3, 3, 1, SECOND_MOVE.slots());
    Topology emptied =
        applyNextStep(MOVED, 4, List.of(), returningMove).completeMove(returningMove);
    Topology shrunk = applyNextStep(emptied, 3, List.of());
    ReshardStep proposal = new ReshardStep(6, 9, 5, List.of(createNode("a4", 4, 0)), List.of());
    List<Topology> versions =
        new ArrayList<>(
            List.of(
                INITIAL.putNode(createNode("a1.v2", 1, 2)),
                GROWN.putNode(createNode("a3.v3", 3, 3)),
                GROWN.raiseRegisters(1L << 40, new ReshardStep(2, 7, 2, List.of(), List.of())),
                MOVING,
                MOVING.completeMove(FIRST_MOVE),
                MOVING.completeMove(SECOND_MOVE),
                emptied,
                shrunk,
                applyNextStep(shrunk, 4, List.of(createNode("new", 3, 0)))
                    .raiseRegisters(9, proposal)));
    Topology expected = versions.stream().reduce(Topology::mergeChanges).orElseThrow();
    assertThat(expected.nodes()).map(Topology.Node::id).containsExactly("a0", "a1.v2", "a2", "new");
    assertThat(expected.resharding().ballot()).isEqualTo(1L << 40);
    assertThat(expected.resharding().proposal()).isEqualTo(proposal);

    for (int seed = 0; seed < 50; seed++) {
      Collections.shuffle(versions, new SplittableRandom(seed));
      assertThat(versions.stream().reduce(Topology::mergeChanges)).contains(expected);
    }
    for (Topology version : versions) {
      assertThat(TopologyFile.parseTopology(TopologyFile.formatTopology(version), "text"))
          .isEqualTo(version);
    }
  }

  @Test
  void mergeOfSeveralChangesEqualsTheChangesOneAtATime() {
    Topology expected = MOVED.putNode(createNode("a1.v6", 1, 6)).putNode(createNode("a3.v7", 3, 7));

    assertThat(MOVING.mergeChanges(MOVED)).isEqualTo(MOVED);
    assertThat(MOVING.mergeChanges(expected)).isEqualTo(expected);
  }

  @Test
  void refusesInvalidSteps() {
    assertThatThrownBy(() -> applyNextStep(MOVING, 4, List.of()))
        .hasMessage("step 3 cannot start before step 2 is finished");
    assertThatThrownBy(() -> applyNextStep(MOVED, 3, List.of()))
        .hasMessage("slot 9000 is in no shard");
    assertThatThrownBy(
            () -> applyNextStep(GROWN, 4, List.of(), new SlotMove(2, 1, 2, FIRST_MOVE.slots())))
        .hasMessageContaining("takes slot 5 from shard 1, which does not own it");
    assertThatThrownBy(() -> applyNextStep(GROWN, 4, List.of(), FIRST_MOVE, FIRST_MOVE))
        .hasMessageContaining("is named twice");
  }

  /** Bug 2320. A client may have loaded its map while shard 1 had no slots. */
  @Test
  void shardThatWasWithoutSlotsCountsNoKeys() {
    BitSet slots = SlotRange.buildSlotSet(INITIAL.shards().get(1).slots());
    assertThat(new SlotMap(INITIAL).selectCountedSlots(1)).isEqualTo(slots);
    Topology topology = INITIAL;

    for (SlotMove move : List.of(new SlotMove(1, 1, 0, slots), new SlotMove(2, 0, 1, slots))) {
      topology = applyNextStep(topology, 2, List.of(), move).completeMove(move);
    }

    SlotMap map = new SlotMap(topology);
    assertThat(map.getOwner(Slots.SLOT_COUNT - 1)).isOne();
    assertThat(map.selectCountedSlots(0).cardinality()).isEqualTo(Slots.SLOT_COUNT);
    assertThat(map.selectCountedSlots(1).isEmpty()).isTrue();
  }

  private static Topology applyNextStep(
      Topology topology, int shardCount, List<Topology.Node> addedNodes, SlotMove... moves) {
    int number = topology.resharding().appliedStep() + 1;
    return topology.applyStep(new ReshardStep(number, 0, shardCount, addedNodes, List.of(moves)));
  }

  private static Topology.Node createNode(String id, int shardIndex, int joinedVersion) {
    return new Topology.Node(
        id,
        new Topology.Position(shardIndex, "a", 0),
        Map.of("a", new Address("127.0.0.1", 1)),
        Map.of("a", new Address("127.0.0.1", 2)),
        joinedVersion);
  }
}
