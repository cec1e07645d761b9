package dev.currant.bench.measure;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Counts failed items by their error message, with numbers masked. Thread-safe. */
public final class ErrorCounter {
  private static final int MAX_MESSAGE_COUNT = 1000;

  private final Map<String, AtomicLong> counts = new ConcurrentHashMap<>();

  /** Counts one item. Past {@link #MAX_MESSAGE_COUNT} distinct messages, new ones share a row. */
  public void addError(Throwable error) {
    String message = String.valueOf(error.getMessage());
    boolean hasRoom = counts.size() < MAX_MESSAGE_COUNT || counts.containsKey(message);
    counts
        .computeIfAbsent(hasRoom ? message : "other messages", _ -> new AtomicLong())
        .incrementAndGet();
  }

  public Map<String, Long> buildCounts() {
    Map<String, Long> merged = new TreeMap<>();
    counts.forEach(
        (message, count) ->
            merged.merge(message.replaceAll("\\b\\d+\\b", "N"), count.get(), Long::sum));
    return merged;
  }
}
