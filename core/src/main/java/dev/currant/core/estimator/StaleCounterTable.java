package dev.currant.core.estimator;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One {@link StaleCounter} per exact confidence, since reads at another one do not advance its
 * windows. The least recently used counter is evicted. Thread-safe; only a new confidence locks.
 */
final class StaleCounterTable {
  static final int MAX_COUNTER_COUNT = 16;

  static final class Mapping {
    final double confidence;
    final StaleCounter counter;
    private volatile long lastUseSequence;

    private Mapping(double confidence, StaleCounter counter) {
      this.confidence = confidence;
      this.counter = counter;
    }
  }

  private final AtomicLong useSequence = new AtomicLong();

  /** Copied on write. */
  private volatile Mapping[] mappings = {};

  /** Whether a confidence without a counter may have uncounted stale reads, as after a restart. */
  private volatile boolean historyUnknown = true;

  void markHistoryComplete() {
    historyUnknown = false;
  }

  synchronized void markHistoryUnknown() {
    historyUnknown = true;
    mappings = new Mapping[0];
  }

  /** The caller must not change the array. */
  Mapping[] getMappings() {
    return mappings;
  }

  long getMaxPossibleCount(double confidence) {
    Mapping mapping = findMapping(confidence);
    if (mapping != null) {
      return mapping.counter.getMaxPossibleCount();
    }
    return historyUnknown ? StaleCounter.UNKNOWN_COUNT : 0;
  }

  StaleCounter getOrCreateCounter(double confidence) {
    Mapping mapping = findMapping(confidence);
    if (mapping == null) {
      mapping = insertMapping(confidence);
    }
    mapping.lastUseSequence = useSequence.incrementAndGet();
    return mapping.counter;
  }

  private @Nullable Mapping findMapping(double confidence) {
    for (Mapping mapping : mappings) {
      if (mapping.confidence == confidence) {
        return mapping;
      }
    }
    return null;
  }

  private synchronized Mapping insertMapping(double confidence) {
    Mapping existing = findMapping(confidence);
    if (existing != null) {
      return existing;
    }
    int index = mappings.length;
    Mapping[] newMappings = Arrays.copyOf(mappings, Math.min(index + 1, MAX_COUNTER_COUNT));
    if (index == MAX_COUNTER_COUNT) {
      historyUnknown = true;
      index = findLeastRecentlyUsedIndex();
    }
    newMappings[index] = new Mapping(confidence, new StaleCounter(historyUnknown));
    mappings = newMappings;
    return newMappings[index];
  }

  private int findLeastRecentlyUsedIndex() {
    int oldestIndex = 0;
    for (int index = 1; index < mappings.length; index++) {
      if (mappings[index].lastUseSequence < mappings[oldestIndex].lastUseSequence) {
        oldestIndex = index;
      }
    }
    return oldestIndex;
  }
}
