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
import dev.currant.client.internal.connection.ConnectPacer;
import dev.currant.client.internal.loop.EventLoop;
import dev.currant.client.internal.loop.MonotonicClock;
import dev.currant.client.internal.routing.ShardRouter;
import dev.currant.client.internal.session.ClientSession;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The implementation of {@link CurrantClient}: starts and stops its threads. */
public final class MultiplexingClient implements CurrantClient {
  /** How long {@code connect} waits for nodes that neither answer nor refuse. */
  private static final long FIRST_ATTEMPT_TIMEOUT_NANOS = 1000 * MonotonicClock.NANOS_PER_MILLI;

  private final ClientContext context;
  private final List<EventLoop> loops = new ArrayList<>();
  private final List<ShardRouter> routers = new ArrayList<>();
  private final Thread refresherThread;
  private final ClientSession defaultSession;
  private volatile boolean closed;

  private MultiplexingClient(ClientContext context) {
    this.context = context;
    refresherThread = new Thread(context.refresher, "currant-client-topology");
    refresherThread.setDaemon(true);
    defaultSession = new ClientSession(context.topology, routers);
  }

  public static CurrantClient connect(ClientSettings settings) {
    MultiplexingClient client = new MultiplexingClient(new ClientContext(settings));
    try {
      client.startThreads();
      long pacingNanos = client.routers.size() * ConnectPacer.FIRST_ATTEMPT_INTERVAL_NANOS;
      client.context.firstAttemptLatch.await(
          pacingNanos + FIRST_ATTEMPT_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
    } catch (IOException exception) {
      client.close();
      throw new UncheckedIOException("cannot open a selector", exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    return client;
  }

  private void startThreads() throws IOException {
    int shardCount = context.topology.shards.size();
    int loopCount = Math.min(context.settings.ioThreadCount(), shardCount);
    try {
      while (loops.size() < loopCount) {
        loops.add(new EventLoop(context, loops.size()));
      }
      for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
        routers.add(loops.get(shardIndex % loopCount).addShard(shardIndex));
      }
    } finally {
      // A loop closes its selector when it stops, so it must run even after a failure.
      loops.forEach(Thread::start);
    }
    refresherThread.start();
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
    return new ClientSession(context.topology, routers);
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
        context.topology,
        defaultSession,
        () -> closed,
        maxRequestCount,
        retryTimeoutNanos,
        failureListener);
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
    return new ClientSession(context.topology, routers).fetchVersionBound(options);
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
    loops.forEach(EventLoop::requestStop);
    if (Thread.currentThread() instanceof EventLoop) {
      return;
    }
    try {
      for (EventLoop loop : loops) {
        loop.join();
      }
      refresherThread.join();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
