package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.peer.Peer;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.replication.StagedBatches;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.wire.BatchReference;
import dev.currant.core.wire.EntryRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchReferenceTest {
  private static final long STAGING_ID = 7;
  private static final long VERSION = 81;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgottenBatchIsReportedOnlyToAPeerThatHoldsItAsPending(boolean committedAtPeer) {
    ReplicaParts parts =
        new ReplicaParts(
            TestReplicas.createConfig(),
            TestReplicas.createEnvironment(null),
            TestReplicas.EMPTY_STATE,
            TestReplicas.createMoves());
    EntryTable tableAfterExpiry = new EntryTable(3, 2);
    StagedBatches batches =
        new StagedBatches(parts.local, parts.peers, tableAfterExpiry, parts.replicator);
    Peer peer = parts.peers.getPeer(1);
    peer.outgoing.openStream(List.of(), 0);
    RowBatch rows = new RowBatch(0);
    assertThat(rows.tryAddRow(new byte[] {1}, new byte[] {2}, 0)).isTrue();
    EntryBatch batch = new EntryBatch(rows, STAGING_ID, VERSION);
    batches.receiveRecord(peer, new EntryRecord(VERSION, true, false, 0, batch), 0);
    long bufferedBytes = peer.getOutgoing().getBufferedBytes();

    EntryRecord vote = new EntryRecord(VERSION, true, committedAtPeer, 0, null);
    batches.receiveReference(peer, new BatchReference(STAGING_ID, vote), 0);

    peer.getOutgoing().sealSegment();
    assertThat(peer.getOutgoing().getBufferedBytes() == bufferedBytes).isEqualTo(committedAtPeer);
    assertThat(peer.getIncoming().isBroken()).isFalse();
  }

  /** Bug 1110. A load resolves up to 3,000 batches per second, and one voter lags by 20 s. */
  @Test
  void lateReferenceToAVisibleBatchKeepsTheStream() {
    ReplicaParts parts =
        new ReplicaParts(
            TestReplicas.createConfig(),
            TestReplicas.createEnvironment(null),
            TestReplicas.EMPTY_STATE,
            TestReplicas.createMoves());
    EntryTable tableAfterExpiry = new EntryTable(3, 2);
    StagedBatches batches =
        new StagedBatches(parts.local, parts.peers, tableAfterExpiry, parts.replicator);
    RowBatch rows = new RowBatch(0);
    assertThat(rows.tryAddRow(new byte[] {1}, new byte[] {2}, 0)).isTrue();
    for (int index = 0; index < 60_000; index++) {
      EntryBatch batch = new EntryBatch(rows, STAGING_ID + index, VERSION);
      batches.receiveRecord(
          parts.peers.getPeer(1), new EntryRecord(VERSION, true, false, 0, batch), 0);
    }

    Peer laggingVoter = parts.peers.getPeer(2);
    EntryRecord vote = new EntryRecord(VERSION, true, true, 0, null);
    batches.receiveReference(laggingVoter, new BatchReference(STAGING_ID, vote), 0);

    assertThat(laggingVoter.getIncoming().isBroken()).isFalse();
  }
}
