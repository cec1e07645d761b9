package dev.currant.client.internal;

import dev.currant.client.BatchResult;
import dev.currant.client.BulkWriter;
import dev.currant.client.ChangePage;
import dev.currant.client.ClientStatistics;
import dev.currant.client.CurrantClient;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.ScanPage;
import dev.currant.client.Session;
import dev.currant.client.WriteResult;
import dev.currant.client.internal.bulk.WindowedBulkWriter;
import dev.currant.client.internal.cache.NearCache;
import dev.currant.client.internal.loop.EventLoop;
import dev.currant.client.internal.routing.RouterTable;
import dev.currant.client.internal.session.ClientSession;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;

/** The implementation of {@link CurrantClient}: starts and stops its threads. */
public final class MultiplexingClient implements CurrantClient {
  private final ClientContext context;
  private final RouterTable routerTable;
  private final Thread refresherThread;
  private final ClientSession defaultSession;
  private volatile boolean closed;

  private MultiplexingClient(ClientContext context) throws IOException {
    this.context = context;
    routerTable = new RouterTable(context);
    refresherThread =
        new Thread(() -> context.refresher.runRefreshes(routerTable), "currant-client-topology");
    refresherThread.setDaemon(true);
    defaultSession = new ClientSession(context.topology, routerTable);
  }

  public static CurrantClient connect(ClientSettings settings) {
    MultiplexingClient client;
    try {
      client = new MultiplexingClient(new ClientContext(settings));
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot open a selector", exception);
    }
    try {
      client.routerTable.awaitFirstAttempts();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    client.refresherThread.start();
    return client;
  }

  @Override
  public CompletableFuture<ReadResult> getAsync(byte[] key, RequestOptions options) {
    return defaultSession.getAsync(key, options);
  }

  @Override
  public CompletableFuture<BatchResult> getBatchAsync(byte[][] keys, RequestOptions options) {
    return defaultSession.getBatchAsync(keys, options);
  }

  @Override
  public CompletableFuture<WriteResult> setAsync(byte[] key, byte[] value, RequestOptions options) {
    return defaultSession.setAsync(key, value, options);
  }

  @Override
  public CompletableFuture<WriteResult> deleteAsync(byte[] key, RequestOptions options) {
    return defaultSession.deleteAsync(key, options);
  }

  @Override
  public Session createSession() {
    return new ClientSession(context.topology, routerTable);
  }

  @Override
  public String exportToken() {
    return defaultSession.exportToken();
  }

  @Override
  public BulkWriter createBulkWriter(BulkWriter.FailureListener failureListener) {
    return createBulkWriter(failureListener, WindowedBulkWriter.RETRY_TIMEOUT_NANOS);
  }

  public BulkWriter createBulkWriter(
      BulkWriter.FailureListener failureListener, long retryTimeoutNanos) {
    int maxRequestCount = Math.max(1, context.settings.maxInFlightRequests() / 2);
    return new WindowedBulkWriter(
        defaultSession, () -> closed, maxRequestCount, retryTimeoutNanos, failureListener);
  }

  @Override
  public CompletableFuture<ScanPage> scanAsync(long cursor, int rowLimit, RequestOptions options) {
    return defaultSession.scanAsync(cursor, rowLimit, options);
  }

  @Override
  public CompletableFuture<ChangePage> readChangesAsync(
      String cursor, int rowLimit, RequestOptions options) {
    return defaultSession.readChangesAsync(cursor, rowLimit, options);
  }

  @Override
  public long fetchVersionBound(RequestOptions options) {
    return Collections.max(fetchVersionBounds(options).values());
  }

  @Override
  public NavigableMap<Integer, Long> fetchVersionBounds(RequestOptions options) {
    while (true) {
      int generation = routerTable.getRoutes().generation;
      NavigableMap<Integer, Long> bounds =
          new ClientSession(context.topology, routerTable).fetchVersionBounds(options);
      // A new slot map has other ranges, and merges the session's tokens of all shards.
      if (routerTable.getRoutes().generation == generation) {
        return bounds;
      }
    }
  }

  @Override
  public String getClusterId() {
    return context.topology.clusterId;
  }

  @Override
  public String getRegion() {
    return context.topology.localRegion;
  }

  @Override
  public ClientStatistics getStatistics() {
    NearCache cache = context.nearCache;
    return new ClientStatistics(
        context.hedgedReadCount.sum(),
        context.failoverCount.sum(),
        context.suspicionCount.sum(),
        context.openConnectionCount.sum(),
        cache == null ? 0 : cache.getHitCount(),
        cache == null ? 0 : cache.getMissCount(),
        cache == null ? 0 : cache.getLapsedLeaseCount());
  }

  @Override
  public void close() {
    closed = true;
    refresherThread.interrupt();
    routerTable.requestStop();
    if (Thread.currentThread() instanceof EventLoop) {
      return;
    }
    try {
      routerTable.joinThreads();
      refresherThread.join();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
