package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.PurgePolicy;
import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The clocks of a move's destination lead those of its source. A changes cursor is in the source's
 * time, and has expired if it is below the destination's purge bound.
 */
class LeadingDestinationTest {
  /** Its slot moves at 15 s, and all others at 35 s. */
  private static final int KEY = 0;

  private final ScriptedShard source;
  private final Shard destination;

  LeadingDestinationTest() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(20, 20, 20);
    scenario.purgePolicy = new PurgePolicy(true, 10 * SECOND);
    BitSet firstSlots = new BitSet();
    firstSlots.set(0);
    BitSet otherSlots = new BitSet();
    otherSlots.set(1, Slots.SLOT_COUNT);
    scenario.moves.add(new ScheduledMove(15 * SECOND, new SlotMove(1, 0, 1, firstSlots)));
    scenario.moves.add(new ScheduledMove(35 * SECOND, new SlotMove(2, 0, 1, otherSlots)));
    source = new ScriptedShard(scenario);
    destination = source.getCluster().getShard(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void destinationPurgesOnlyOneRetentionAfterTheMove(int leadSeconds) {
    long cursorClock = moveDeletedKey(leadSeconds);
    source.runFor(9000);
    assertThat(getPurgeBound()).isLessThan(cursorClock);

    source.runUntil(() -> getPurgeBound() > cursorClock);
  }

  /** Known issue: see journal/bug-344-leading-destination-expires-cursors.md. */
  @Test
  void expectedFailureEarlierPurgeOfALeadingDestinationPassesARecentCursor() {
    assertThat(hasEarlierPurgePassedRecentCursor(60)).isTrue();
  }

  @Test
  void earlierPurgeOfASynchronizedDestinationKeepsARecentCursor() {
    assertThat(hasEarlierPurgePassedRecentCursor(0)).isFalse();
  }

  private boolean hasEarlierPurgePassedRecentCursor(int leadSeconds) {
    moveDeletedKey(leadSeconds);
    source.runFor(18_000);
    assertThat(getPurgeBound()).isPositive();
    long cursorClock = source.getReplica(0).getShardClock();
    source.runUntil(() -> source.getCluster().getCompletedMoveCount() == 2);

    assertThat(source.getReplica(0).getShardClock() - cursorClock).isLessThan(6 * SECOND);
    return getPurgeBound() > cursorClock;
  }

  /** Returns the source's clock before the delete. */
  private long moveDeletedKey(int leadSeconds) {
    for (Node voter : destination.getVoters()) {
      voter.getClock().stepWallClock(leadSeconds * SECOND);
      voter.killProcess();
    }
    source.runFor(13_000);
    long cursorClock = source.getReplica(0).getShardClock();
    source.writeKey(KEY, null);
    source.runUntil(() -> source.getCluster().getCompletedMoveCount() == 1);
    return cursorClock;
  }

  private long getPurgeBound() {
    return destination.getNode(0).getDisk().getPurgeState().bound();
  }
}
