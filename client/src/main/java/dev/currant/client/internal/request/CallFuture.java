package dev.currant.client.internal.request;

import dev.currant.client.internal.system.Blocking;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The future of one call, which notes whether a thread blocks on it. Such a thread does not depend
 * on the callback executor, all of whose threads may be blocked likewise.
 */
public final class CallFuture<T> extends CompletableFuture<T> {
  /** How long a blocked thread leaves a future with dependent actions to the executor. */
  private static final long EXECUTOR_TIMEOUT_MILLIS = 50;

  private final @Nullable Executor executor;

  /** With an executor: the action by which a blocked thread completes this future. */
  private final @Nullable CompletableFuture<Runnable> waiterAction;

  /** Only a hint for {@code EventLoop}, so it needs no synchronization. */
  private boolean awaited;

  @SuppressWarnings("FutureReturnValueIgnored") // The action cannot fail.
  CallFuture(@Nullable Executor executor) {
    this.executor = executor;
    CompletableFuture<Runnable> action = executor == null ? null : new CompletableFuture<>();
    this.waiterAction = action;
    if (action != null) {
      handle((result, error) -> action.complete(() -> {}));
    }
  }

  public boolean isAwaited() {
    return awaited;
  }

  /** Runs {@code completion}, which completes this future, on the executor if there is one. */
  void dispatchCompletion(Runnable completion) {
    // After a shutdown, CallerRunsPolicy discards a task without an exception.
    if (executor == null || waiterAction == null || isExecutorShutDown()) {
      completion.run();
      return;
    }
    waiterAction.complete(completion);
    try {
      executor.execute(completion);
    } catch (RejectedExecutionException exception) {
      completion.run();
    }
  }

  @Override
  public T join() {
    beginWait();
    if (waiterAction != null && !isDone()) {
      completeOnWaiter(waiterAction.join());
    }
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    beginWait();
    if (waiterAction != null && !isDone()) {
      completeOnWaiter(waiterAction.get());
    }
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (timeout > 0) {
      beginWait();
    }
    if (waiterAction != null && !isDone()) {
      completeOnWaiter(waiterAction.get(timeout, unit));
    }
    return super.get(timeout, unit);
  }

  private boolean isExecutorShutDown() {
    try {
      return executor instanceof ExecutorService service && service.isShutdown();
    } catch (RuntimeException exception) {
      // An application server's managed executor throws from its lifecycle methods.
      return false;
    }
  }

  private void beginWait() {
    awaited = true;
    if (!isDone()) {
      Blocking.checkBlockingAllowed();
    }
  }

  private void completeOnWaiter(Runnable completion) {
    // The constructor has added one dependent.
    if (getNumberOfDependents() > 1) {
      handle((result, error) -> true)
          .completeOnTimeout(false, EXECUTOR_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    }
    completion.run();
  }
}
