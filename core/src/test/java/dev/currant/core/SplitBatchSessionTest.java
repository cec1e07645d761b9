package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.MoveEnvironment;
import dev.currant.core.move.MoveState;
import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.move.SlotMove;
import dev.currant.core.peer.Peer;
import dev.currant.core.replication.SessionBound;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.HoldPromise;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.Watermark;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitBatchSessionTest {
  private static final byte[] MOVED_KEY = {1};
  private static final byte[] KEPT_KEY = {2};
  private static final long BATCH_VERSION = Versions.FIRST_LIVE_VERSION + 801;
  private static final long HANDOFF_CLOCK = Versions.FIRST_LIVE_VERSION + 8000;
  private static final long STREAM_CLOCK = Versions.FIRST_LIVE_VERSION + 80_000;

  @Test
  void pendingRowOfASplitBatchCoversNoSessionThatSawTheBatch() {
    ReplicaParts parts = createPartsAfterRelease();
    RowBatch rows = new RowBatch(0);
    for (byte[] key : List.of(MOVED_KEY, KEPT_KEY)) {
      assertThat(rows.tryAddRow(key, key, Slots.computeSlot(key))).isTrue();
    }
    EntryRecord vote =
        new EntryRecord(BATCH_VERSION, true, false, 0, new EntryBatch(rows, 1, BATCH_VERSION));
    for (Peer peer : parts.peers) {
      parts.replicator.receiveRecord(peer, vote, 0);
      StreamIdentity stream = new StreamIdentity(1, true, true, 0);
      peer.resolveIncoming(1)
          .receiver
          .receiveWatermark(
              new Watermark(stream, 0, 0, 0, 0, new HoldPromise(0, 0, 0), STREAM_CLOCK, 0));
      peer.adoptReachedWatermark(0);
    }
    parts.local.clock.observeClock(STREAM_CLOCK);
    SessionBound bound = new SessionBound(parts.local, parts.peers, parts.table);

    bound.updateBound(STREAM_CLOCK);

    assertThat(parts.table.isSlotPending(Slots.computeSlot(KEPT_KEY))).isTrue();
    assertThat(bound.getCoveredClock()).isLessThan(EntryBatch.computeRowVersion(BATCH_VERSION, 1));
  }

  private static ReplicaParts createPartsAfterRelease() {
    BitSet allSlots = TestReplicas.createMoves().initialSlots();
    BitSet movedSlots = new BitSet();
    movedSlots.set(Slots.computeSlot(MOVED_KEY));
    MoveState released =
        MoveState.createInitial(allSlots)
            .beginAttempt(new SlotMove(1, 0, 1, movedSlots), 1)
            .proposeOutcome(0, HANDOFF_CLOCK)
            .releaseSlots();
    SlotCopies copies = new SlotCopies(SlotManifest.EMPTY, new NoOpStore(), Runnable::run);
    copies.installControlRow(Entry.createControl(released.encodeValue(), HANDOFF_CLOCK + 8));
    return new ReplicaParts(
        TestReplicas.createConfig(),
        TestReplicas.createEnvironment(null),
        TestReplicas.EMPTY_STATE,
        new MoveEnvironment(0, allSlots, copies, null));
  }

  private static final class NoOpStore implements SlotCopies.Store {
    @Override
    public void writeManifest(SlotManifest manifest, BitSet deletedSlots) {}

    @Override
    public void installRow(Entry row) {}
  }
}
