package dev.currant.client.internal.loop;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.ClientContext;
import dev.currant.client.internal.request.Request;
import dev.currant.client.internal.request.RequestEncoder;
import dev.currant.client.internal.routing.Node;
import dev.currant.client.internal.routing.ShardRouter;
import dev.currant.client.internal.topology.Topology;
import dev.currant.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An I/O thread, which owns some shards with their connections and timers. Each iteration reads
 * replies, takes all submitted requests, and makes one write system call per connection. Other
 * threads may call only {@link #addShard}, {@link #submitRequest}, {@link #isStopping} and {@link
 * #requestStop}.
 */
public final class EventLoop extends Thread {
  public final ClientContext context;
  public final Selector selector;
  public final TimerWheel timers;
  public final RequestEncoder encoder = new RequestEncoder();

  private final List<ShardRouter> routers = new ArrayList<>();
  private final Queue<ShardRouter> addedRouters = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Node> nodesToFlush = new ArrayDeque<>();
  private final AtomicReference<@Nullable Request> newestSubmission = new AtomicReference<>();
  private final UsageCounter usage;
  private final AtomicBoolean needsWakeup = new AtomicBoolean();
  private final IterationPacer pacer;

  /** Starts its thread only if a sent write outlives this loop. */
  private final ScheduledExecutorService expiryExecutor =
      Executors.newSingleThreadScheduledExecutor(ExpiryThread::new);

  private volatile boolean stopping;

  public EventLoop(ClientContext context, int loopIndex) throws IOException {
    super("currant-client-io-" + loopIndex);
    setDaemon(true);
    this.context = context;
    this.timers = new TimerWheel(context.clock.getNanos());
    this.pacer =
        new IterationPacer(
            context.settings.coalescingInterval().toNanos(), context.clock.getNanos());
    this.usage = new UsageCounter(context.settings.maxInFlightRequests());
    this.selector = Selector.open();
  }

  public static CurrantException createClosedError(Request request) {
    boolean mayAppear = !request.isRead() && request.sentMask != 0;
    return CurrantException.createForCode(
        mayAppear ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE, "the client is closed");
  }

  /** Returns the router of a shard, which this loop connects before it starts any request. */
  public ShardRouter addShard(int shardIndex, Topology topology) {
    ShardRouter router = new ShardRouter(shardIndex, this, topology);
    addedRouters.add(router);
    selector.wakeup();
    return router;
  }

  public void submitRequest(Request request) {
    if (stopping) {
      request.completeCall(createClosedError(request));
      return;
    }
    CurrantException refusal = request.router.checkAdmission(request);
    if (refusal == null) {
      refusal = addUsage(request);
    }
    if (refusal != null) {
      request.completeCall(refusal);
      return;
    }
    do {
      request.nextRequest = newestSubmission.get();
    } while (!newestSubmission.compareAndSet(request.nextRequest, request));
    if (stopping) {
      failSubmissions();
    } else if (needsWakeup.get() && needsWakeup.getAndSet(false)) {
      selector.wakeup();
    }
  }

  public void requestStop() {
    stopping = true;
    selector.wakeup();
  }

  public boolean isStopping() {
    return stopping;
  }

  public boolean isPacing() {
    return pacer.isPacing();
  }

  public void scheduleFlush(Node node) {
    nodesToFlush.add(node);
  }

  /** Releases the request's share of the bounds and completes its call. */
  public void completeRequest(Request request, @Nullable CurrantException error) {
    usage.releaseRequest(request.payloadBytes);
    if (!request.getFuture().isAwaited()) {
      pacer.recordRequest();
    }
    if (stopping && request.abandoned) {
      // The timers end with this thread, but a node can stamp the write until its expiry.
      long delayNanos = request.expiryNanos - context.clock.getNanos();
      Future<?> unused =
          expiryExecutor.schedule(
              () -> request.completeCall(error), delayNanos, TimeUnit.NANOSECONDS);
    } else {
      request.completeCall(error);
    }
  }

  @Override
  public void run() {
    try (selector) {
      try {
        while (!stopping) {
          pollSockets();
          long nowNanos = context.clock.getNanos();
          timers.expireTimers(nowNanos);
          pacer.recordIteration(nowNanos);
          startSubmissions(nowNanos);
          while (!nodesToFlush.isEmpty()) {
            nodesToFlush.remove().flushCommands();
          }
        }
      } finally {
        stopping = true;
        routers.forEach(ShardRouter::closeShard);
        // Its delayed tasks still run.
        expiryExecutor.shutdown();
        failSubmissions();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("the selector failed", exception);
    }
  }

  private void pollSockets() throws IOException {
    // A dependent action may have set the interrupt status, which would make select spin.
    Thread.interrupted();
    if (pacer.isPacing()) {
      LockSupport.parkNanos(pacer.getNextIterationNanos() - context.clock.getNanos());
      selector.selectNow(this::handleReadiness);
      return;
    }
    long timeoutMillis =
        MonotonicClock.convertToMillis(timers.getNextExpiryNanos() - context.clock.getNanos());
    needsWakeup.set(true);
    if (timeoutMillis > 0 && newestSubmission.get() == null && !stopping) {
      selector.select(this::handleReadiness, timeoutMillis);
    } else {
      needsWakeup.set(false);
      selector.selectNow(this::handleReadiness);
    }
    needsWakeup.set(false);
  }

  private void handleReadiness(SelectionKey key) {
    needsWakeup.set(false);
    ((Node) key.attachment()).handleReadiness();
  }

  private void startSubmissions(long nowNanos) {
    Request request = takeSubmissions();
    for (ShardRouter router = addedRouters.poll(); router != null; router = addedRouters.poll()) {
      routers.add(router);
      router.startConnections();
    }
    while (request != null) {
      Request next = request.nextRequest;
      request.router.startRequest(request, nowNanos);
      request = next;
    }
  }

  /** Thread-safe, because a caller that races with the stop fails its own submission. */
  private void failSubmissions() {
    for (Request request = takeSubmissions(); request != null; request = request.nextRequest) {
      request.completeCall(createClosedError(request));
    }
  }

  /** Takes the stack of submissions, and returns it as a list with the oldest first. */
  private @Nullable Request takeSubmissions() {
    Request oldest = null;
    Request request = newestSubmission.getAndSet(null);
    while (request != null) {
      Request older = request.nextRequest;
      request.nextRequest = oldest;
      oldest = request;
      request = older;
    }
    return oldest;
  }

  /** Counts the request toward the bounds and returns null, or returns the error. */
  private @Nullable CurrantException addUsage(Request request) {
    return switch (usage.addRequest(request.payloadBytes)) {
      case ADMITTED -> null;
      case TOO_MANY_REQUESTS ->
          createLimitError(context.settings.maxInFlightRequests() + " requests");
      case TOO_MANY_BYTES ->
          createLimitError(UsageCounter.MAX_PAYLOAD_BYTES + " bytes of keys and values");
    };
  }

  private static CurrantException createLimitError(String limit) {
    return CurrantException.createForCode(
        ErrorCode.BUSY, "the client is at its limit of " + limit + " in flight");
  }
}
