package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Destination voters whose copies of a move are complete only in some slots. */
class PartialCopiesTest {
  private static final byte[] VALUE = {1};

  private final Scenario scenario = new Scenario(1, 3, 2);
  private final SlotMove move;
  private final ScriptedShard source;
  private final Shard destination;

  PartialCopiesTest() {
    scenario.setRoundTripsMillis(20, 20, 20);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    move = new SlotMove(1, 0, 1, slots);
    scenario.moves.add(new ScheduledMove(3 * SECOND, move));
    source = new ScriptedShard(scenario);
    destination = source.getCluster().getShard(1);
  }

  /** Right after {@code RELEASED}, a source voter can still answer one request for rows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partialCopiesAreMergedWithoutACompleteOne(boolean stopsSource) throws IOException {
    createPartialCopies(MovePhase.RELEASED);
    for (int index = 0; stopsSource && index < scenario.replicaCount; index++) {
      source.killNode(index, 2000);
    }
    destination.getNode(2).replaceDisk(new Disk(scenario.keyCount));
    source.runFor(10_000);

    assertThat(List.of(countHolders(0), countHolders(1))).containsOnly(3L);
  }

  @Test
  void partialCopiesAreCompletedFromTheSource() throws IOException {
    createPartialCopies(MovePhase.COMMITTED);
    destination.getNode(2).replaceDisk(new Disk(scenario.keyCount));
    source.runFor(10_000);

    assertThat(destination.getVoters()).allMatch(Node::isServing);
    assertThat(source.getCluster().getCompletedMoveCount()).isEqualTo(1);
    assertThat(List.of(countHolders(0), countHolders(1))).containsOnly(3L);
  }

  @Test
  void partialCopiesAreCompletedFromACompleteOne() throws IOException {
    createPartialCopies(MovePhase.RELEASED);
    source.runFor(10_000);

    assertThat(destination.getVoters()).allMatch(Node::isServing);
    assertThat(List.of(countHolders(0), countHolders(1))).containsOnly(3L);
  }

  /**
   * From {@code sourcePhase} on, destination voters 0 and 1 each keep only the slot of one key, as
   * after interrupted fetches. Voter 2 is down for 3 s.
   */
  private void createPartialCopies(MovePhase sourcePhase) throws IOException {
    source.writeKey(0, VALUE);
    source.writeKey(1, VALUE);
    source.runUntil(() -> source.getReplica(0).getSlotAccess().getMovePhase() == sourcePhase);
    destination.getNode(2).delayRestartUntil(destination.getContext().getNowNanos() + 3 * SECOND);
    for (int index = 0; index < 2; index++) {
      SimulatedStorage storage =
          Objects.requireNonNull(destination.getNode(index).getProcess()).getStorage();
      BitSet slots = new BitSet();
      slots.set(destination.getKeySpace().getSlot(index));
      List<Entry> rows = storage.getRowStore().getVisibleRows().listRows(slots);
      SlotCopies copies = storage.getSlotCopies();
      // A change of the loss sequence deletes the copy.
      copies.beginCopy(move, 1);
      copies.beginCopy(move, 0);
      copies.importRows(
          SlotManifest.describeSource(move, 0, 1), slots, () -> storage.importRows(rows));
    }
    destination.getVoters().forEach(Node::killProcess);
    assertThat(List.of(countHolders(0), countHolders(1))).containsOnly(2L);
  }

  private long countHolders(int keyIndex) {
    return destination.getVoters().stream().filter(node -> node.getDisk().hasRow(keyIndex)).count();
  }
}
