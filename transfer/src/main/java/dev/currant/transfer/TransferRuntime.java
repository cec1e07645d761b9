package dev.currant.transfer;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** The clock, sleeps and threads of a transfer. A simulation supplies its own. */
public interface TransferRuntime {
  TransferRuntime SYSTEM =
      new TransferRuntime() {
        @Override
        public long getMonotonicNanos() {
          return System.nanoTime();
        }

        @Override
        public void sleepNanos(long durationNanos) throws InterruptedException {
          TimeUnit.NANOSECONDS.sleep(durationNanos);
        }

        @Override
        public boolean allowsReadAhead() {
          return true;
        }
      };

  long getMonotonicNanos();

  default long getWallNanos() {
    return TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
  }

  /** Returns a text that no other call returns, in any process. */
  default String createRunId() {
    return UUID.randomUUID().toString();
  }

  /** Returns at once if {@code durationNanos} is not positive. */
  void sleepNanos(long durationNanos) throws InterruptedException;

  /** Returns once {@code future} has succeeded or failed. */
  default void awaitCompletion(CompletableFuture<?> future) {
    try {
      future.join();
    } catch (CompletionException _) {
      // The caller reads the outcome from the future.
    }
  }

  /** Returns whether other threads may parse the input. If not, the calling thread does. */
  boolean allowsReadAhead();
}
