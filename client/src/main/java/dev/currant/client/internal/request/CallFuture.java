package dev.currant.client.internal.request;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The future of one call, which notes whether a thread blocks on it. */
public final class CallFuture<T> extends CompletableFuture<T> {
  /** Only a hint for {@code IterationPacer}, so it needs no synchronization. */
  private boolean awaited;

  public boolean isAwaited() {
    return awaited;
  }

  @Override
  public T join() {
    awaited = true;
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    awaited = true;
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    awaited = true;
    return super.get(timeout, unit);
  }
}
