package dev.currant.storage.peer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A donor's demand for a snapshot.
 *
 * @param requiredClock every slot must be imported through this clock
 * @param firstSlot the first slot in which the donor has rows
 * @param lastSlot the last such slot
 */
record SnapshotPlan(long requiredClock, int firstSlot, int lastSlot, long sizeBytes) {
  /** The slots from {@code firstSlot} to before {@code endSlot}. */
  record SlotRange(int firstSlot, int endSlot) {}

  private static final long MIN_RANGE_BYTES = 1 << 20;
  private static final int MAX_RANGE_COUNT = 32;

  static SnapshotPlan readPlan(ByteBuffer source) {
    return new SnapshotPlan(
        source.getLong(), (int) source.getLong(), (int) source.getLong(), source.getLong());
  }

  SnapshotPlan limitRequiredClock(long maxClock) {
    return new SnapshotPlan(Math.min(requiredClock, maxClock), firstSlot, lastSlot, sizeBytes);
  }

  /** Splits {@code slots} into ranges with similar amounts of data. */
  List<SlotRange> splitSlots(BitSet slots) {
    int rangeCount = Math.clamp(sizeBytes / MIN_RANGE_BYTES, 1, MAX_RANGE_COUNT);
    int slotsPerRange = Math.max(1, Math.ceilDiv(lastSlot + 1 - firstSlot, rangeCount));
    List<SlotRange> ranges = new ArrayList<>();
    for (int start = slots.nextSetBit(0); start >= 0; ) {
      int limit = Math.max(start, firstSlot) + slotsPerRange;
      int end = slots.nextClearBit(start);
      end = limit <= lastSlot ? Math.min(end, limit) : end;
      ranges.add(new SlotRange(start, end));
      start = slots.nextSetBit(end);
    }
    return ranges;
  }

  /** Counts the slots of a range that lie among those in use. */
  int countUsedSlots(int startSlot, int endSlot) {
    return Math.max(0, Math.min(endSlot, lastSlot + 1) - Math.max(startSlot, firstSlot));
  }
}
