package dev.currant.core.replication;

import java.util.ArrayDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pending entries in order of insertion. An entry leaves by becoming visible, and is dropped
 * lazily, so that adding and leaving cost O(1) without a lookup. Owned by the replica thread.
 */
final class PendingQueue {
  private static final int MIN_PURGE_SIZE = 1_024;

  private final ArrayDeque<InFlightEntry> entries = new ArrayDeque<>();
  private int purgeSize = MIN_PURGE_SIZE;

  void addEntry(InFlightEntry inFlight) {
    if (peekFirst() != null && entries.size() >= purgeSize) {
      entries.removeIf(each -> each.visible);
      purgeSize = MIN_PURGE_SIZE + 2 * entries.size();
    }
    entries.add(inFlight);
  }

  @Nullable InFlightEntry peekFirst() {
    while (!entries.isEmpty() && entries.element().visible) {
      entries.remove();
    }
    return entries.peek();
  }

  @Nullable InFlightEntry pollFirst() {
    return peekFirst() == null ? null : entries.remove();
  }

  /** Includes the visible entries that are not dropped yet. */
  Iterable<InFlightEntry> getEntries() {
    return entries;
  }

  Stream<InFlightEntry> streamEntries() {
    return entries.stream().filter(inFlight -> !inFlight.visible);
  }
}
