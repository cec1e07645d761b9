package dev.currant.core.replication;

import dev.currant.protocol.Versions;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A map from versions to entries. A coordinator's consecutive versions share a page, so that a run
 * of votes costs one cache miss instead of one each. Owned by the replica thread.
 */
final class EntriesByVersion {
  private static final int PAGE_SIZE = 16;
  private static final int INDEX_SHIFT = Long.bitCount(Versions.REPLICA_INDEX_MASK);
  private static final long INDEX_MASK = (PAGE_SIZE - 1L) << INDEX_SHIFT;

  private static final class Page {
    final @Nullable InFlightEntry[] entries = new @Nullable InFlightEntry[PAGE_SIZE];
    int entryCount;
  }

  private final Long2ObjectOpenHashMap<Page> pages = new Long2ObjectOpenHashMap<>();

  @Nullable InFlightEntry findEntry(long version) {
    Page page = pages.get(version & ~INDEX_MASK);
    return page == null ? null : page.entries[getIndex(version)];
  }

  /** Returns false if the map has an entry of that version. */
  boolean tryAddEntry(InFlightEntry inFlight) {
    Page page = pages.computeIfAbsent(inFlight.version & ~INDEX_MASK, _ -> new Page());
    int index = getIndex(inFlight.version);
    if (page.entries[index] != null) {
      return false;
    }
    page.entries[index] = inFlight;
    page.entryCount++;
    return true;
  }

  void removeEntry(long version) {
    Page page = pages.get(version & ~INDEX_MASK);
    if (page != null && page.entries[getIndex(version)] != null) {
      page.entries[getIndex(version)] = null;
      if (--page.entryCount == 0) {
        pages.remove(version & ~INDEX_MASK);
      }
    }
  }

  /** Returns a copy, in no particular order. */
  List<InFlightEntry> listEntries() {
    return pages.values().stream()
        .flatMap(page -> Arrays.stream(page.entries))
        .filter(Objects::nonNull)
        .toList();
  }

  private static int getIndex(long version) {
    return (int) ((version & INDEX_MASK) >>> INDEX_SHIFT);
  }
}
