package dev.currant.core.replication;

import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.time.Times;
import java.util.List;
import java.util.Objects;

/**
 * Completes batches that need the vote of a peer of an earlier release, as after a rollback: their
 * rows are replicated singly, and a batch is saved once all of them are. Owned by the replica
 * thread.
 */
public final class BatchSplitter {
  private static final long INTERVAL_NANOS = 250 * Times.MILLISECOND;

  private final PeerSet peers;
  private final EntryTable table;
  private final Replicator replicator;
  private long nextCheckNanos = Times.DISTANT_PAST;

  public BatchSplitter(PeerSet peers, EntryTable table, Replicator replicator) {
    this.peers = peers;
    this.table = table;
    this.replicator = replicator;
  }

  public void splitBatchesIfNeeded(long nowNanos) {
    if (nowNanos < nextCheckNanos) {
      return;
    }
    nextCheckNanos = nowNanos + INTERVAL_NANOS;
    if (peers.hasPeerWithoutBatches(nowNanos)) {
      for (InFlightEntry inFlight : table.listPendingEntries()) {
        if (!inFlight.visible && !inFlight.split && inFlight.payload instanceof EntryBatch batch) {
          inFlight.split = true;
          splitBatch(inFlight, List.copyOf(batch.getEntries()));
        }
      }
    }
  }

  private void splitBatch(InFlightEntry batch, List<Entry> rows) {
    replicator.restorePending(rows);
    int[] pendingRowCount = {rows.size()};
    for (Entry row : rows) {
      Objects.requireNonNull(table.findEntry(row.getVersion()))
          .awaitVisibility(
              () -> {
                if (--pendingRowCount[0] == 0) {
                  replicator.updateEntry(batch, true);
                }
              });
    }
  }
}
