package dev.currant.storage.peer;

import dev.currant.protocol.Slots;
import dev.currant.storage.rows.RowDatabase;
import java.io.IOException;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * Imports a catch-up's snapshot. An imported row takes space beside the one that it replaces until
 * both are compacted. So a snapshot that does not fit beside the local rows is imported in rounds,
 * each of which downloads some slots and compacts them. One thread owns it.
 */
final class SnapshotRounds {
  /** A round's files and the output of their compaction take two parts. One covers uneven slots. */
  private static final int CAPACITY_PARTS_PER_ROUND = 3;

  private final SnapshotImport.Target target;
  private final RowDatabase database;
  private final SnapshotPlan plan;
  private final Supplier<SnapshotImport> importFactory;

  /** The slots of the last round, until they are compacted. It outlasts a failed fetch. */
  private final BitSet uncompactedSlots;

  SnapshotRounds(
      SnapshotImport.Target target,
      SnapshotPlan plan,
      BitSet uncompactedSlots,
      Supplier<SnapshotImport> importFactory) {
    this.uncompactedSlots = uncompactedSlots;
    this.target = target;
    this.database = target.rowStore().getDatabase();
    this.plan = plan;
    this.importFactory = importFactory;
  }

  /** Assumes that the donor's rows compress as the local ones do. */
  static double estimateStoredBytes(RowDatabase database, SnapshotPlan plan) throws IOException {
    return plan.sizeBytes()
        * Math.min(1, database.getSizeBytes() / (1.0 + database.getUncompressedBytes()));
  }

  static long computeCapacityBytes(long usableBytes) {
    return usableBytes - SnapshotImport.computeReserveBytes(usableBytes);
  }

  /** After a failure, the imported slots are not fetched again. */
  void importAllSlots(Runnable backlogListener) throws IOException {
    double bytesPerSlot =
        estimateStoredBytes(database, plan) / Math.max(1, plan.countUsedSlots(0, Slots.SLOT_COUNT));
    BitSet remainingSlots = target.importProgress().findSlotsBefore(plan.requiredClock());
    while (!selectRound(remainingSlots, bytesPerSlot).equals(remainingSlots)) {
      if (uncompactedSlots.isEmpty()) {
        uncompactedSlots.or(selectRound(remainingSlots, bytesPerSlot));
        importFactory.get().importSnapshot(plan, uncompactedSlots, backlogListener);
        remainingSlots.andNot(uncompactedSlots);
      }
      if (!database.compactSlots(uncompactedSlots)) {
        throw new DiskFullException();
      }
      uncompactedSlots.clear();
      database.compactMetadata();
    }
    importFactory.get().importSnapshot(plan, remainingSlots, backlogListener);
    uncompactedSlots.clear();
  }

  /** Returns all {@code remainingSlots} if they fit, or if they replace no rows. */
  private BitSet selectRound(BitSet remainingSlots, double bytesPerSlot) throws IOException {
    long capacityBytes = computeCapacityBytes(database.getDiskSpace().getUsableBytes());
    int[] usedSlots =
        remainingSlots.stream().filter(slot -> plan.countUsedSlots(slot, slot + 1) > 0).toArray();
    int roundSlotCount = (int) Math.max(1, capacityBytes / bytesPerSlot / CAPACITY_PARTS_PER_ROUND);
    if (usedSlots.length * bytesPerSlot <= capacityBytes
        || usedSlots.length <= roundSlotCount
        || database.estimateSizeBytes(remainingSlots) == 0) {
      return remainingSlots;
    }
    return remainingSlots.get(0, usedSlots[roundSlotCount]);
  }
}
