package dev.currant.client.internal.bulk;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantException;
import dev.currant.client.internal.call.ClientSession;
import dev.currant.client.internal.platform.Platform;
import dev.currant.client.internal.request.BulkRequest;
import dev.currant.client.internal.request.BulkRow;
import dev.currant.client.internal.session.KeySequencer;
import dev.currant.client.internal.system.Blocking;
import dev.currant.client.internal.topology.SlotRoutes;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.KeyHash;
import dev.currant.protocol.Versions;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BulkWriter} whose window grows with each committed row and halves when rows are refused.
 * The calling thread owns all state; I/O threads only add to {@code completedRequests}.
 */
public final class WindowedBulkWriter implements BulkWriter {
  public static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_WINDOW_BYTES = 32 << 20;
  private static final int INITIAL_WINDOW_ROWS = 256;

  /** A slow shard holds up the others only once it is this many of its rows behind them. */
  private static final int WINDOW_ROWS_PER_SHARD = 2048;

  /** Bounds the rows that an interrupted import must read before it resumes. */
  private static final int MAX_SCALED_WINDOW_ROWS = 1 << 19;

  /** The growth per committed row after the first refusal; before it, the growth is one row. */
  private static final double SLOW_GROWTH_ROWS = 1.0 / 16;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Failure(long rowIndex, byte[] key, byte[] value, CurrantException error) {}

  private final Platform platform;
  private final ClientSession session;
  private final BooleanSupplier clientClosed;
  private final int maxWindowRows;
  private final long retryTimeoutNanos;
  private final FailureListener failureListener;

  /** Bounded by the window, like {@code refusedRows} and {@code unfinishedKeys}. */
  private final BlockingQueue<BulkRequest> completedRequests = new LinkedBlockingQueue<>();

  private final ArrayDeque<BulkRow> refusedRows = new ArrayDeque<>();
  private final KeyHashSet unfinishedKeys;

  /** The rows from the first unfinished one on, at most {@code maxWindowRows}. */
  private final ArrayDeque<BulkRow> recentRows = new ArrayDeque<>();

  /** These rows have left the window, so that a listener's own rows never wait for them. */
  private final PriorityQueue<Failure> unreportedFailures =
      new PriorityQueue<>(Comparator.comparingLong(Failure::rowIndex));

  /** The first throwable of the listener, until a public method has done its work and throws it. */
  private @Nullable Throwable listenerFailure;

  private @Nullable Lease lease;
  private boolean listenerRunning;
  private SlotRoutes routes;
  private List<BulkBatcher> batchers;
  private long highestCommittedVersion;
  private BulkRow.Kind backfillKind = BulkRow.Kind.BACKFILL;
  private long maxReplacedVersion = Versions.MAX_VERSION;
  private double windowRows;
  private int unfinishedRowCount;
  private long unfinishedBytes;
  private long nextRowIndex;
  private long committedRowCount;
  private long failedRowCount;

  /** Counts window reductions, so that the refusals of one window reduce it only once. */
  private long generation;

  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long resumeNanos;

  /** Whether a row was refused past its retry deadline, and none has been committed since. */
  private boolean retriesExhausted;

  public WindowedBulkWriter(
      Platform platform,
      ClientSession session,
      BooleanSupplier clientClosed,
      int maxRequestCount,
      long retryTimeoutNanos,
      FailureListener failureListener) {
    this.platform = platform;
    this.session = session;
    this.routes = session.getRoutes();
    this.batchers = createBatchers();
    this.clientClosed = clientClosed;
    this.maxWindowRows = computeMaxWindowRows(maxRequestCount, batchers.size());
    this.retryTimeoutNanos = retryTimeoutNanos;
    this.failureListener = failureListener;
    this.windowRows = Math.min(INITIAL_WINDOW_ROWS, maxWindowRows);
    this.unfinishedKeys = new KeyHashSet(maxWindowRows);
  }

  private List<BulkBatcher> createBatchers() {
    return IntStream.range(0, routes.getShardCount())
        .mapToObj(
            shardIndex ->
                new BulkBatcher(session, routes, shardIndex, lease, completedRequests::add))
        .toList();
  }

  /** Scales with {@code shardCount}, as far as partial batches stay under the request limit. */
  private static int computeMaxWindowRows(int maxRequestCount, int shardCount) {
    int scaledRows = Math.min(MAX_SCALED_WINDOW_ROWS, shardCount * WINDOW_ROWS_PER_SHARD);
    int batchedRows = (maxRequestCount - shardCount) * BulkBatcher.MIN_PARTIAL_BATCH_ROWS / 2;
    return Math.max(maxRequestCount, Math.min(scaledRows, batchedRows));
  }

  @Override
  public void writeRow(byte[] key, byte[] value) throws InterruptedException {
    writeRow(key, value, KeyAttributes.NONE);
  }

  @Override
  public void writeRow(byte[] key, byte[] value, KeyAttributes attributes)
      throws InterruptedException {
    addRow(BulkRow.Kind.WRITE, key, value, attributes);
  }

  @Override
  public void backfillRow(byte[] key, byte[] value) throws InterruptedException {
    backfillRow(key, value, KeyAttributes.NONE);
  }

  @Override
  public void backfillRow(byte[] key, byte[] value, KeyAttributes attributes)
      throws InterruptedException {
    addRow(backfillKind, key, value, attributes);
  }

  @Override
  public void allowBackfillsAfterLoss() {
    backfillKind = BulkRow.Kind.BACKFILL_IGNORING_LOSSES;
  }

  @Override
  public void deleteRow(byte[] key) throws InterruptedException {
    addRow(BulkRow.Kind.DELETE, key, new byte[0], KeyAttributes.NONE);
  }

  @Override
  public void setMaxReplacedVersion(long version) {
    if (version < 0) {
      throw new IllegalArgumentException("version is " + version + "; it must not be negative");
    }
    maxReplacedVersion = version;
  }

  @Override
  public void setLease(Lease newLease) {
    if (nextRowIndex > 0) {
      throw new IllegalStateException("setLease must precede the first row");
    }
    lease = newLease;
    batchers = createBatchers();
  }

  private void addRow(BulkRow.Kind kind, byte[] key, byte[] value, KeyAttributes attributes)
      throws InterruptedException {
    Blocking.checkBlockingAllowed();
    if (key == null || value == null) {
      throw new IllegalArgumentException(
          key == null ? "key must not be null" : "value must not be null; deleteRow removes a key");
    }
    if (attributes == null) {
      throw new IllegalArgumentException("attributes must not be null");
    }
    if (listenerRunning && clientClosed.getAsBoolean()) {
      // A listener that repeats failed rows would otherwise never end.
      throw CurrantException.createForCode(ErrorCode.UNAVAILABLE, "the client is closed");
    }
    // The listener can change the field before this row is added.
    long rowMaxReplacedVersion = maxReplacedVersion;
    CurrantException rowError = checkRow(key, value, attributes);
    if (rowError != null) {
      unreportedFailures.add(new Failure(nextRowIndex++, key, value, rowError));
      reportFailures();
      throwListenerFailure();
      return;
    }
    // Reports come first, so that a row that the listener repeats cannot replace this later one.
    reportFailures();
    long keyHash = unfinishedKeys.computeHash(key);
    // An unfinished row with the same key blocks this one, so that the later row wins.
    while (!refusedRows.isEmpty()
        || unfinishedRowCount >= windowRows
        || recentRows.size() >= maxWindowRows
        || unfinishedBytes >= MAX_WINDOW_BYTES
        || !unfinishedKeys.addHash(keyHash)) {
      awaitProgress();
    }
    BulkRow row = new BulkRow(kind, nextRowIndex++, keyHash, key, value);
    row.maxReplacedVersion = rowMaxReplacedVersion;
    row.attributes = attributes;
    recentRows.add(row);
    unfinishedRowCount++;
    unfinishedBytes += row.getSizeBytes();
    sendRow(row);
    throwListenerFailure();
  }

  /** Returns the error with which a node would refuse the row's whole batch, or null. */
  private static @Nullable CurrantException checkRow(
      byte[] key, byte[] value, KeyAttributes attributes) {
    CurrantException sizeError = ClientSession.checkWriteSize(key, value);
    if (sizeError != null) {
      return sizeError;
    }
    try {
      attributes.checkValue(value);
      return null;
    } catch (IllegalArgumentException exception) {
      return CurrantException.createForCode(ErrorCode.ERR, String.valueOf(exception.getMessage()));
    }
  }

  @Override
  public void flushRows() throws InterruptedException {
    Blocking.checkBlockingAllowed();
    reportFailures();
    while (unfinishedRowCount > 0) {
      awaitProgress();
    }
    throwListenerFailure();
  }

  @Override
  public long getSavedRowCount() {
    return committedRowCount;
  }

  @Override
  public long getFailedRowCount() {
    return failedRowCount;
  }

  @Override
  public long getFirstUnfinishedRowIndex() {
    long rowIndex = recentRows.isEmpty() ? nextRowIndex : recentRows.getFirst().index;
    Failure failure = unreportedFailures.peek();
    return failure == null ? rowIndex : Math.min(rowIndex, failure.rowIndex());
  }

  @Override
  public long getHighestSavedVersion() {
    return highestCommittedVersion;
  }

  @Override
  public void close() {
    boolean interrupted = false;
    try {
      while (unfinishedRowCount > 0) {
        try {
          flushRows();
        } catch (InterruptedException exception) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /**
   * Repeats or fails one refused row, or waits for one completion or for the end of the backoff.
   */
  private void awaitProgress() throws InterruptedException {
    BulkRow oldest = refusedRows.peek();
    if (retriesExhausted
        && oldest != null
        && platform.getClock().getNanos() - oldest.retryDeadlineNanos >= 0) {
      handleOutcome(refusedRows.remove(), oldest.lastError);
      reportFailures();
      return;
    }
    int inFlightRowCount = unfinishedRowCount - refusedRows.size();
    boolean canRetry = !refusedRows.isEmpty() && inFlightRowCount < windowRows;
    long timeoutNanos = canRetry ? resumeNanos - platform.getClock().getNanos() : Long.MAX_VALUE;
    if (timeoutNanos > 0 && completedRequests.isEmpty()) {
      batchers.forEach(BulkBatcher::sendPartialBatch);
    }
    BulkRequest request = platform.pollQueue(completedRequests, timeoutNanos);
    if (request != null) {
      handleCompletion(request);
    } else if (canRetry) {
      sendRow(refusedRows.remove());
    }
    reportFailures();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Neither the future nor the action can fail.
  private void sendRow(BulkRow row) throws InterruptedException {
    if (lease != null) {
      lease.renewIfDue();
    }
    KeySequencer.Group group = row.group;
    if (group == null) {
      // A backfill loses to other writes in any order, so it follows only other backfills.
      long keyHash = KeyHash.hashKey(row.key);
      group =
          session.sequencer.addWrite(row.kind.isBackfill() ? ~keyHash : keyHash, /* isRow= */ true);
      row.group = group;
    } else if (!group.tryRepeatRow()) {
      finishRow(
          row,
          CurrantException.createForCode(
              ErrorCode.UNAVAILABLE,
              "the row was refused, and the session has since written its key again"));
      return;
    }
    row.generation = generation;
    if (!routes.equals(session.getRoutes())) {
      // The former batchers send their waiting rows as their requests complete.
      routes = session.getRoutes();
      batchers = createBatchers();
    }
    BulkBatcher batcher = batchers.get(routes.findShardIndex(row.key));
    group.ready.thenRun(() -> batcher.addRow(row));
  }

  private void handleCompletion(BulkRequest request) {
    highestCommittedVersion = Math.max(highestCommittedVersion, request.highestVersion);
    for (int index = 0; index < request.errors.length; index++) {
      handleOutcome(request.rows.get(index), request.errors[index]);
    }
  }

  /**
   * Handles the completed requests and reports every failure, even if the listener throws for one.
   * A call from within the listener leaves the reports to the outer call.
   */
  private void reportFailures() {
    while (true) {
      while (!completedRequests.isEmpty()) {
        handleCompletion(completedRequests.remove());
      }
      if (listenerRunning || unreportedFailures.isEmpty()) {
        break;
      }
      Failure failure = unreportedFailures.remove();
      failedRowCount++;
      listenerRunning = true;
      try {
        failureListener.handleFailure(
            failure.rowIndex(), failure.key(), failure.value(), failure.error());
      } catch (RuntimeException | Error exception) {
        listenerFailure = listenerFailure == null ? exception : listenerFailure;
      } finally {
        listenerRunning = false;
      }
    }
  }

  /** Throws {@code listenerFailure} once, unless the call comes from within the listener. */
  private void throwListenerFailure() {
    Throwable failure = listenerFailure;
    if (failure == null || listenerRunning) {
      return;
    }
    listenerFailure = null;
    if (failure instanceof Error error) {
      throw error;
    }
    throw (RuntimeException) failure;
  }

  private void handleOutcome(BulkRow row, @Nullable CurrantException error) {
    if (error != null && canRepeatRow(row, error)) {
      reduceWindow(row);
      refusedRows.add(row);
    } else {
      finishRow(row, error);
    }
  }

  private void finishRow(BulkRow row, @Nullable CurrantException error) {
    byte[] key = row.key;
    byte[] value = row.value;
    unfinishedKeys.removeHash(row.keyHash);
    unfinishedRowCount--;
    unfinishedBytes -= row.getSizeBytes();
    row.markFinished();
    while (!recentRows.isEmpty() && recentRows.getFirst().finished) {
      recentRows.remove();
    }
    if (error == null) {
      committedRowCount++;
      retriesExhausted = false;
      windowRows = Math.min(maxWindowRows, windowRows + (generation == 0 ? 1 : SLOW_GROWTH_ROWS));
      backoffNanos = MIN_BACKOFF_NANOS;
    } else {
      unreportedFailures.add(new Failure(row.index, key, value, error));
    }
  }

  private boolean canRepeatRow(BulkRow row, CurrantException error) {
    if (!BulkRow.isRefusal(error)) {
      return false;
    }
    long nowNanos = platform.getClock().getNanos();
    if (row.lastError == null) {
      row.retryDeadlineNanos = nowNanos + retryTimeoutNanos;
    }
    row.lastError = error;
    boolean expired = nowNanos - row.retryDeadlineNanos >= 0;
    retriesExhausted |= expired;
    return !expired && !clientClosed.getAsBoolean();
  }

  private void reduceWindow(BulkRow refusedRow) {
    if (refusedRow.generation == generation) {
      generation++;
      windowRows = Math.max(1, windowRows / 2);
      resumeNanos =
          platform.getClock().getNanos()
              + platform.getRandom().nextLong(backoffNanos / 2, backoffNanos);
      backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
    }
  }
}
