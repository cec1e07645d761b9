package dev.currant.bench.load;

import java.util.concurrent.Semaphore;

/**
 * Limits the steps of a closed-loop pass that are in flight. The limit falls by one with each
 * failure and grows slowly with successes, so it settles at what the cluster admits. Thread-safe.
 */
final class ConcurrencyWindow {
  private static final int SUCCESSES_PER_INCREASE = 16;
  private static final int MAX_TO_MIN_RATIO = 16;

  private final int maxSize;
  private final int minSize;
  private final Semaphore permits;
  private int size;
  private long successCount;

  ConcurrencyWindow(int maxSize) {
    this.maxSize = maxSize;
    this.minSize = Math.max(1, maxSize / MAX_TO_MIN_RATIO);
    this.size = Math.max(1, maxSize / 4);
    this.permits = new Semaphore(size);
  }

  /** Blocks until another step may start. */
  void startStep() throws InterruptedException {
    permits.acquire();
  }

  synchronized void finishStep(boolean isSuccess) {
    int oldSize = size;
    if (!isSuccess) {
      size = Math.max(minSize, size - 1);
    } else if (++successCount % SUCCESSES_PER_INCREASE == 0) {
      size = Math.min(maxSize, size + 1);
    }
    permits.release(1 + size - oldSize);
    if (permits.availablePermits() == size) {
      notifyAll();
    }
  }

  synchronized boolean isAtMinimum() {
    return size == minSize;
  }

  /** Blocks until every started step has finished. */
  synchronized void waitUntilIdle() throws InterruptedException {
    while (permits.availablePermits() < size) {
      wait();
    }
  }
}
