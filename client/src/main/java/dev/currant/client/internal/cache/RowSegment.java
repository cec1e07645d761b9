package dev.currant.client.internal.cache;

import dev.currant.protocol.KeyHash;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * One part of a {@link RowTable}: linear probing at a load of at most one half, and eviction of the
 * least used row of a sample. Thread-safe.
 */
final class RowSegment {
  private static final int MAX_SLOTS_PER_ROW = 8;
  private static final int EVICTION_SAMPLE_SIZE = 8;
  private static final int EVICTIONS_PER_DECREMENT = 16;

  private final long maxBytes;
  private final SplittableRandom random = new SplittableRandom();

  /** Random, because the key hash is public and an application's users may choose its keys. */
  private final long indexSeed = random.nextLong();

  private volatile AtomicReferenceArray<@Nullable CachedRow> slots =
      new AtomicReferenceArray<>(MAX_SLOTS_PER_ROW);
  private int rowCount;
  private long sizeBytes;

  RowSegment(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Nullable CachedRow peekRow(long hash) {
    AtomicReferenceArray<@Nullable CachedRow> currentSlots = slots;
    int mask = currentSlots.length() - 1;
    for (int index = computeHomeIndex(hash); ; index++) {
      CachedRow row = currentSlots.get(index & mask);
      if (row == null || row.hash == hash) {
        return row;
      }
    }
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
    while (sizeBytes + row.sizeBytes - (oldRow == null ? 0 : oldRow.sizeBytes) > maxBytes) {
      removeSlot(chooseEvictionIndex());
      oldRow = peekRow(row.hash);
    }
    if (oldRow != null) {
      row.useCount = oldRow.useCount;
      releaseRow(oldRow);
    }
    slots.set(findIndex(slots, row.hash), row);
    sizeBytes += row.sizeBytes;
    if (2 * ++rowCount > slots.length() || MAX_SLOTS_PER_ROW * (long) rowCount < slots.length()) {
      resizeSlots();
    }
  }

  synchronized void removeRow(long hash) {
    removeSlot(findIndex(slots, hash));
  }

  /** Moves later rows back, so that no probe sequence has a gap. */
  private void removeSlot(int removedIndex) {
    CachedRow row = slots.get(removedIndex);
    if (row == null) {
      return;
    }
    releaseRow(row);
    int mask = slots.length() - 1;
    int gapIndex = removedIndex;
    for (int index = gapIndex + 1; (row = slots.get(index & mask)) != null; index++) {
      if (((index - computeHomeIndex(row.hash)) & mask) >= index - gapIndex) {
        slots.set(gapIndex & mask, row);
        gapIndex = index;
      }
    }
    slots.set(gapIndex & mask, null);
  }

  private void releaseRow(CachedRow row) {
    row.prepareRemoval();
    sizeBytes -= row.sizeBytes;
    rowCount--;
  }

  /** Also decrements use counts, so that keys which are no longer read are evicted. */
  private int chooseEvictionIndex() {
    int mask = slots.length() - 1;
    int evictionIndex = 0;
    int lowestUseCount = Integer.MAX_VALUE;
    int sampleCount = 0;
    for (int index = random.nextInt();
        sampleCount < EVICTION_SAMPLE_SIZE && lowestUseCount > 0;
        index = random.nextInt()) {
      CachedRow row = slots.get(index & mask);
      if (row == null) {
        continue;
      }
      if (row.useCount < lowestUseCount) {
        lowestUseCount = row.useCount;
        evictionIndex = index & mask;
      }
      if (sampleCount++ == 0 && row.useCount > 0 && random.nextInt(EVICTIONS_PER_DECREMENT) == 0) {
        row.useCount--;
      }
    }
    return evictionIndex;
  }

  private void resizeSlots() {
    AtomicReferenceArray<@Nullable CachedRow> newSlots =
        new AtomicReferenceArray<>(4 * Integer.highestOneBit(rowCount));
    for (int index = 0; index < slots.length(); index++) {
      CachedRow row = slots.get(index);
      if (row != null) {
        newSlots.setPlain(findIndex(newSlots, row.hash), row);
      }
    }
    slots = newSlots;
  }

  /** Returns the index of the row with {@code hash}, or else of the empty slot for it. */
  private int findIndex(AtomicReferenceArray<@Nullable CachedRow> targetSlots, long hash) {
    int mask = targetSlots.length() - 1;
    int index = computeHomeIndex(hash);
    CachedRow row;
    while ((row = targetSlots.get(index & mask)) != null && row.hash != hash) {
      index++;
    }
    return index & mask;
  }

  private int computeHomeIndex(long hash) {
    return (int) KeyHash.combineHash(hash, indexSeed);
  }
}
