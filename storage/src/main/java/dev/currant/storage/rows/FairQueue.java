package dev.currant.storage.rows;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** A queue that serves its clients round-robin, and each client's items in order. Thread-safe. */
final class FairQueue<T> {
  private final SequencedMap<Long, ArrayDeque<T>> itemsByClient = new LinkedHashMap<>();

  synchronized void addItem(long clientId, T item) {
    itemsByClient.computeIfAbsent(clientId, _ -> new ArrayDeque<>(1)).add(item);
  }

  /** Returns the removals after which {@code clientId} has no items, if all others keep some. */
  synchronized long countTurnsUntilEmpty(long clientId) {
    ArrayDeque<T> items = itemsByClient.get(clientId);
    return items == null ? 0 : (long) items.size() * itemsByClient.size();
  }

  /** The queue must not be empty. An item that {@code isExpired} does not end its client's turn. */
  synchronized T removeNextItem(Predicate<T> isExpired) {
    Map.Entry<Long, ArrayDeque<T>> first = itemsByClient.firstEntry();
    T item = first.getValue().remove();
    if (first.getValue().isEmpty()) {
      itemsByClient.remove(first.getKey());
    } else if (!isExpired.test(item)) {
      itemsByClient.putLast(first.getKey(), first.getValue());
    }
    return item;
  }
}
