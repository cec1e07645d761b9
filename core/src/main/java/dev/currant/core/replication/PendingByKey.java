package dev.currant.core.replication;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pending entries in order of key and version, so that a hot key's thousands cost a read no more
 * than a cold key's one. Only a search sorts them, and most entries never meet one. A batch is not
 * sorted, since that would cost more than replicating it: it gets a set of its slots. Owned by the
 * replica thread.
 */
final class PendingByKey {
  /** One tree for all slots would cost each write a dozen cache misses while reads wait. */
  private final Int2ObjectOpenHashMap<TreeMap<Entry, InFlightEntry>> entriesBySlot =
      new Int2ObjectOpenHashMap<>();

  private final Map<InFlightEntry, BitSet> slotsByBatch = new LinkedHashMap<>();
  private final PendingQueue unsortedEntries = new PendingQueue();

  void addEntry(InFlightEntry inFlight) {
    unsortedEntries.addEntry(inFlight);
  }

  void removeEntry(InFlightEntry inFlight) {
    if (inFlight.indexedByKey && inFlight.getPayload() instanceof Entry entry) {
      getSlotEntries(entry).remove(entry);
    } else if (inFlight.indexedByKey) {
      slotsByBatch.remove(inFlight);
    }
  }

  /**
   * Returns the highest version of {@code key} up to {@code maxVersion} that passes, or null. A
   * batch is within {@code maxVersion} if its own version is.
   */
  @Nullable InFlightEntry findHighest(
      byte[] key, long maxVersion, Predicate<InFlightEntry> filter) {
    sortNewEntries();
    InFlightEntry highest = findHighestSingle(key, maxVersion, filter);
    int slot = slotsByBatch.isEmpty() ? 0 : Slots.computeSlot(key);
    for (Map.Entry<InFlightEntry, BitSet> candidate : slotsByBatch.entrySet()) {
      InFlightEntry batch = candidate.getKey();
      if (candidate.getValue().get(slot) && batch.version <= maxVersion && filter.test(batch)) {
        highest = selectHigher(key, highest, batch);
      }
    }
    return highest;
  }

  /** Returns the one with the higher version of {@code key}; {@code first} if neither has one. */
  static @Nullable InFlightEntry selectHigher(
      byte[] key, @Nullable InFlightEntry first, @Nullable InFlightEntry second) {
    return findRowVersion(key, second) > findRowVersion(key, first) ? second : first;
  }

  private static long findRowVersion(byte[] key, @Nullable InFlightEntry inFlight) {
    return inFlight == null ? Versions.NEVER_WRITTEN : inFlight.findRowVersion(key);
  }

  private @Nullable InFlightEntry findHighestSingle(
      byte[] key, long maxVersion, Predicate<InFlightEntry> filter) {
    Entry bound = new Entry(key, null, maxVersion);
    for (InFlightEntry inFlight :
        getSlotEntries(bound).headMap(bound, true).descendingMap().values()) {
      if (inFlight.findRow(key) == null) {
        break;
      }
      if (filter.test(inFlight)) {
        return inFlight;
      }
    }
    return null;
  }

  private void sortNewEntries() {
    for (InFlightEntry next = unsortedEntries.pollFirst();
        next != null;
        next = unsortedEntries.pollFirst()) {
      next.indexedByKey = true;
      if (next.getPayload() instanceof Entry entry) {
        getSlotEntries(entry).put(entry, next);
      } else {
        BitSet slots = new BitSet(Slots.SLOT_COUNT);
        for (int index = 0; index < next.getPayload().getEntryCount(); index++) {
          slots.set(next.getPayload().getEntrySlot(index));
        }
        slotsByBatch.put(next, slots);
      }
    }
  }

  private NavigableMap<Entry, InFlightEntry> getSlotEntries(Entry entry) {
    return entriesBySlot.computeIfAbsent(
        entry.getSlot(), _ -> new TreeMap<>(PendingByKey::compareEntries));
  }

  private static int compareEntries(Entry first, Entry second) {
    int keyOrder = Arrays.compare(first.getKey(), second.getKey());
    return keyOrder != 0 ? keyOrder : Long.compare(first.getVersion(), second.getVersion());
  }
}
