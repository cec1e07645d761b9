package dev.currant.core.estimator;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Cumulative counts from one reader thread, which alone writes them. The replica thread reads them
 * without synchronization.
 */
public final class ReadEvidence {
  private static final int READ_INDEX = 0;
  private static final int LEVEL_BASE = 1;
  private static final int CLASS_BASE = LEVEL_BASE + Audit.LEVEL_COUNT;
  private static final int REPLAY_BASE = CLASS_BASE + WriteHistory.CLASS_COUNT;
  private static final int AUDIT_BASE = REPLAY_BASE + WriteHistory.CLASS_COUNT * GapBuckets.COUNT;
  static final int SIZE = AUDIT_BASE + WriteHistory.CLASS_COUNT;

  private final AtomicLongArray counts = new AtomicLongArray(SIZE);
  private final long[] collectedCounts = new long[SIZE];

  ReadEvidence() {}

  /** Counts one dynamic read, on any path. */
  public void countRead() {
    incrementCount(READ_INDEX);
  }

  static int getReadIndex() {
    return READ_INDEX;
  }

  /** Returns the index of the count of candidates at a budget level. */
  static int getLevelIndex(int level) {
    return LEVEL_BASE + level;
  }

  /** Returns the index of the count of candidates in a risk class. */
  static int getClassIndex(int riskClass) {
    return CLASS_BASE + riskClass;
  }

  /** Returns the index of the count of candidates that a gap from this bucket on makes stale. */
  static int getReplayIndex(int riskClass, int bucket) {
    return REPLAY_BASE + riskClass * GapBuckets.COUNT + bucket;
  }

  /** Returns the index of the count of estimates in a risk class that the audit found stale. */
  static int getAuditIndex(int riskClass) {
    return AUDIT_BASE + riskClass;
  }

  void incrementCount(int index) {
    counts.setOpaque(index, counts.getPlain(index) + 1);
  }

  /** Adds what was counted since the last call to {@code totals}. For the replica thread. */
  void collectInto(long[] totals) {
    if (counts.getOpaque(READ_INDEX) == collectedCounts[READ_INDEX]) {
      return;
    }
    for (int index = 0; index < SIZE; index++) {
      long count = counts.getOpaque(index);
      totals[index] += count - collectedCounts[index];
      collectedCounts[index] = count;
    }
  }
}
