package dev.currant.core.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.TestReplicas;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.move.MoveEnvironment;
import dev.currant.core.move.MoveState;
import dev.currant.core.move.MoveTransport;
import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.move.SlotMove;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import dev.currant.core.wire.PacketHeader;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyFetcherTest {
  private static final SlotMove MOVE = new SlotMove(1, 1, 0, BitSet.valueOf(new long[] {1}));

  /** Voter 2's copy is not imported, and is complete if its attempt is 1. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void forcedRecoveryKeepsRowsThatARefusedCopyHas(int peerAttempt, int expectedLossSequence) {
    MoveTransport transport =
        new ManifestTransport(
            List.of(
                SlotManifest.EMPTY,
                SlotManifest.EMPTY,
                SlotManifest.describeSource(MOVE, 0, peerAttempt)));
    SlotCopies copies = new SlotCopies(SlotManifest.EMPTY, null, _ -> {});
    LocalReplica local =
        new LocalReplica(
            TestReplicas.createConfig(),
            TestReplicas.createEnvironment(null),
            TestReplicas.EMPTY_STATE,
            new MoveEnvironment(0, new BitSet(), copies, transport));
    MoveState opening = MoveState.createInitial(new BitSet()).beginAttempt(MOVE, 1).openSlots(1);
    local.slots.observePayload(Entry.createControl(opening.encodeValue(), 1));
    local.setState(ReplicaState.VOTING);
    PeerSet peers = new PeerSet(local);
    LostCopies lostCopies = new LostCopies(local);
    CopyFetcher fetcher = new CopyFetcher(local, peers, (_, _, _) -> 0, lostCopies);
    lostCopies.permitLoss();
    lostCopies.abandonRowsIfLost(true, local.getNowNanos() - 1);

    peers.getPeer(1).recordPacket(new PacketHeader(3), 0);
    peers.getPeer(2).recordPacket(new PacketHeader(3), 0);
    fetcher.startFetchIfNeeded(null, true, 0);
    fetcher.startFetchIfNeeded(null, true, 60 * Times.MILLISECOND);
    lostCopies.abandonRowsIfLost(true, 60 * Times.MILLISECOND);

    assertThat(local.purgeBound.getState().loss().sequence()).isEqualTo(expectedLossSequence);
  }

  /** Reports each peer's manifest, and imports no row. */
  private record ManifestTransport(List<SlotManifest> manifests) implements MoveTransport {
    @Override
    public void sendMessage(int shardIndex, int voterIndex, byte[] message) {}

    @Override
    public CatchUpSource.Fetch fetchSnapshot(
        SlotMove move, int lossSequence, BitSet slots, int donorIndex, Listener listener) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CatchUpSource.Fetch fetchChanges(
        SlotMove move, int lossSequence, long sinceClock, int donorIndex, Listener listener) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CatchUpSource.Fetch fetchPeerCopy(BitSet slots, int donorIndex, Listener listener) {
      listener.recordPeerManifest(manifests.get(donorIndex));
      listener.completeFetch();
      return () -> {};
    }
  }
}
