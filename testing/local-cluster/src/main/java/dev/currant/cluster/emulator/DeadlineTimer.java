package dev.currant.cluster.emulator;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs a task at the earliest of the deadlines requested since its last run. Owned by the loop. */
final class DeadlineTimer {
  private final EventExecutor eventLoop;
  private final Runnable expiry;
  private @Nullable Future<?> scheduledRun;
  private long scheduledNanos;

  DeadlineTimer(EventExecutor eventLoop, Runnable task) {
    this.eventLoop = eventLoop;
    this.expiry =
        () -> {
          scheduledRun = null;
          task.run();
        };
  }

  /** Returns the time of the loop's clock, which tests replace. */
  long getNowNanos() {
    return eventLoop.ticker().nanoTime();
  }

  void scheduleRun(long deadlineNanos) {
    if (scheduledRun != null && scheduledNanos <= deadlineNanos) {
      return;
    }
    cancelRun();
    scheduledNanos = deadlineNanos;
    scheduledRun = eventLoop.schedule(expiry, deadlineNanos - getNowNanos(), TimeUnit.NANOSECONDS);
  }

  void cancelRun() {
    if (scheduledRun != null) {
      scheduledRun.cancel(false);
      scheduledRun = null;
    }
  }
}
