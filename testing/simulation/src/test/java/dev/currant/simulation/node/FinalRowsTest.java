package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.MovePhase;
import dev.currant.core.move.SlotAccess;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A source voter must not call its rows final while another can still be committed. */
class FinalRowsTest {
  private ScriptedShard shard;

  @Test
  void rowsAreNotFinalBeforeAQuorumHasClosedTheSlots() {
    startMove(3);
    shard.runUntil(() -> findClosedVoter().isPresent());
    int closingIndex = findClosedVoter().orElseThrow();
    shard.changeLinksFrom(closingIndex, link -> link.cutCount++);
    shard.runFor(50);

    assertThat(hasFinalRows(closingIndex)).isFalse();
  }

  private OptionalInt findClosedVoter() {
    return IntStream.range(0, 3)
        .filter(nodeIndex -> getSlots(nodeIndex).getMovePhase() == MovePhase.CLOSED)
        .findFirst();
  }

  @Test
  void rowsAreNotFinalWhileOneIsPending() {
    startMove(2);
    while (getSlots(0).getMovePhase() != MovePhase.SEALED) {
      var _ = shard.startWrite(2, 0, new byte[1], new RequestOptions());
      shard.runFor(1);
    }
    shard.changeLinksFrom(2, link -> link.cutCount++);
    shard.runUntil(() -> hasFinalRows(0));
    shard.runFor(50);

    assertThat(hasFinalRows(2)).isFalse();
  }

  private void startMove(int writeQuorum) {
    Scenario scenario = new Scenario(1, 3, writeQuorum);
    scenario.setRoundTripsMillis(20, 20, 20);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.moves.add(new ScheduledMove(2 * SECOND, new SlotMove(1, 0, 1, slots)));
    shard = new ScriptedShard(scenario);
    shard.runUntil(() -> getSlots(0).getMoveEpoch() == 1);
  }

  private boolean hasFinalRows(int nodeIndex) {
    return getSlots(nodeIndex).getFinalAttempt(1) != SlotAccess.NOT_FINAL;
  }

  private SlotAccess getSlots(int nodeIndex) {
    return shard.getReplica(nodeIndex).getSlotAccess();
  }
}
