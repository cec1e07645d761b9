package dev.currant.core.wire;

import dev.currant.core.time.Times;

/**
 * The voters that were silent when a coordinator chose a due time. Their votes count toward the
 * entry's taking effect only from {@code delayMillis} after that time, so until then no read
 * depends on them.
 */
public record VoteDeferral(int voterMask, int delayMillis) {
  public static final VoteDeferral NONE = new VoteDeferral(0, 0);

  public boolean includesVoter(int voterIndex) {
    return (voterMask & (1 << voterIndex)) != 0;
  }

  /** Returns the delay on the fastest clock. */
  public long getLongestDelayNanos() {
    return delayMillis * Times.MILLISECOND + Times.computeMaxDrift(delayMillis * Times.MILLISECOND);
  }

  /** Returns the delay on the slowest clock. */
  public long getShortestDelayNanos() {
    return delayMillis * Times.MILLISECOND - Times.computeMaxDrift(delayMillis * Times.MILLISECOND);
  }
}
