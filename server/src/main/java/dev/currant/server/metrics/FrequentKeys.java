package dev.currant.server.metrics;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;

/** Estimates which keys were recorded most often in the last 5 to 10 seconds. Thread-safe. */
public final class FrequentKeys {
  private static final long WINDOW_NANOS = 5_000_000_000L;
  private static final int MAX_TRACKED_KEY_COUNT = 256;
  static final int REPORTED_KEY_COUNT = 10;

  /** One of the most frequent keys, as {@link PrintableText}. */
  public record KeyRate(String keyText, double perSecond) {}

  private final LongAdder totalCount = new LongAdder();
  private final ReentrantLock lock = new ReentrantLock();

  /** Keys are ISO-8859-1 strings, one character per byte. */
  private Map<String, Long> currentCounts = new HashMap<>();

  private Map<String, Long> previousCounts = Map.of();
  private long windowStartNanos;

  FrequentKeys(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Never waits: while another thread holds the lock, only the total is updated. */
  public void recordKey(byte[] key, long weight, long nowNanos) {
    totalCount.add(weight);
    if (!lock.tryLock()) {
      return;
    }
    try {
      advanceWindow(nowNanos);
      currentCounts.merge(PrintableText.truncateBytes(key), weight, Long::sum);
      if (currentCounts.size() > MAX_TRACKED_KEY_COUNT) {
        subtractMedianCount();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns the sum of all weights since the node started. */
  long getTotalCount() {
    return totalCount.sum();
  }

  /** Returns up to ten keys, the most frequent first. */
  public List<KeyRate> listKeys(long nowNanos) {
    Map<String, Long> counts = new HashMap<>();
    double seconds;
    lock.lock();
    try {
      advanceWindow(nowNanos);
      counts.putAll(previousCounts);
      currentCounts.forEach((key, count) -> counts.merge(key, count, Long::sum));
      seconds = (nowNanos - windowStartNanos + WINDOW_NANOS) / 1e9;
    } finally {
      lock.unlock();
    }
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(REPORTED_KEY_COUNT)
        .map(
            entry ->
                new KeyRate(PrintableText.escapeText(entry.getKey()), entry.getValue() / seconds))
        .toList();
  }

  /** As in the Misra-Gries summary, this leaves room for a key that becomes frequent later. */
  private void subtractMedianCount() {
    long medianCount =
        currentCounts.values().stream()
            .mapToLong(Long::longValue)
            .sorted()
            .toArray()[MAX_TRACKED_KEY_COUNT / 2];
    currentCounts.values().removeIf(count -> count <= medianCount);
    currentCounts.replaceAll((_, count) -> count - medianCount);
  }

  private void advanceWindow(long nowNanos) {
    long windowCount = (nowNanos - windowStartNanos) / WINDOW_NANOS;
    if (windowCount > 0) {
      previousCounts = windowCount == 1 ? currentCounts : Map.of();
      currentCounts = new HashMap<>();
      windowStartNanos += windowCount * WINDOW_NANOS;
    }
  }
}
