package dev.currant.core.time;

import java.util.PriorityQueue;

/** Runs actions at monotonic times, ties in order of scheduling. Owned by the replica thread. */
public final class TimerQueue {
  private record Timer(long dueNanos, long sequence, Runnable action) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Timer> timers = new PriorityQueue<>();
  private long nextSequence;

  public void scheduleAction(long dueNanos, Runnable action) {
    timers.add(new Timer(dueNanos, nextSequence++, action));
  }

  public void runDueActions(long nowNanos) {
    while (getNextDueNanos() <= nowNanos) {
      timers.remove().action().run();
    }
  }

  public long getNextDueNanos() {
    return timers.isEmpty() ? Times.DISTANT_FUTURE : timers.element().dueNanos();
  }
}
