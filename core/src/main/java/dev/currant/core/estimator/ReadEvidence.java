package dev.currant.core.estimator;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * Cumulative counts from one reader thread, which alone writes them. The replica thread reads them
 * without synchronization.
 */
public final class ReadEvidence {

  private static final int CLASS_BASE = 0;
  private static final int REPLAY_TOTAL_INDEX = CLASS_BASE + WriteHistory.CLASS_COUNT;
  private static final int REPLAY_BASE = REPLAY_TOTAL_INDEX + 1;
  private static final int AUDIT_BASE = REPLAY_BASE + WriteHistory.CLASS_COUNT * GapBuckets.COUNT;
  static final int SIZE = AUDIT_BASE + WriteHistory.CLASS_COUNT;

  private final AtomicLongArray counts = new AtomicLongArray(SIZE);
  private final long[] collectedCounts = new long[SIZE];
  private final LongSupplier readCounter;
  private long takenReadCount;

  ReadEvidence(LongSupplier readCounter) {
    this.readCounter = readCounter;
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

  void countCandidate(int riskClass) {
    incrementCount(getClassIndex(riskClass));
  }

  public void countStaleEstimate(int riskClass) {
    incrementCount(getAuditIndex(riskClass));
  }

  void countReplay(int riskClass, int bucket) {
    incrementCount(getReplayIndex(riskClass, bucket));
    incrementCount(REPLAY_TOTAL_INDEX);
  }

  /** Returns the number of reads since the last call. For the replica thread. */
  long takeReadCount() {
    long previousCount = takenReadCount;
    takenReadCount = Math.max(previousCount, readCounter.getAsLong());
    return takenReadCount - previousCount;
  }

  /** Returns the number of replays since {@link #collectInto}. For the replica thread. */
  long getNewReplayCount() {
    return counts.getOpaque(REPLAY_TOTAL_INDEX) - collectedCounts[REPLAY_TOTAL_INDEX];
  }

  /** Adds all that was counted since the last call. For the replica thread. */
  void collectInto(long[] totals) {
    for (int index = 0; index < SIZE; index++) {
      long count = counts.getOpaque(index);
      totals[index] += count - collectedCounts[index];
      collectedCounts[index] = count;
    }
  }

  private void incrementCount(int index) {
    counts.setOpaque(index, counts.getPlain(index) + 1);
  }
}
