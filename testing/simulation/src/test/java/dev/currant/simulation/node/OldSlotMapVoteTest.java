package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class OldSlotMapVoteTest {
  /** Voter 2 will discard the entry once its streams bring the release. */
  @Test
  void voteFromBeforeAReleaseAndAReturnCommitsNothing() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(4, 4, 4);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.moves.add(new ScheduledMove(2 * SECOND, new SlotMove(1, 0, 1, slots)));
    scenario.moves.add(new ScheduledMove(2 * SECOND, new SlotMove(2, 1, 0, slots)));
    scenario.oldTopologyNodeIndex = 2;
    scenario.trafficPhases.add(new TrafficPhase(0, 60 * SECOND, 0, 0, 0, 1, 0, 0, 0));
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.changeLinksTo(2, link -> link.maxPacketBytes = 1000);
    shard.writeKey(1, new byte[5000]);
    shard.runUntil(() -> shard.getReplica(0).getSlotAccess().getEpoch(0) == 2);
    shard.runFor(500);
    shard.getNode(1).getDiskConditions().throttleNanos = 10 * SECOND;

    var _ = shard.startWrite(2, 0, new byte[1], new RequestOptions());
    shard.runFor(500);

    assertThat(shard.getProcess(0).getStorage().getRowStore().getVisibleRows().getRow(0)).isNull();
    assertThat(shard.getReplica(0).describeStatus()).containsEntry("pending_entries", "1");
  }
}
