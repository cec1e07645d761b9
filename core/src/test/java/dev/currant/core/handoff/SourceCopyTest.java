package dev.currant.core.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.TestReplicas;
import dev.currant.core.move.MoveEnvironment;
import dev.currant.core.move.MoveTransport;
import dev.currant.core.move.SlotAccess;
import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.move.SlotMove;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SourceCopyTest {
  private static final SlotMove MOVE = new SlotMove(1, 1, 0, BitSet.valueOf(new long[] {1}));
  private static final int ATTEMPT = 1;
  private static final long LAGGING_CLOCK = 100;
  private static final long FINAL_CLOCK = 200;

  private final ArrayDeque<Runnable> diskTasks = new ArrayDeque<>();
  private final RecordingStore store = new RecordingStore(new BitSet());
  private final SlotCopies copies = new SlotCopies(SlotManifest.EMPTY, store, diskTasks::add);
  private final LocalReplica local =
      new LocalReplica(
          TestReplicas.createConfig(),
          TestReplicas.createEnvironment(null),
          TestReplicas.EMPTY_STATE,
          new MoveEnvironment(0, new BitSet(), copies, new NoOpTransport()));
  private final SourceCopy copy = new SourceCopy(MOVE, local, new PeerSet(local));

  /** Leaves a periodic flush in progress. */
  @BeforeEach
  void startCopy() {
    copies.beginCopy(MOVE, 0);
    runDiskTasks();
    store.deletedSlots().clear();
    copyFromLaggingDonor();
  }

  @Test
  void snapshotThatReplacesUnflushedFinalRowsIsNotFinal() throws IOException {
    copy.recordChanges(FINAL_CLOCK, ATTEMPT, local.getNowNanos());
    copy.restartCopy();
    runDiskTasks();
    copies.deleteUnfinishedRows(MOVE, 0, ATTEMPT, MOVE.slots());
    assertThat(store.deletedSlots()).isEqualTo(MOVE.slots());

    copyFromLaggingDonor();
    runDiskTasks();
    assertThat(copy.getCompleteAttempt()).isZero();

    copy.recordChanges(FINAL_CLOCK, ATTEMPT, local.getNowNanos());
    runDiskTasks();
    assertThat(copy.getCompleteAttempt()).isEqualTo(ATTEMPT);
  }

  @Test
  void snapshotWaitsForTheFlushOfFinalRows() {
    runDiskTasks();
    copy.recordChanges(FINAL_CLOCK, ATTEMPT, local.getNowNanos());

    copy.restartCopy();

    assertThat(copy.hasFinalRows()).isTrue();
    assertThat(copy.getNextFetchNanos()).isEqualTo(Times.DISTANT_FUTURE);
    runDiskTasks();
    assertThat(copy.getNextFetchNanos()).isLessThan(Times.DISTANT_FUTURE);
    assertThat(copy.getCompleteAttempt()).isEqualTo(ATTEMPT);
  }

  private void copyFromLaggingDonor() {
    copy.startFetch(0, null, local.getNowNanos());
    copy.recordImport(MOVE.slots(), LAGGING_CLOCK);
    copy.recordChanges(LAGGING_CLOCK, SlotAccess.NOT_FINAL, local.getNowNanos());
  }

  private void runDiskTasks() {
    while (!diskTasks.isEmpty()) {
      diskTasks.remove().run();
    }
  }

  private static final class NoOpTransport implements MoveTransport {
    @Override
    public void sendMessage(int shardIndex, int voterIndex, byte[] message) {}

    @Override
    public CatchUpSource.Fetch fetchSnapshot(
        SlotMove move, int lossSequence, BitSet slots, int donorIndex, Listener listener) {
      return () -> {};
    }

    @Override
    public CatchUpSource.Fetch fetchChanges(
        SlotMove move, int lossSequence, long sinceClock, int donorIndex, Listener listener) {
      return () -> {};
    }

    @Override
    public CatchUpSource.Fetch fetchPeerCopy(BitSet slots, int donorIndex, Listener listener) {
      return () -> {};
    }
  }

  private record RecordingStore(BitSet deletedSlots) implements SlotCopies.Store {
    @Override
    public void writeManifest(SlotManifest manifest, BitSet slots) {
      deletedSlots.or(slots);
    }

    @Override
    public void installRow(Entry row) {}
  }
}
