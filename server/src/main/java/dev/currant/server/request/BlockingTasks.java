package dev.currant.server.request;

import dev.currant.protocol.ErrorCode;
import dev.currant.server.config.ConfigException;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs work that may block, such as a scan, away from an I/O thread.
 *
 * @param workers has a bounded queue
 * @param ioExecutor runs the callbacks
 */
public record BlockingTasks(Executor workers, Executor ioExecutor) {

  /** Calls exactly one of the callbacks; a full queue calls {@code onFailure} inline. */
  public <T> void runTask(
      Callable<T> task, Consumer<T> onSuccess, BiConsumer<ErrorCode, String> onFailure) {
    try {
      workers.execute(() -> ioExecutor.execute(callTask(task, onSuccess, onFailure)));
    } catch (RejectedExecutionException exception) {
      onFailure.accept(ErrorCode.BUSY, "too many scans and operator commands are in progress");
    }
  }

  private static <T> Runnable callTask(
      Callable<T> task, Consumer<T> onSuccess, BiConsumer<ErrorCode, String> onFailure) {
    try {
      T result = task.call();
      return () -> onSuccess.accept(result);
    } catch (ConfigException exception) {
      return () -> onFailure.accept(ErrorCode.ERR, String.valueOf(exception.getMessage()));
    } catch (Exception exception) {
      return () -> onFailure.accept(ErrorCode.UNAVAILABLE, exception.toString());
    }
  }
}
