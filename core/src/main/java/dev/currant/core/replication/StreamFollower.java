package dev.currant.core.replication;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.core.wire.EntryRecord;
import dev.currant.protocol.Versions;

/**
 * Applies the entry records of the voters' streams on a read replica. Owned by the replica thread.
 */
final class StreamFollower {
  private final LocalReplica local;
  private final EntryTable table;
  private final Replicator replicator;
  private final Row cachedRow = new Row();

  StreamFollower(LocalReplica local, EntryTable table, Replicator replicator) {
    this.local = local;
    this.table = table;
    this.replicator = replicator;
    cachedRow.maxValueBytes = 0;
  }

  void receiveRecord(Peer voter, EntryRecord record, long nowNanos) {
    if (!record.committed()
        && record.payload() instanceof Entry entry
        && isSuperseded(entry, record)) {
      // The row may be from a snapshot import that no lease has listed yet.
      local.leases.recordInstallation(entry);
      local.recentVersions.recordSkippedRow(entry);
      return;
    }
    replicator.receiveRecord(voter, record, nowNanos);
    InFlightEntry inFlight = record.committed() ? null : table.findEntry(record.version());
    if (inFlight != null && !inFlight.visible && !inFlight.streamed) {
      inFlight.streamed = true;
      table.readReplicaGates.addEntry(inFlight, voter, record);
    }
  }

  /**
   * A voter that restarts or catches up reports old entries as pending. No firm time bounds those,
   * so each would stall a hot key until its votes arrive again.
   */
  private boolean isSuperseded(Entry entry, EntryRecord record) {
    byte[] key = entry.getKey();
    return (!record.isTimedVote()
            || Versions.getStamp(entry.getVersion()) <= local.getVisibleThrough())
        && !entry.isControl()
        && !record.hasDueTime()
        && table.findEntry(entry.getVersion()) == null
        && local.environment.rowStore().readCachedRow(key, 0, key.length, cachedRow)
        && cachedRow.version >= entry.getVersion();
  }
}
