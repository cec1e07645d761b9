package dev.currant.server;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * One daemon thread for timers. A task's failure reaches the uncaught exception handler, and tasks
 * that arrive after the stop are dropped.
 */
final class TimerThread extends ScheduledThreadPoolExecutor {
  TimerThread(String threadName) {
    super(1, Thread.ofPlatform().name(threadName).daemon().factory(), new DiscardPolicy());
    // At a thread limit, a later start would fail inside a request.
    prestartAllCoreThreads();
  }

  /** Interrupts the running task, and waits for its end. */
  void stopThread() {
    shutdownNow();
    close();
  }

  @Override
  protected void afterExecute(Runnable task, @Nullable Throwable failure) {
    if (task instanceof Future<?> future && future.state() == Future.State.FAILED) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, future.exceptionNow());
    }
  }
}
