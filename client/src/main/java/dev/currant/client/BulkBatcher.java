package dev.currant.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Groups one shard's rows into requests. A row waits only while an earlier request is in flight,
 * and until its batch is full. Thread-safe: each completion sends the waiting rows.
 */
final class BulkBatcher {
  private static final int MAX_BATCH_ROWS = 256;
  private static final int MIN_PARTIAL_BATCH_ROWS = 64;
  private static final int MAX_BATCH_BYTES = 64 << 10;

  private final ShardRouter router;
  private final SessionTokens session;
  private final Consumer<BulkRequest> completionListener;

  // Guarded by this.
  private List<BulkRow> rows = new ArrayList<>();
  private int sizeBytes;
  private int inFlightCount;

  BulkBatcher(ShardRouter router, SessionTokens session, Consumer<BulkRequest> completionListener) {
    this.router = router;
    this.session = session;
    this.completionListener = completionListener;
  }

  void addRow(BulkRow row) {
    boolean due;
    synchronized (this) {
      rows.add(row);
      sizeBytes += row.getSizeBytes();
      due = inFlightCount == 0 || rows.size() == MAX_BATCH_ROWS || sizeBytes >= MAX_BATCH_BYTES;
    }
    if (due) {
      sendRows(1);
    }
  }

  /** With hundreds of shards, sending every few waiting rows would cost a packet for each. */
  void sendPartialBatch() {
    sendRows(MIN_PARTIAL_BATCH_ROWS);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Neither the future nor the action can fail.
  private void sendRows(int minRowCount) {
    BulkRequest request;
    synchronized (this) {
      if (rows.size() < minRowCount) {
        return;
      }
      request = new BulkRequest(router, session, rows, sizeBytes);
      rows = new ArrayList<>(rows.size());
      sizeBytes = 0;
      inFlightCount++;
    }
    request.getFuture().thenAccept(this::handleCompletion);
    router.loop.submitRequest(request);
  }

  private void handleCompletion(BulkRequest request) {
    synchronized (this) {
      inFlightCount--;
    }
    completionListener.accept(request);
    sendRows(1);
  }
}
