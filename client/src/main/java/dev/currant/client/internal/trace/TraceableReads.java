package dev.currant.client.internal.trace;

import dev.currant.client.BatchResult;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a client or session, with a listener. It gets the trace of each of the call's
 * requests on its I/O thread, before the future completes. A hit of the near cache has none.
 */
public interface TraceableReads {
  CompletableFuture<ReadResult> getAsync(
      byte[] key, RequestOptions options, @Nullable Consumer<RequestTrace> traceListener);

  CompletableFuture<BatchResult> getBatchAsync(
      byte[][] keys, RequestOptions options, @Nullable Consumer<RequestTrace> traceListener);
}
