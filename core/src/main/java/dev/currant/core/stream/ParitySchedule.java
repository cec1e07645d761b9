package dev.currant.core.stream;

import dev.currant.core.wire.ParityWindow;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Divides the segments of each heartbeat into groups. Each group gets one {@link WindowParity} in
 * the next heartbeat, which also covers the two groups before it. Owned by the replica thread.
 */
final class ParitySchedule {
  private record DueParity(ParityWindow window, long queuedNanos) {}

  private final ArrayDeque<DueParity> dueParities = new ArrayDeque<>();

  /** By row index: the first segment of the last group with that row. */
  private final long[] groupStartNumbers = new long[ParityWindow.ROW_COUNT];

  private int nextRowIndex;
  private long groupedCount;

  /**
   * Groups the segments that were sent since the last call. Without any, an empty group completes
   * the parities of the earlier ones. A {@code maxGroupSize} of 0 gives the segments no parity.
   */
  void addSentSegments(long sentCount, int maxGroupSize, long nowNanos) {
    if (maxGroupSize == 0) {
      groupedCount = sentCount;
      Arrays.fill(groupStartNumbers, sentCount);
      return;
    }
    for (long groupCount = Math.max(1, Math.ceilDiv(sentCount - groupedCount, maxGroupSize));
        groupCount > 0;
        groupCount--) {
      int rowIndex = nextRowIndex;
      nextRowIndex = (rowIndex + 1) % ParityWindow.ROW_COUNT;
      groupStartNumbers[rowIndex] = groupedCount;
      groupedCount += (sentCount - groupedCount) / groupCount;
      long firstNumber = groupStartNumbers[nextRowIndex];
      if (firstNumber < groupedCount) {
        dueParities.add(
            new DueParity(
                new ParityWindow(firstNumber, (int) (groupedCount - firstNumber), rowIndex),
                nowNanos));
      }
    }
  }

  /**
   * Passes the due parities to {@code sender} until it returns false. Drops those that were queued
   * before {@code minQueuedNanos}, or that cover only the first {@code appliedCount} segments.
   */
  void sendParities(long appliedCount, long minQueuedNanos, Predicate<ParityWindow> sender) {
    while (!dueParities.isEmpty()) {
      DueParity parity = dueParities.element();
      if (parity.window.endNumber() > appliedCount
          && parity.queuedNanos >= minQueuedNanos
          && !sender.test(parity.window)) {
        return;
      }
      dueParities.remove();
    }
  }
}
