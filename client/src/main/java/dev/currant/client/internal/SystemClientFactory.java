package dev.currant.client.internal;

import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.internal.config.ClientFactory;
import dev.currant.client.internal.config.ClientSettings;
import dev.currant.client.internal.system.SystemPlatform;
import dev.currant.protocol.ErrorCode;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Connects clients on the {@link SystemPlatform}. */
public final class SystemClientFactory implements ClientFactory {
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failed connection leaves nothing to close.
  public CurrantClient connectClient(ClientSettings settings) {
    CompletableFuture<MultiplexingClient> client =
        MultiplexingClient.connectAsync(settings, new SystemPlatform());
    try {
      return client.get();
    } catch (ExecutionException exception) {
      throw (RuntimeException) Objects.requireNonNull(exception.getCause());
    } catch (InterruptedException exception) {
      client.thenAccept(CurrantClient::close);
      Thread.currentThread().interrupt();
      throw CurrantException.createForCode(ErrorCode.UNAVAILABLE, "connect was interrupted");
    }
  }
}
