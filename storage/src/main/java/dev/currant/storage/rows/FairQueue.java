package dev.currant.storage.rows;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** A queue that serves its clients round-robin, and each client's items in order. Thread-safe. */
final class FairQueue<T> {
  private final SequencedMap<Long, ArrayDeque<T>> itemsByClient = new LinkedHashMap<>();

  synchronized void addItem(long clientId, T item) {
    itemsByClient.computeIfAbsent(clientId, _ -> new ArrayDeque<>(1)).add(item);
  }

  /** The queue must not be empty. */
  synchronized T removeNextItem() {
    Map.Entry<Long, ArrayDeque<T>> first = itemsByClient.pollFirstEntry();
    if (first.getValue().size() > 1) {
      itemsByClient.put(first.getKey(), first.getValue());
    }
    return first.getValue().remove();
  }
}
