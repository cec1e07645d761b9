package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.SlotMove;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.storage.Disk;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class PendingOpeningTest {
  @Test
  void erasedVoterCopiesSlotsWhoseOpeningItsPeerHasNotLoggedAsCommitted() {
    Scenario scenario = new Scenario(1, 2, 2);
    scenario.setRoundTripsMillis(20);
    for (int epoch = 1; epoch <= 2; epoch++) {
      BitSet slots = new BitSet();
      slots.set(epoch);
      scenario.moves.add(new ScheduledMove(2 * SECOND, new SlotMove(epoch, 0, 1, slots)));
    }
    ScriptedShard source = new ScriptedShard(scenario);
    Shard destination = source.getCluster().getShard(1);
    source.runUntil(() -> source.getCluster().getCompletedMoveCount() == 1);

    destination.getNode(0).delayRestartUntil(destination.getContext().getNowNanos() + SECOND);
    destination.getVoters().forEach(Node::rebootMachine);
    destination.getNode(1).replaceDisk(new Disk(scenario.keyCount));
    source.runFor(10_000);

    assertThat(destination.getVoters()).allMatch(Node::isServing);
    assertThat(source.getCluster().getCompletedMoveCount()).isEqualTo(2);
  }
}
