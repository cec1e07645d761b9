package dev.currant.core.time;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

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

  private record Timeout(
      long checkNanos, long dueNanos, BooleanSupplier isObsolete, Runnable action) {}

  /** Nearly every request has finished by this age. */
  private static final long TIMEOUT_CHECK_DELAY_NANOS = 250 * Times.MILLISECOND;

  private final PriorityQueue<Timer> timers = new PriorityQueue<>();
  private final ArrayDeque<Timeout> uncheckedTimeouts = new ArrayDeque<>();
  private long nextSequence;

  public void scheduleAction(long dueNanos, Runnable action) {
    timers.add(new Timer(dueNanos, nextSequence++, action));
  }

  /**
   * Like {@link #scheduleAction}, for an action that does nothing once {@code isObsolete} is true.
   * A distant one enters the heap only if it is still needed shortly before it is due, so it
   * usually costs O(1).
   */
  public void scheduleTimeout(
      long dueNanos, long nowNanos, BooleanSupplier isObsolete, Runnable action) {
    if (dueNanos - nowNanos <= 2 * TIMEOUT_CHECK_DELAY_NANOS) {
      scheduleAction(dueNanos, action);
    } else {
      uncheckedTimeouts.add(
          new Timeout(nowNanos + TIMEOUT_CHECK_DELAY_NANOS, dueNanos, isObsolete, action));
    }
  }

  public void runDueActions(long nowNanos) {
    while (!uncheckedTimeouts.isEmpty() && uncheckedTimeouts.element().checkNanos() <= nowNanos) {
      Timeout timeout = uncheckedTimeouts.remove();
      if (!timeout.isObsolete().getAsBoolean()) {
        scheduleTimeout(timeout.dueNanos(), nowNanos, timeout.isObsolete(), timeout.action());
      }
    }
    while (getNextDueNanos() <= nowNanos) {
      timers.remove().action().run();
    }
  }

  public long getNextDueNanos() {
    long dueNanos = timers.isEmpty() ? Times.DISTANT_FUTURE : timers.element().dueNanos();
    // No unchecked timeout is due before this, and regular polls usually check it sooner.
    return uncheckedTimeouts.isEmpty()
        ? dueNanos
        : Math.min(dueNanos, uncheckedTimeouts.element().checkNanos() + TIMEOUT_CHECK_DELAY_NANOS);
  }
}
