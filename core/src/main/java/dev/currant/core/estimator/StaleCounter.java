package dev.currant.core.estimator;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The stale reads that can still share a window with this node's next answer. They expire by
 * answers and never by time, since a window of an idle cluster lasts indefinitely. Thread-safe;
 * only the replica thread expires reads.
 */
final class StaleCounter {
  /** Exceeds every share. */
  static final long UNKNOWN_COUNT = Integer.MAX_VALUE;

  private final AtomicLong answerCount = new AtomicLong();
  private final AtomicLong totalCount = new AtomicLong();
  private volatile long expiredCount;
  private volatile boolean historyUnknown;

  // The counts at the last expiry.
  private long checkpointAnswerCount;
  private long checkpointTotalCount;

  /** {@code historyUnknown} says that any number of stale reads can precede this counter. */
  StaleCounter(boolean historyUnknown) {
    this.historyUnknown = historyUnknown;
  }

  void addAnswers(int count) {
    answerCount.addAndGet(count);
  }

  void addStaleRead() {
    totalCount.incrementAndGet();
  }

  long getAnswerCount() {
    return answerCount.get();
  }

  long getTotalCount() {
    return totalCount.get();
  }

  /** Returns the stale reads that were added and have not expired. */
  long getKnownCount() {
    long expired = expiredCount;
    return totalCount.get() - expired;
  }

  long getMaxPossibleCount() {
    return historyUnknown ? UNKNOWN_COUNT : getKnownCount();
  }

  /** Keeps each stale read for one to two times {@code retentionAnswerCount} answers. */
  void expireAfterAnswers(long retentionAnswerCount) {
    if (answerCount.get() - checkpointAnswerCount >= retentionAnswerCount) {
      expiredCount = checkpointTotalCount;
      historyUnknown = false;
      checkpointTotalCount = totalCount.get();
      checkpointAnswerCount = answerCount.get();
    }
  }
}
