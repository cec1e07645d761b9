package dev.currant.simulation.runtime;

import java.util.Arrays;

/**
 * True time and the events ahead of it. Events with equal times run in the order of scheduling. One
 * thread owns a queue and every object of its run.
 */
public final class EventQueue {
  private static final int INITIAL_CAPACITY = 256;

  // A binary heap in parallel arrays: the queue is the hottest structure of a run.
  private long[] eventTimes = new long[INITIAL_CAPACITY];
  private long[] eventSequences = new long[INITIAL_CAPACITY];
  private Runnable[] eventActions = new Runnable[INITIAL_CAPACITY];
  private int eventCount;
  private long nextSequence;
  private long nowNanos;
  private boolean stopped;
  private long horizonNanos = Long.MAX_VALUE;

  /** Returns the true time since the start of the run. */
  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the time at which the innermost {@link #runUntil} returns. */
  long getHorizonNanos() {
    return horizonNanos;
  }

  public void scheduleAfter(long delayNanos, Runnable action) {
    scheduleAt(nowNanos + delayNanos, action);
  }

  /** Schedules {@code action} at {@code timeNanos}, or now if that time has passed. */
  public void scheduleAt(long timeNanos, Runnable action) {
    if (eventCount == eventTimes.length) {
      eventTimes = Arrays.copyOf(eventTimes, 2 * eventCount);
      eventSequences = Arrays.copyOf(eventSequences, 2 * eventCount);
      eventActions = Arrays.copyOf(eventActions, 2 * eventCount);
    }
    long eventNanos = Math.max(timeNanos, nowNanos);
    int index = eventCount++;
    while (index > 0 && eventTimes[(index - 1) / 2] > eventNanos) {
      moveEvent((index - 1) / 2, index);
      index = (index - 1) / 2;
    }
    eventTimes[index] = eventNanos;
    eventSequences[index] = nextSequence++;
    eventActions[index] = action;
  }

  /** Runs events until one of them calls {@link #stopRun}. */
  public void runUntilStopped() {
    runUntil(Long.MAX_VALUE);
  }

  public void stopRun() {
    stopped = true;
  }

  /**
   * Runs all events up to {@code endNanos} and advances the time to it. An event may call this
   * method, which suspends that event while the rest of the system runs.
   */
  public void runUntil(long endNanos) {
    long outerHorizonNanos = horizonNanos;
    horizonNanos = endNanos;
    while (!stopped && eventCount > 0 && eventTimes[0] <= endNanos) {
      nowNanos = eventTimes[0];
      Runnable action = eventActions[0];
      removeFirstEvent();
      action.run();
    }
    if (endNanos != Long.MAX_VALUE) {
      nowNanos = Math.max(nowNanos, endNanos);
    }
    horizonNanos = outerHorizonNanos;
  }

  private void removeFirstEvent() {
    int lastIndex = --eventCount;
    int index = 0;
    while (2 * index + 1 < eventCount) {
      int childIndex = 2 * index + 1;
      if (childIndex + 1 < eventCount && isEarlier(childIndex + 1, childIndex)) {
        childIndex++;
      }
      if (!isEarlier(childIndex, lastIndex)) {
        break;
      }
      moveEvent(childIndex, index);
      index = childIndex;
    }
    moveEvent(lastIndex, index);
  }

  private boolean isEarlier(int index, int otherIndex) {
    return eventTimes[index] != eventTimes[otherIndex]
        ? eventTimes[index] < eventTimes[otherIndex]
        : eventSequences[index] < eventSequences[otherIndex];
  }

  private void moveEvent(int fromIndex, int toIndex) {
    eventTimes[toIndex] = eventTimes[fromIndex];
    eventSequences[toIndex] = eventSequences[fromIndex];
    eventActions[toIndex] = eventActions[fromIndex];
  }
}
