package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.routing.ShardRouter;
import dev.currant.client.internal.session.SessionTokens;
import org.jspecify.annotations.Nullable;

/** A request that is a whole call, and so has its own future. */
public abstract class SingleKeyRequest<T> extends Request {
  public final byte[] key;
  public @Nullable T result;
  private final CallFuture<T> future = new CallFuture<>();

  SingleKeyRequest(
      ShardRouter router,
      SessionTokens session,
      RequestOptions options,
      byte[] key,
      int valueBytes) {
    super(router, session, options, key.length + valueBytes);
    this.key = key;
  }

  @Override
  public final CallFuture<T> getFuture() {
    return future;
  }

  @Override
  public void completeCall(@Nullable CurrantException error) {
    if (error != null) {
      future.completeExceptionally(error);
    } else if (result != null) {
      future.complete(result);
    }
  }
}
