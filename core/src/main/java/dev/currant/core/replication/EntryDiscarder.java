package dev.currant.core.replication;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.wire.DiscardRecord;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * Ends pending entries that may never get W votes. That loses no write, since each lies below a
 * visible row of its key, or is a batch whose rows remain pending. Owned by the replica thread.
 */
final class EntryDiscarder {
  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final ObsoleteEntries obsoleteEntries;
  private final LongLinkedOpenHashSet splitBatchVersions = new LongLinkedOpenHashSet();
  private long discardedCount;

  EntryDiscarder(
      LocalReplica local, PeerSet peers, EntryTable table, ObsoleteEntries obsoleteEntries) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.obsoleteEntries = obsoleteEntries;
  }

  /** Keeps an entry that is committed, or that the flush in flight commits. */
  void discardEntry(InFlightEntry inFlight) {
    if (inFlight.visible || inFlight.loggedAsCommitted) {
      return;
    }
    discardedCount++;
    switch (inFlight.getPayload()) {
      case Entry row -> {
        // The entry may be committed elsewhere, so reads must now return the higher row.
        local.leases.recordInstallation(row);
        local.recentVersions.recordSkippedRow(row);
        table.removePending(inFlight);
        inFlight.runVisibilityWaiters();
      }
      case EntryBatch _ -> {
        obsoleteEntries.replaceWithRows(inFlight);
        splitBatchVersions.add(inFlight.version);
        if (splitBatchVersions.size() > 2 * StagedBatches.MAX_RESOLVED_ID_COUNT) {
          splitBatchVersions.removeFirstLong();
        }
      }
    }
    if (!local.config.isReadReplica()) {
      peers.getAllPeers().forEach(peer -> peer.appendRecord(new DiscardRecord(inFlight.version)));
    }
    inFlight.abandonWrite("an atomic update of the key overtook the write");
  }

  /** Returns whether the batch with {@code version} has left the table without being committed. */
  boolean hasSplitBatch(long version) {
    return splitBatchVersions.contains(version);
  }

  long getDiscardedCount() {
    return discardedCount;
  }
}
