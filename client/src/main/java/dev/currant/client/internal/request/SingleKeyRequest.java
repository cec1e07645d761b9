package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.session.SessionTokens;
import org.jspecify.annotations.Nullable;

/** A request that is a whole call, and so has its own future. */
public abstract class SingleKeyRequest<T> extends Request {
  /** A copy: the caller may complete the future at any time, and then reuse its array. */
  public final byte[] key;

  public @Nullable T result;
  private final CallFuture<T> future;

  SingleKeyRequest(
      Owner owner, SessionTokens session, RequestOptions options, byte[] key, int valueBytes) {
    super(owner, session, options, key.length + valueBytes);
    this.key = key.clone();
    this.future = new CallFuture<>(getShard().callbackExecutor);
  }

  @Override
  public final CallFuture<T> getFuture() {
    return future;
  }

  @Override
  public void completeCall(@Nullable CurrantException error) {
    T value = result;
    if (error != null) {
      future.dispatchCompletion(() -> future.completeExceptionally(error));
    } else if (value != null && getShard().callbackExecutor == null) {
      future.complete(value);
    } else if (value != null) {
      future.dispatchCompletion(() -> future.complete(value));
    }
  }
}
