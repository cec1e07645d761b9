package dev.currant.client.internal.loop;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.config.ClientSettings;
import dev.currant.client.internal.platform.ClientClock;
import dev.currant.client.internal.platform.IoThread;
import dev.currant.client.internal.request.Request;
import dev.currant.client.internal.request.RequestEncoder;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.routing.TimerWheel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The task of an I/O thread, which owns some shards with their connections and timers. Each
 * iteration reads replies, takes all submitted requests, and makes one write system call per
 * connection. Other threads may call only {@link #addShard}, {@link #submitRequest}, {@link
 * #isStopping} and {@link #requestStop}.
 */
public final class EventLoop implements IoThread.Task {
  /** The connections and requests of one shard. */
  public interface Shard {
    void startConnections();

    /** Closes the connections and fails the active requests, a sent write only at its expiry. */
    void closeShard();
  }

  /** A connection with queued commands. */
  public interface Sender {
    void flushCommands();
  }

  public final IoThread thread;
  public final ClientClock clock;
  public final TimerWheel timers;
  public final RequestEncoder encoder = new RequestEncoder();

  private final int maxRequestCount;
  private final List<Shard> shards = new ArrayList<>();
  private final Queue<Shard> addedShards = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Sender> sendersToFlush = new ArrayDeque<>();
  private final AtomicReference<@Nullable Request> newestSubmission = new AtomicReference<>();
  private final UsageCounter usage;

  private final IterationPacer pacer;

  private volatile boolean stopping;

  public EventLoop(ClientSettings settings, IoThread thread, ClientClock clock) {
    this.thread = thread;
    this.clock = clock;
    this.maxRequestCount = settings.maxInFlightRequests();
    this.timers = new TimerWheel(clock.getNanos());
    this.pacer = new IterationPacer(settings.coalescingInterval().toNanos(), clock.getNanos());
    this.usage = new UsageCounter(maxRequestCount);
  }

  public static CurrantException createClosedError(Request request) {
    boolean mayAppear = !request.isRead() && (request.sentMask != 0 || request.isRepeated());
    return CurrantException.createForCode(
        mayAppear ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE, "the client is closed");
  }

  /** Adds a shard, which this loop connects before it starts any of its requests. */
  public void addShard(Shard shard) {
    addedShards.add(shard);
    thread.wakeThread();
  }

  /** Takes {@code request}, or fails it, with {@code shardRefusal} if that is not null. */
  public void submitRequest(Request request, @Nullable CurrantException shardRefusal) {
    if (stopping) {
      request.completeCall(createClosedError(request));
      return;
    }
    CurrantException refusal = shardRefusal != null ? shardRefusal : addUsage(request);
    if (refusal != null) {
      request.completeCall(refusal);
      return;
    }
    do {
      request.nextRequest = newestSubmission.get();
    } while (!newestSubmission.compareAndSet(request.nextRequest, request));
    if (stopping) {
      failSubmissions();
    } else {
      thread.wakeThread();
    }
  }

  public void requestStop() {
    stopping = true;
    thread.wakeThread();
  }

  @Override
  public boolean isStopping() {
    return stopping;
  }

  @Override
  public boolean isPacing() {
    return pacer.isPacing();
  }

  public void scheduleFlush(Sender sender) {
    sendersToFlush.add(sender);
  }

  /** Releases the request's share of the bounds and completes its call. */
  public void completeRequest(Request request, @Nullable CurrantException error) {
    usage.releaseRequest(request.payloadBytes);
    if (!request.getFuture().isAwaited()) {
      pacer.recordRequest();
    }
    if (stopping && request.abandoned) {
      // The timers end with this thread, but a node can stamp the write until its expiry.
      long delayNanos = request.expiryNanos - clock.getNanos();
      thread.scheduleAfterStop(() -> request.completeCall(error), delayNanos);
    } else {
      request.completeCall(error);
    }
  }

  @Override
  public long getNextIterationNanos() {
    if (pacer.isPacing()) {
      return pacer.getNextIterationNanos();
    }
    return newestSubmission.get() == null && addedShards.isEmpty()
        ? timers.getNextExpiryNanos()
        : 0;
  }

  @Override
  public void runIteration() {
    long nowNanos = clock.getNanos();
    timers.expireTimers(nowNanos);
    pacer.recordIteration(nowNanos);
    startSubmissions(nowNanos);
    while (!sendersToFlush.isEmpty()) {
      sendersToFlush.remove().flushCommands();
    }
  }

  @Override
  public void handleStop() {
    stopping = true;
    shards.forEach(Shard::closeShard);
    failSubmissions();
  }

  private void startSubmissions(long nowNanos) {
    Request request = takeSubmissions();
    for (Shard shard = addedShards.poll(); shard != null; shard = addedShards.poll()) {
      shards.add(shard);
      shard.startConnections();
    }
    while (request != null) {
      Request next = request.nextRequest;
      request.owner.startRequest(request, nowNanos);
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
      case TOO_MANY_REQUESTS -> createLimitError(maxRequestCount + " requests");
      case TOO_MANY_BYTES ->
          createLimitError(UsageCounter.MAX_PAYLOAD_BYTES + " bytes of keys and values");
    };
  }

  private static CurrantException createLimitError(String limit) {
    return CurrantException.createForCode(
        ErrorCode.BUSY, "the client is at its limit of " + limit + " in flight");
  }
}
