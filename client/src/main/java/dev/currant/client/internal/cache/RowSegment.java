package dev.currant.client.internal.cache;

import dev.currant.protocol.KeyHash;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * One part of a {@link RowTable}: linear probing at a load of at most one half, and eviction of the
 * least used row of a sample. A new key evicts a row only when it is offered a second time, since
 * most misses are of keys that are not read again, and the garbage collector would copy each of
 * their rows. Thread-safe.
 */
final class RowSegment {
  private static final int MAX_SLOTS_PER_ROW = 8;
  private static final int EVICTION_SAMPLE_SIZE = 8;
  private static final int EVICTIONS_PER_DECREMENT = 16;

  /**
   * From this many rows on, a resize makes room for the full segment. Moving thousands of rows
   * would stall the I/O thread for milliseconds, in all segments within seconds. See
   * journal/client-stalls.md.
   */
  private static final int MIN_PROJECTED_ROW_COUNT = 256;

  /** Covers the error of a projection. */
  private static final double PROJECTION_MARGIN = 1.15;

  private final long maxBytes;
  private final SplittableRandom random;

  /** Random, because the key hash is public and an application's users may choose its keys. */
  private final long indexSeed;

  private volatile Slots slots = new Slots(MAX_SLOTS_PER_ROW);
  private int rowCount;
  private long sizeBytes;

  private static final class Slots {
    final int mask;
    final AtomicReferenceArray<@Nullable CachedRow> rows;

    /** A byte of each row's hash, or 0, so that the lookup of an absent key loads no row. */
    final byte[] tags;

    /** By home index, the tag of the last key that was not admitted. */
    final byte[] rejectedTags;

    Slots(int slotCount) {
      mask = slotCount - 1;
      rows = new AtomicReferenceArray<>(slotCount);
      tags = new byte[slotCount];
      rejectedTags = new byte[slotCount];
    }

    @Nullable CachedRow getRow(int index) {
      return tags[index & mask] == 0 ? null : rows.get(index & mask);
    }

    void setRow(int index, @Nullable CachedRow row) {
      tags[index & mask] = row == null ? 0 : computeTag(row.hash);
      rows.set(index & mask, row);
    }
  }

  RowSegment(long maxBytes, SplittableRandom random) {
    this.random = random;
    this.indexSeed = random.nextLong();
    this.maxBytes = maxBytes;
  }

  @Nullable CachedRow peekRow(long hash) {
    Slots currentSlots = slots;
    CachedRow row = currentSlots.getRow(findIndex(currentSlots, hash));
    return row != null && row.hash == hash ? row : null;
  }

  synchronized @Nullable CachedRow getRow(long hash) {
    return peekRow(hash);
  }

  synchronized void putRow(CachedRow row) {
    if (row.sizeBytes > maxBytes) {
      removeRow(row.hash);
      return;
    }
    CachedRow oldRow = peekRow(row.hash);
    if (oldRow == null && sizeBytes + row.sizeBytes > maxBytes && !admitKey(row.hash)) {
      return;
    }
    while (sizeBytes + row.sizeBytes - (oldRow == null ? 0 : oldRow.sizeBytes) > maxBytes) {
      removeSlot(chooseEvictionIndex());
      oldRow = peekRow(row.hash);
    }
    if (oldRow != null) {
      row.useCount = oldRow.useCount;
      releaseRow(oldRow);
    }
    slots.setRow(findIndex(slots, row.hash), row);
    sizeBytes += row.sizeBytes;
    if (2 * ++rowCount > slots.tags.length
        || MAX_SLOTS_PER_ROW * projectRowCount() < slots.tags.length) {
      resizeSlots();
    }
  }

  synchronized void removeRow(long hash) {
    removeSlot(findIndex(slots, hash));
  }

  private boolean admitKey(long hash) {
    int index = computeHomeIndex(hash) & slots.mask;
    boolean wasRejected = slots.rejectedTags[index] == computeTag(hash);
    slots.rejectedTags[index] = computeTag(hash);
    return wasRejected;
  }

  /** Moves later rows back, so that no probe sequence has a gap. */
  private void removeSlot(int removedIndex) {
    CachedRow row = slots.getRow(removedIndex);
    if (row == null) {
      return;
    }
    releaseRow(row);
    int gapIndex = removedIndex;
    for (int index = gapIndex + 1; (row = slots.getRow(index)) != null; index++) {
      if (((index - computeHomeIndex(row.hash)) & slots.mask) >= index - gapIndex) {
        slots.setRow(gapIndex, row);
        gapIndex = index;
      }
    }
    slots.setRow(gapIndex, null);
  }

  private void releaseRow(CachedRow row) {
    row.prepareRemoval();
    sizeBytes -= row.sizeBytes;
    rowCount--;
  }

  /** Also decrements use counts, so that keys which are no longer read are evicted. */
  private int chooseEvictionIndex() {
    int evictionIndex = 0;
    int lowestUseCount = Integer.MAX_VALUE;
    int sampleCount = 0;
    for (int index = random.nextInt();
        sampleCount < EVICTION_SAMPLE_SIZE && lowestUseCount > 0;
        index = random.nextInt()) {
      CachedRow row = slots.getRow(index);
      if (row == null) {
        continue;
      }
      if (row.useCount < lowestUseCount) {
        lowestUseCount = row.useCount;
        evictionIndex = index & slots.mask;
      }
      if (sampleCount++ == 0 && row.useCount > 0 && random.nextInt(EVICTIONS_PER_DECREMENT) == 0) {
        row.useCount--;
      }
    }
    return evictionIndex;
  }

  int getSlotCount() {
    return slots.tags.length;
  }

  /** Returns how many rows of the present mean size fill the segment. */
  private long projectRowCount() {
    return rowCount * maxBytes / sizeBytes;
  }

  private void resizeSlots() {
    int plannedRowCount =
        rowCount < MIN_PROJECTED_ROW_COUNT
            ? rowCount
            : (int) (PROJECTION_MARGIN * projectRowCount());
    Slots newSlots = new Slots(4 * Integer.highestOneBit(plannedRowCount));
    for (int index = 0; index <= slots.mask; index++) {
      CachedRow row = slots.getRow(index);
      if (row != null) {
        newSlots.setRow(findIndex(newSlots, row.hash), row);
      }
    }
    slots = newSlots;
  }

  /** Returns the index of the row with {@code hash}, or else of the empty slot for it. */
  private int findIndex(Slots targetSlots, long hash) {
    byte tag = computeTag(hash);
    int index = computeHomeIndex(hash) & targetSlots.mask;
    for (; targetSlots.tags[index] != 0; index = (index + 1) & targetSlots.mask) {
      CachedRow row = targetSlots.tags[index] == tag ? targetSlots.rows.get(index) : null;
      if (row != null && row.hash == hash) {
        break;
      }
    }
    return index;
  }

  private static byte computeTag(long hash) {
    return (byte) hash == 0 ? 1 : (byte) hash;
  }

  private int computeHomeIndex(long hash) {
    return (int) KeyHash.combineHash(hash, indexSeed);
  }
}
