package dev.currant.client.internal.bulk;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantException;
import dev.currant.client.internal.call.ClientSession;
import dev.currant.client.internal.request.BulkRequest;
import dev.currant.client.internal.request.BulkRow;
import dev.currant.client.internal.request.Request;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.client.internal.topology.SlotRoutes;
import dev.currant.protocol.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Groups one shard's rows into requests. A row waits only while an earlier request is in flight,
 * and until its batch is full. The rows of a backlogged shard wait here, where no deadline runs,
 * until no request is in flight. Thread-safe: completions send the waiting rows.
 */
public final class BulkBatcher {
  static final int MIN_PARTIAL_BATCH_ROWS = 64;

  /** A shard is backlogged while its last request took longer than this. */
  public static final long BACKLOG_LATENCY_NANOS = BulkWriter.WRITE_DEADLINE.toNanos() / 5;

  private static final int MAX_BATCH_ROWS = 256;
  private static final int MAX_BATCH_BYTES = 64 << 10;

  private final SlotRoutes routes;
  private final Request.Owner dispatcher;
  private final SessionTokens session;
  private final BulkWriter.@Nullable Lease lease;
  private final Consumer<BulkRequest> completionListener;
  private final AtomicInteger unhandledCompletionCount = new AtomicInteger();

  // Guarded by this.
  private final ArrayDeque<BulkRow> waitingRows = new ArrayDeque<>();
  private int waitingBytes;
  private int inFlightCount;
  private boolean backlogged;

  public BulkBatcher(
      ClientSession session,
      SlotRoutes routes,
      int shardIndex,
      BulkWriter.@Nullable Lease lease,
      Consumer<BulkRequest> completionListener) {
    this.lease = lease;
    this.routes = routes;
    this.dispatcher = session.getDispatcher(shardIndex);
    this.session = session.tokens;
    this.completionListener = completionListener;
  }

  public void addRow(BulkRow row) {
    if (routes.generation > 0) {
      routes.inheritWriteFences(Slots.computeSlot(row.key));
    }
    BulkRequest request;
    synchronized (this) {
      waitingRows.add(row);
      waitingBytes += row.getSizeBytes();
      request = pollRequest(MAX_BATCH_ROWS);
    }
    submitRequest(request);
  }

  /** With hundreds of shards, sending every few waiting rows would cost a packet for each. */
  void sendPartialBatch() {
    submitRequest(pollRequest(MIN_PARTIAL_BATCH_ROWS));
  }

  /** Returns the next batch, or null. {@code minRowCount} applies while a request is in flight. */
  private synchronized @Nullable BulkRequest pollRequest(int minRowCount) {
    boolean hasBatch = waitingRows.size() >= minRowCount || waitingBytes >= MAX_BATCH_BYTES;
    if (waitingRows.isEmpty() || (inFlightCount > 0 && (backlogged || !hasBatch))) {
      return null;
    }
    List<BulkRow> rows = new ArrayList<>(Math.min(MAX_BATCH_ROWS, waitingRows.size()));
    BulkRow first = waitingRows.element();
    int sizeBytes = 0;
    while (!waitingRows.isEmpty()
        && rows.size() < MAX_BATCH_ROWS
        && sizeBytes < MAX_BATCH_BYTES
        && waitingRows.element().kind == first.kind
        && waitingRows.element().maxReplacedVersion == first.maxReplacedVersion) {
      sizeBytes += waitingRows.element().getSizeBytes();
      rows.add(waitingRows.remove());
    }
    waitingBytes -= sizeBytes;
    inFlightCount++;
    if (lease == null) {
      return new BulkRequest(dispatcher, session, rows, sizeBytes);
    }
    // The clock is read first, so that a suspension in between only shortens the deadline.
    long nowNanos = dispatcher.getShard().clock.getNanos();
    return new BulkRequest(
        dispatcher, session, rows, sizeBytes, nowNanos, lease.getRemainingNanos());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Neither the future nor the action can fail.
  private void submitRequest(@Nullable BulkRequest request) {
    if (request != null) {
      request.getFuture().thenAccept(this::handleCompletion);
      request.routes = routes;
      dispatcher.submitRequest(request);
    }
  }

  private void handleCompletion(BulkRequest request) {
    long latencyNanos = dispatcher.getShard().clock.getNanos() - request.getStartNanos();
    synchronized (this) {
      inFlightCount--;
      backlogged = latencyNanos > BACKLOG_LATENCY_NANOS;
    }
    completionListener.accept(request);
    if (request.failure instanceof CurrantException.UnavailableException error) {
      refuseWaitingRows(error);
    }
    // A refused request completes within submitRequest; recursion would go as deep as the backlog.
    if (unhandledCompletionCount.getAndIncrement() == 0) {
      do {
        submitRequest(pollRequest(1));
      } while (unhandledCompletionCount.decrementAndGet() > 0);
    }
  }

  /** While no replica accepts a request, each batch in turn would wait for its whole deadline. */
  private void refuseWaitingRows(CurrantException error) {
    BulkRequest unsent;
    synchronized (this) {
      if (waitingRows.isEmpty()) {
        return;
      }
      unsent = new BulkRequest(dispatcher, session, List.copyOf(waitingRows), waitingBytes);
      waitingRows.clear();
      waitingBytes = 0;
    }
    // Outside the lock, since this can add rows to other batchers.
    unsent.completeCall(error);
    completionListener.accept(unsent);
  }
}
