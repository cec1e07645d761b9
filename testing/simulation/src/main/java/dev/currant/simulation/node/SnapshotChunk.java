package dev.currant.simulation.node;

import dev.currant.core.move.SlotManifest;
import dev.currant.core.spi.Entry;
import dev.currant.simulation.storage.Disk;
import dev.currant.simulation.storage.SimulatedStorage;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/** A donor's rows of some slots, and what it knew when it read them. */
record SnapshotChunk(
    BitSet slots, List<Entry> rows, long visibleThrough, long purgeBound, SlotManifest manifest) {
  static SnapshotChunk readChunk(NodeProcess donor, BitSet slots) {
    SimulatedStorage storage = donor.getStorage();
    storage.pinLogFor(DonorConnection.STEP_TIMEOUT_NANOS);
    Disk disk = storage.getDisk();
    return new SnapshotChunk(
        slots,
        storage.getRowStore().getVisibleRows().listRows(slots),
        Math.max(disk.getVisibleThrough(), disk.getReplayFloor()),
        donor.getReplica().getPurgeBound(),
        storage.getSlotCopies().getManifest());
  }

  /** As {@link #tryImport}, for the chunk of a voter of the same shard. */
  boolean tryImportFromPeer(NodeProcess receiver, DonorConnection connection) {
    if (!receiver
        .getStorage()
        .getDisk()
        .getPurgeState()
        .acceptsRowsOf(visibleThrough, purgeBound)) {
      connection.failFetch("a purge lies between the donor's rows and the local ones");
      return false;
    }
    return tryImport(receiver, manifest, connection);
  }

  /** Imports the rows that {@code receiver} accepts from {@code donor}, or fails the fetch. */
  boolean tryImport(NodeProcess receiver, SlotManifest donor, DonorConnection connection) {
    SimulatedStorage storage = receiver.getStorage();
    BitSet acceptedSlots = storage.getSlotCopies().getManifest().selectAcceptedSlots(donor);
    acceptedSlots.and(slots);
    List<Entry> acceptedRows = rows.stream().filter(row -> row.hasRowIn(acceptedSlots)).toList();
    try {
      storage
          .getSlotCopies()
          .importRows(donor, acceptedSlots, () -> storage.importRows(acceptedRows));
      return true;
    } catch (IOException exception) {
      connection.failFetch(exception.toString());
      return false;
    }
  }
}
