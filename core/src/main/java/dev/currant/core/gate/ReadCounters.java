package dev.currant.core.gate;

import dev.currant.protocol.ReadPath;
import java.util.concurrent.atomic.AtomicLongArray;

/** The outcomes of one reader's reads. Written by that reader's thread alone, read by any. */
final class ReadCounters {
  private static final int FAILED_INDEX = ReadPath.values().length;
  private static final int REFUSED_INDEX = FAILED_INDEX + 1;
  private static final int UNGATED_INDEX = REFUSED_INDEX + 1;
  private static final int WAIT_START_INDEX = UNGATED_INDEX + 1;
  private static final int WAIT_END_INDEX = WAIT_START_INDEX + 1;

  /** Longer than needed, so that two readers' counters never share a cache line. */
  private final AtomicLongArray counts = new AtomicLongArray(16);

  @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
  void countAnswer(ReadPath path) {
    incrementCount(path.ordinal());
  }

  /** Marks the next answer as one without any confidence. */
  void countUngatedAnswer() {
    incrementCount(UNGATED_INDEX);
  }

  /** Returns the number of answers with a confidence above 0. Concurrent answers may lower it. */
  long getDynamicReadCount() {
    long count = 0;
    for (int index = 0; index < FAILED_INDEX; index++) {
      count += counts.getOpaque(index);
    }
    return count - counts.getOpaque(UNGATED_INDEX);
  }

  void countFailure() {
    incrementCount(FAILED_INDEX);
  }

  @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
  long getAnswerCount(ReadPath path) {
    return counts.getOpaque(path.ordinal());
  }

  void countRefusal() {
    incrementCount(REFUSED_INDEX);
  }

  long getRefusalCount() {
    return counts.getOpaque(REFUSED_INDEX);
  }

  long getFailureCount() {
    return counts.getOpaque(FAILED_INDEX);
  }

  void countWaitStart() {
    incrementCount(WAIT_START_INDEX);
  }

  void countWaitEnd() {
    incrementCount(WAIT_END_INDEX);
  }

  long getTotalWaitCount() {
    return counts.getOpaque(WAIT_START_INDEX);
  }

  long getWaitingCount() {
    return Math.max(0, getTotalWaitCount() - counts.getOpaque(WAIT_END_INDEX));
  }

  private void incrementCount(int index) {
    counts.setOpaque(index, counts.getPlain(index) + 1);
  }
}
