package dev.currant.bench.runtime;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * The threads of one run. It keeps the first failure of any of them, or of a callback. Thread-safe.
 */
public final class TaskGroup implements AutoCloseable {
  /** The body of a thread. It ends when interrupted. */
  @FunctionalInterface
  public interface Task {
    void runTask() throws IOException, InterruptedException;
  }

  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("bench-", 0).factory());
  private final CompletableFuture<Throwable> firstFailure = new CompletableFuture<>();

  /** Returns a future that completes normally when the task has ended, in whatever way. */
  public CompletableFuture<Void> startTask(Task task) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            task.runTask();
          } catch (IOException | InterruptedException | RuntimeException | Error failure) {
            reportFailure(failure);
          }
        },
        executor);
  }

  /** Makes an exceptional completion of {@code future} a failure of the run. */
  public void watchFuture(CompletableFuture<?> future) {
    var _ =
        future.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                reportFailure(failure);
              }
            });
  }

  /** Returns the result of a future that completes normally, unless a task fails first. */
  public <T extends @Nullable Object> T waitForResult(CompletableFuture<T> future) {
    CompletableFuture.anyOf(future, firstFailure).join();
    throwIfFailed();
    return future.join();
  }

  public void throwIfFailed() {
    if (firstFailure.isDone()) {
      Throwable failure = firstFailure.join();
      throw new IllegalStateException("the run failed: " + failure, failure);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void reportFailure(Throwable failure) {
    firstFailure.complete(failure);
  }
}
