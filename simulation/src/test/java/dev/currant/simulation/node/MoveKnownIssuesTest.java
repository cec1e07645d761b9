package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.PurgePolicy;
import dev.currant.core.move.MovePhase;
import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.storage.Disk;
import dev.currant.simulation.storage.SimulatedStorage;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Expected failures of slot moves, each with a control case that lacks the trigger. */
class MoveKnownIssuesTest {
  private static final byte[] VALUE = {1};

  private final Scenario scenario = new Scenario(1, 3, 2);
  private final SlotMove move;
  private final ScriptedShard source;
  private final Shard destination;

  MoveKnownIssuesTest() {
    scenario.setRoundTripsMillis(20, 20, 20);
    scenario.purgePolicy = new PurgePolicy(true, 10 * SECOND);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    move = new SlotMove(1, 0, 1, slots);
    scenario.moves.add(new ScheduledMove(15 * SECOND, move));
    source = new ScriptedShard(scenario);
    destination = source.getCluster().getShard(1);
  }

  /** Bug 344. A changes cursor below the purge bound has expired. */
  @Test
  void expectedFailureLeadingDestinationPurgesPastARecentCursor() {
    assertThat(purgesPastRecentCursor(60 * SECOND)).isTrue();
  }

  @Test
  void synchronizedDestinationKeepsARecentCursor() {
    assertThat(purgesPastRecentCursor(0)).isFalse();
  }

  /** Bug 345. */
  @Test
  void expectedFailurePartialCopiesLoseRowsWithoutACompleteOne() throws IOException {
    createPartialCopies();
    destination.getNode(2).replaceDisk(new Disk(scenario.keyCount));
    source.runFor(10_000);

    assertThat(List.of(countHolders(0), countHolders(1))).contains(0L);
  }

  @Test
  void partialCopiesAreCompletedFromACompleteOne() throws IOException {
    createPartialCopies();
    source.runFor(10_000);

    assertThat(destination.getVoters()).allMatch(Node::isServing);
    assertThat(List.of(countHolders(0), countHolders(1))).containsOnly(3L);
  }

  private boolean purgesPastRecentCursor(long leadNanos) {
    for (Node voter : destination.getVoters()) {
      voter.getClock().stepWallClock(leadNanos);
      voter.killProcess();
    }
    source.runFor(13_000);
    long cursorClock = source.getReplica(0).getShardClock();
    source.writeKey(0, null);
    source.runUntil(() -> source.getCluster().getCompletedMoveCount() == 1);
    source.runFor(2000);

    assertThat(source.getReplica(0).getShardClock() - cursorClock).isLessThan(6 * SECOND);
    return destination.getNode(0).getDisk().getPurgeState().bound() > cursorClock;
  }

  /**
   * After the release, destination voters 0 and 1 each keep only the slot of one key, under
   * different loss sequences, as after interrupted fetches. Voter 2 is down for 3 s.
   */
  private void createPartialCopies() throws IOException {
    source.writeKey(0, VALUE);
    source.writeKey(1, VALUE);
    source.runUntil(
        () -> source.getReplica(0).getSlotAccess().getMovePhase() == MovePhase.RELEASED);
    destination.getNode(2).delayRestartUntil(destination.getContext().getNowNanos() + 3 * SECOND);
    for (int index = 0; index < 2; index++) {
      SimulatedStorage storage =
          Objects.requireNonNull(destination.getNode(index).getProcess()).getStorage();
      BitSet slots = new BitSet();
      slots.set(destination.getKeySpace().getSlot(index));
      List<Entry> rows = storage.getRowStore().getVisibleRows().listRows(slots);
      SlotCopies copies = storage.getSlotCopies();
      copies.beginCopy(move, index + 1);
      copies.importRows(
          SlotManifest.describeSource(move, index + 1, 1), slots, () -> storage.importRows(rows));
    }
    destination.getVoters().forEach(Node::killProcess);
    assertThat(List.of(countHolders(0), countHolders(1))).containsOnly(2L);
  }

  private long countHolders(int keyIndex) {
    return destination.getVoters().stream().filter(node -> node.getDisk().hasRow(keyIndex)).count();
  }
}
