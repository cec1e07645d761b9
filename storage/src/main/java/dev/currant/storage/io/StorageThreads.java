package dev.currant.storage.io;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A group of daemon threads that stop together. They are never interrupted, because an interrupt
 * closes any file channel in use. Thread-safe.
 */
public final class StorageThreads {
  /** The body of a thread. */
  public interface Task {
    void runTask() throws IOException;
  }

  private final Consumer<IOException> failureListener;
  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private final CountDownLatch stopLatch = new CountDownLatch(1);

  /** {@code failureListener} gets whatever a task throws before {@link #requestStop}. */
  public StorageThreads(Consumer<IOException> failureListener) {
    this.failureListener = failureListener;
  }

  /** Sets the interrupt flag again and returns the exception to throw. */
  public static InterruptedIOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for storage");
  }

  public void startThread(String name, Task task) {
    Thread thread =
        Thread.ofPlatform().daemon().name("currant-" + name).unstarted(() -> runTask(name, task));
    synchronized (threads) {
      if (!isStopping()) {
        threads.add(thread);
        thread.start();
      }
    }
  }

  public boolean isStopping() {
    return stopLatch.getCount() == 0;
  }

  /** Returns false, at once, if the group is stopping. */
  public boolean sleepUnlessStopping(long durationNanos) throws InterruptedIOException {
    try {
      return !stopLatch.await(durationNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException error) {
      throw restoreInterrupt();
    }
  }

  public void requestStop() {
    synchronized (threads) {
      stopLatch.countDown();
    }
  }

  /** Waits for every thread but the caller, even if interrupted. */
  public void awaitThreads() {
    boolean interrupted = false;
    for (Thread thread : threads) {
      while (thread.isAlive() && !thread.equals(Thread.currentThread())) {
        try {
          thread.join();
        } catch (InterruptedException error) {
          interrupted = true;
        }
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void runTask(String name, Task task) {
    try {
      task.runTask();
    } catch (IOException | RuntimeException | Error error) {
      if (!isStopping()) {
        failureListener.accept(
            error instanceof IOException ioError
                ? ioError
                : new IOException("thread " + name + " failed: " + error, error));
      }
    } finally {
      threads.remove(Thread.currentThread());
    }
  }
}
