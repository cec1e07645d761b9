package dev.currant.server.request;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Clock;
import dev.currant.core.spi.Row;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Reads the keys of committed backfills before their reply, and fails each row that has lost to an
 * atomic update of its missing key. Owned by one I/O thread, except {@link #verifyRows}. See
 * journal/bug-1682-backfill-confirms-a-lost-row.md.
 */
final class BackfillVerifier {
  /** Leaves the disk's queue to the clients' reads. */
  private static final int MAX_RUNNING_READ_COUNT = 256;

  /** Behind a longer queue, rows could miss their deadline after they have committed. */
  private static final int MAX_QUEUED_READ_COUNT = 32_768;

  private static final long RETRY_DELAY_NANOS = 2_000_000;

  /** The rows of one write. */
  private static final class Verification {
    final long deadlineNanos;
    final Consumer<Map<Integer, Outcome>> callback;
    final Map<Integer, Outcome> failuresByRowIndex = new HashMap<>();
    int unfinishedRowCount;

    Verification(int rowCount, long deadlineNanos, Consumer<Map<Integer, Outcome>> callback) {
      this.unfinishedRowCount = rowCount;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }
  }

  private final ScheduledExecutorService ioExecutor;
  private final Clock clock;
  private final LocalShard shard;
  private final RequestOptions readOptions = new RequestOptions();
  private final ArrayDeque<RowRead> queuedReads = new ArrayDeque<>();
  private int runningReadCount;

  BackfillVerifier(ScheduledExecutorService ioExecutor, Clock clock, LocalShard shard) {
    this.ioExecutor = ioExecutor;
    this.clock = clock;
    this.shard = shard;
    readOptions.confidence = 1;
    readOptions.includesExpiredRows = true;
    readOptions.renewsErrorBudget = false;
    readOptions.maxValueBytes = 0;
  }

  /**
   * Call it on the replica thread, once {@code coordinator} has acknowledged the rows. {@code
   * callback} runs on the I/O thread, and gets the failures by their index in {@code keys}.
   */
  void verifyRows(
      LocalReplicaView coordinator,
      List<byte[]> keys,
      long deadlineNanos,
      Consumer<Map<Integer, Outcome>> callback) {
    // An update in progress may have been evaluated without the row.
    BooleanSupplier haveUpdatesEnded = coordinator.instance().replica().watchReservations(keys);
    Verification verification = new Verification(keys.size(), deadlineNanos, callback);
    ioExecutor.execute(() -> enqueueReads(verification, keys, haveUpdatesEnded));
  }

  /** Returns whether new batches must get {@code BUSY}. */
  boolean isBacklogged() {
    return queuedReads.size() > MAX_QUEUED_READ_COUNT;
  }

  private void enqueueReads(
      Verification verification, List<byte[]> keys, BooleanSupplier haveUpdatesEnded) {
    if (!haveUpdatesEnded.getAsBoolean()
        && verification.deadlineNanos - clock.getMonotonicNanos() > 0) {
      scheduleRetry(() -> enqueueReads(verification, keys, haveUpdatesEnded));
      return;
    }
    for (int index = 0; index < keys.size(); index++) {
      queuedReads.add(new RowRead(verification, index, keys.get(index)));
    }
    startReads();
  }

  private void scheduleRetry(Runnable retry) {
    var _ = ioExecutor.schedule(retry, RETRY_DELAY_NANOS, TimeUnit.NANOSECONDS);
  }

  private void startReads() {
    if (runningReadCount > MAX_RUNNING_READ_COUNT / 2 || queuedReads.isEmpty()) {
      return;
    }
    shard.beginPipeline();
    while (runningReadCount < MAX_RUNNING_READ_COUNT && !queuedReads.isEmpty()) {
      runningReadCount++;
      queuedReads.remove().startAttempt();
    }
  }

  /** A result below feature level 3 shows this only if the update changed nothing. */
  private static boolean wasMissingAtUpdate(Row row) {
    return row.isResult()
        && (row.getWriteVersion() == Versions.NEVER_WRITTEN
            || row.getAttributes().blindWriteVersion() == Versions.NEVER_WRITTEN);
  }

  private final class RowRead implements RequestCallback<ReadResult> {
    private final Verification verification;
    private final int rowIndex;
    private final byte[] key;

    RowRead(Verification verification, int rowIndex, byte[] key) {
      this.verification = verification;
      this.rowIndex = rowIndex;
      this.key = key;
    }

    /** Follows {@link LocalShard#beginPipeline}. The callbacks run in a later task. */
    void startAttempt() {
      LocalReplicaView replica = shard.getServingView();
      readOptions.timeoutNanos = verification.deadlineNanos - clock.getMonotonicNanos();
      if (replica == null) {
        ioExecutor.execute(() -> onFailure(ErrorCode.UNAVAILABLE, "the replica is not serving"));
      } else if (readOptions.timeoutNanos <= 0) {
        ioExecutor.execute(() -> onFailure(ErrorCode.DEADLINE, "the deadline has passed"));
      } else {
        replica.reader().readAsync(key, Slots.computeSlot(key), readOptions, this);
      }
    }

    @Override
    public void onSuccess(ReadResult result) {
      if (wasMissingAtUpdate(result.row)) {
        recordFailure(ErrorCode.ERR, ErrorDetails.BACKFILL_AFTER_UPDATE);
      }
      finishRead();
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      if (code == ErrorCode.BUSY) {
        scheduleRetry(
            () -> {
              shard.beginPipeline();
              startAttempt();
            });
        return;
      }
      recordFailure(
          ErrorCode.UNKNOWN,
          "the row is committed, but may have lost to an atomic update; the read of its key failed: "
              + message);
      finishRead();
    }

    private void recordFailure(ErrorCode code, String detail) {
      verification.failuresByRowIndex.put(rowIndex, Outcome.createFailure(code, detail));
    }

    private void finishRead() {
      runningReadCount--;
      if (--verification.unfinishedRowCount == 0) {
        verification.callback.accept(verification.failuresByRowIndex);
      }
      startReads();
    }
  }
}
