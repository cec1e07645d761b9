package dev.currant.protocol.routing;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A hashed timer wheel with intrusive entries: scheduling and cancelling take constant time and
 * allocate nothing. A timer never fires early. Owned by one I/O thread.
 */
public final class TimerWheel {
  /** A timer that fires later shows a stall of the wheel's own thread or machine. */
  public static final long MAX_PUNCTUAL_DELAY_NANOS = 2 * Times.NANOS_PER_MILLI;

  /** A tick is 262 microseconds, and a revolution 1.07 seconds. */
  private static final int TICK_SHIFT = 18;

  private static final int BUCKET_COUNT = 4096;
  private static final int UNSCHEDULED = -1;

  /** Holds the timers of the bucket being expired, which their handlers may cancel. */
  private static final int EXPIRING_BUCKET = BUCKET_COUNT;

  /** An object with at most one pending expiry. */
  public abstract static class Timer {
    private @Nullable Timer previousTimer;
    private @Nullable Timer nextTimer;
    private int bucketIndex = UNSCHEDULED;
    private long dueNanos = Times.NEVER;

    public abstract void handleTimer(long nowNanos);
  }

  private final @Nullable Timer[] buckets = new Timer[BUCKET_COUNT + 1];
  private final BitSet occupiedBuckets = new BitSet(BUCKET_COUNT + 1);

  /** The earliest tick that has not been expired. */
  private long nextTick;

  public TimerWheel(long nowNanos) {
    nextTick = nowNanos >> TICK_SHIFT;
  }

  public void scheduleTimer(Timer timer, long dueNanos) {
    cancelTimer(timer);
    timer.dueNanos = dueNanos;
    linkTimer(timer, getBucketIndex(Math.max(nextTick, dueNanos >> TICK_SHIFT)));
  }

  /** Schedules {@code timer} unless it is already due at or before {@code dueNanos}. */
  public void advanceTimer(Timer timer, long dueNanos) {
    if (dueNanos < timer.dueNanos) {
      scheduleTimer(timer, dueNanos);
    }
  }

  public void cancelTimer(Timer timer) {
    if (timer.bucketIndex == UNSCHEDULED) {
      return;
    }
    if (timer.nextTimer != null) {
      timer.nextTimer.previousTimer = timer.previousTimer;
    }
    if (timer.previousTimer != null) {
      timer.previousTimer.nextTimer = timer.nextTimer;
    } else {
      buckets[timer.bucketIndex] = timer.nextTimer;
      occupiedBuckets.set(timer.bucketIndex, timer.nextTimer != null);
    }
    timer.previousTimer = null;
    timer.nextTimer = null;
    timer.bucketIndex = UNSCHEDULED;
    timer.dueNanos = Times.NEVER;
  }

  /** Returns when {@link #expireTimers} next has work, at most one revolution ahead. */
  public long getNextExpiryNanos() {
    int startIndex = getBucketIndex(nextTick);
    int index = occupiedBuckets.nextSetBit(startIndex);
    if (index < 0) {
      index = occupiedBuckets.nextSetBit(0);
    }
    int tickCount = index < 0 ? BUCKET_COUNT : getBucketIndex(index - startIndex);
    return (nextTick + tickCount + 1) << TICK_SHIFT;
  }

  /** Fires the timers of every tick that ended by {@code nowNanos}. */
  public void expireTimers(long nowNanos) {
    long currentTick = nowNanos >> TICK_SHIFT;
    nextTick = Math.max(nextTick, currentTick - BUCKET_COUNT);
    while (nextTick < currentTick) {
      int index = getBucketIndex(nextTick++);
      for (Timer timer = buckets[index]; timer != null; timer = buckets[index]) {
        long dueNanos = timer.dueNanos;
        cancelTimer(timer);
        timer.dueNanos = dueNanos;
        linkTimer(timer, EXPIRING_BUCKET);
      }
      for (Timer timer = buckets[EXPIRING_BUCKET];
          timer != null;
          timer = buckets[EXPIRING_BUCKET]) {
        if (timer.dueNanos > nowNanos) {
          scheduleTimer(timer, timer.dueNanos);
        } else {
          cancelTimer(timer);
          timer.handleTimer(nowNanos);
        }
      }
    }
  }

  private void linkTimer(Timer timer, int index) {
    Timer head = buckets[index];
    if (head != null) {
      head.previousTimer = timer;
    } else {
      occupiedBuckets.set(index);
    }
    timer.nextTimer = head;
    timer.bucketIndex = index;
    buckets[index] = timer;
  }

  private static int getBucketIndex(long tick) {
    return (int) (tick & (BUCKET_COUNT - 1));
  }
}
