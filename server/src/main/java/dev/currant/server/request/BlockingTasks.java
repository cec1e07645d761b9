package dev.currant.server.request;

import dev.currant.protocol.ErrorCode;
import dev.currant.server.config.ConfigException;
import dev.currant.server.resp.CommandException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs work that may block, such as a scan, away from an I/O thread.
 *
 * @param workers has a bounded queue
 * @param ioExecutor runs the callbacks
 */
public record BlockingTasks(Executor workers, ScheduledExecutorService ioExecutor) {
  /** An idle worker starts a task within this time. */
  private static final long MIN_QUEUE_TIMEOUT_NANOS = 100_000_000;

  /** Calls exactly one of the callbacks; a full queue calls {@code onFailure} inline. */
  public <T> void runTask(
      Callable<T> task, Consumer<T> onSuccess, BiConsumer<ErrorCode, String> onFailure) {
    try {
      workers.execute(() -> ioExecutor.execute(callTask(task, onSuccess, onFailure)));
    } catch (RejectedExecutionException exception) {
      onFailure.accept(ErrorCode.BUSY, "too many scans and operator commands are in progress");
    }
  }

  /**
   * As {@link #runTask}, but fails if no worker has started {@code task} within {@code
   * timeoutNanos}.
   */
  <T> void runTaskWithTimeout(
      long timeoutNanos,
      Callable<T> task,
      Consumer<T> onSuccess,
      BiConsumer<ErrorCode, String> onFailure) {
    Executor expiringWorkers =
        command -> {
          CompletableFuture<Boolean> start = new CompletableFuture<>();
          workers.execute(
              () -> {
                if (start.complete(true)) {
                  command.run();
                }
              });
          awaitFuture(
              start,
              Math.max(MIN_QUEUE_TIMEOUT_NANOS, timeoutNanos),
              _ -> {},
              () -> {
                if (start.complete(false)) {
                  onFailure.accept(
                      ErrorCode.DEADLINE,
                      "other scans and operator commands occupied all workers until the deadline");
                }
              });
        };
    new BlockingTasks(expiringWorkers, ioExecutor).runTask(task, onSuccess, onFailure);
  }

  /** Calls exactly one of the callbacks, and occupies no worker. {@code future} must not fail. */
  <T> void awaitFuture(
      CompletableFuture<T> future, long timeoutNanos, Consumer<T> onSuccess, Runnable onTimeout) {
    CompletableFuture<Boolean> timer = new CompletableFuture<>();
    Future<?> timerTask =
        ioExecutor.schedule(() -> timer.complete(true), timeoutNanos, TimeUnit.NANOSECONDS);
    // Unlike other dependents, that of anyOf leaves a shared future once the timer has expired.
    var _ =
        CompletableFuture.anyOf(future, timer)
            .thenRunAsync(
                () -> {
                  timerTask.cancel(false);
                  if (future.isDone()) {
                    onSuccess.accept(future.resultNow());
                  } else {
                    onTimeout.run();
                  }
                },
                ioExecutor);
  }

  private static <T> Runnable callTask(
      Callable<T> task, Consumer<T> onSuccess, BiConsumer<ErrorCode, String> onFailure) {
    try {
      T result = task.call();
      return () -> onSuccess.accept(result);
    } catch (CommandException exception) {
      return () -> onFailure.accept(exception.getCode(), exception.getDetail());
    } catch (ConfigException exception) {
      return () -> onFailure.accept(ErrorCode.ERR, String.valueOf(exception.getMessage()));
    } catch (Exception exception) {
      return () -> onFailure.accept(ErrorCode.UNAVAILABLE, exception.toString());
    }
  }
}
