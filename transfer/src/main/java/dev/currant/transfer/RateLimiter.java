package dev.currant.transfer;

import java.util.concurrent.TimeUnit;

/** Spaces the rows of one load evenly. Not thread-safe. */
final class RateLimiter {
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final TransferRuntime runtime;
  private final long rowIntervalNanos;
  private long nextSendNanos;

  /** A {@code maxRowsPerSecond} of 0 sets no limit. */
  RateLimiter(TransferRuntime runtime, long maxRowsPerSecond) {
    this.runtime = runtime;
    this.rowIntervalNanos =
        maxRowsPerSecond == 0 ? 0 : TimeUnit.SECONDS.toNanos(1) / maxRowsPerSecond;
    this.nextSendNanos = runtime.getMonotonicNanos();
  }

  /** Applies the limit to one row, and returns the time before the wait. */
  long awaitSendTime() throws InterruptedException {
    long nowNanos = runtime.getMonotonicNanos();
    nextSendNanos = Math.max(nextSendNanos, nowNanos - MAX_BURST_NANOS) + rowIntervalNanos;
    runtime.sleepNanos(nextSendNanos - nowNanos);
    return nowNanos;
  }
}
