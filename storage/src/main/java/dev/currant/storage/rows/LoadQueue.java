package dev.currant.storage.rows;

import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs disk reads on a bounded pool of threads, in turns by client. A load that has not started in
 * time is refused, so that an overloaded disk serves only loads whose readers still wait. See
 * journal/bug-1462-disk-queue-ignores-deadlines.md. Thread-safe.
 */
final class LoadQueue implements AutoCloseable {
  /** The threads wait for the disk, so their number is its queue depth, whatever the core count. */
  static final int THREAD_COUNT = 16;

  /** The node's own loads have twice this limit, so that clients cannot displace them. */
  static final int MAX_CLIENT_LOAD_COUNT = 32_768;

  /** A backlog that lasts this long is an overload rather than a burst. */
  static final long OVERLOAD_NANOS = 50_000_000;

  private static final class Load {
    final Runnable task;

    /** Set by the thread that starts or refuses the load. */
    final AtomicBoolean claimed = new AtomicBoolean();

    @Nullable Future<?> expiry;

    Load(Runnable task) {
      this.task = task;
    }
  }

  private final LongSupplier clock;
  private final FairQueue<Load> loads = new FairQueue<>();
  private final AtomicInteger unfinishedCount = new AtomicInteger();
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("currant-loader-", 0).factory(),
          (load, _) -> load.run());
  private final ScheduledThreadPoolExecutor expiryTimer =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("currant-load-expiry").factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private volatile long averageLoadNanos;
  private volatile long backlogStartNanos;
  private volatile long lastOverloadNanos;

  LoadQueue(LongSupplier clock) {
    this.clock = clock;
    lastOverloadNanos = clock.getAsLong();
    expiryTimer.setRemoveOnCancelPolicy(true);
    // A cold cache needs them all at once, and an I/O thread would otherwise create them.
    executor.prestartAllCoreThreads();
    expiryTimer.prestartCoreThread();
  }

  /**
   * Runs {@code task}, or else {@code onRefusal} if the queue is full or no thread becomes free
   * within {@code maxWaitNanos}. A positive {@code clientId} is that of a client.
   */
  void submitLoad(long clientId, long maxWaitNanos, Runnable task, Runnable onRefusal) {
    long nowNanos = clock.getAsLong();
    if (!hasBacklog()) {
      backlogStartNanos = nowNanos;
    } else if (nowNanos - backlogStartNanos >= OVERLOAD_NANOS) {
      lastOverloadNanos = nowNanos;
    }
    if (unfinishedCount.get() >= (clientId > 0 ? 1 : 2) * MAX_CLIENT_LOAD_COUNT) {
      onRefusal.run();
      return;
    }
    Load load = new Load(task);
    if (unfinishedCount.incrementAndGet() > THREAD_COUNT && maxWaitNanos != Long.MAX_VALUE) {
      load.expiry =
          expiryTimer.schedule(
              () -> {
                if (load.claimed.compareAndSet(false, true)) {
                  onRefusal.run();
                }
              },
              maxWaitNanos,
              TimeUnit.NANOSECONDS);
    }
    loads.addItem(clientId, load);
    executor.execute(this::runNextLoad);
  }

  private void runNextLoad() {
    Load load = loads.removeNextItem(next -> next.claimed.get());
    try {
      if (load.claimed.compareAndSet(false, true)) {
        if (load.expiry != null) {
          load.expiry.cancel(false);
        }
        long startNanos = clock.getAsLong();
        load.task.run();
        // A concurrent update may be lost, which costs only its sample.
        long averageNanos = averageLoadNanos;
        averageLoadNanos = averageNanos + (clock.getAsLong() - startNanos - averageNanos) / 16;
      }
    } finally {
      unfinishedCount.decrementAndGet();
    }
  }

  /** Returns whether at least as many loads are queued as can run. */
  boolean hasBacklog() {
    return unfinishedCount.get() >= 2 * THREAD_COUNT;
  }

  /** Returns the time until the queued loads of {@code clientId} have started. */
  long estimateWaitNanos(long clientId) {
    long loadCount = Math.min(unfinishedCount.get(), loads.countTurnsUntilEmpty(clientId));
    return loadCount * averageLoadNanos / THREAD_COUNT;
  }

  /** Returns the longest wait after which a load still ends well within {@code timeoutNanos}. */
  long computeMaxWaitNanos(long timeoutNanos) {
    return timeoutNanos == Long.MAX_VALUE
        ? timeoutNanos
        : Math.max(timeoutNanos / 2, timeoutNanos - timeoutNanos / 8 - 2 * averageLoadNanos);
  }

  boolean wasOverloadedSince(long startNanos) {
    return lastOverloadNanos - startNanos > 0;
  }

  boolean isClosed() {
    return executor.isShutdown();
  }

  /** The tasks of queued and later loads still run. */
  @Override
  public void close() {
    executor.shutdown();
    expiryTimer.shutdownNow();
  }
}
