package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.MovePhase;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OverdueRowHandoffTest {
  /** See journal/bug-970-overdue-row-waits-for-a-handoff.md. */
  @Test
  void knownIssueReadOfAnOverdueRowFailsDuringAHandoff() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(200, 200, 200);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.moves.add(new ScheduledMove(4 * SECOND, new SlotMove(1, 0, 1, slots)));
    ScriptedShard source = new ScriptedShard(scenario);
    RequestOptions writeOptions = new RequestOptions();
    writeOptions.ttlMillis = 800;
    // The last write that is stamped expires after the slots have closed.
    while (source.getReplica(0).getSlotAccess().getMovePhase() != MovePhase.SEALED) {
      var _ = source.startWrite(0, 0, new byte[1], writeOptions);
      source.runFor(10);
    }
    source.runFor(810);
    RequestOptions readOptions = new RequestOptions();
    readOptions.timeoutNanos = 100 * MILLISECOND;
    CompletableFuture<ReadResult> read = source.startRead(0, 0, Runnable::run, readOptions);
    source.runUntil(read::isDone);

    assertThat(read.exceptionNow()).hasMessageContaining(ErrorDetails.EXPIRY_UNCONFIRMED);
  }
}
