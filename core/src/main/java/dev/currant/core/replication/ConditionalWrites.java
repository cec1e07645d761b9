package dev.currant.core.replication;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Versions;
import dev.currant.protocol.WriteFence;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;

/**
 * Checks stamped writes against their {@link RequestOptions#maxReplacedVersion}. The stamp comes
 * first, so a write that the check misses for being later has the higher version. The check reads
 * the key by quorum, and {@linkplain KeyReservations reserves} it at each voter that answers, so a
 * lower write that it misses is never acknowledged. Owned by the replica thread.
 */
final class ConditionalWrites {
  /** Lets the lower writes with the default deadline end, so that a reservation fails none. */
  private static final long CHECK_DELAY_NANOS = Times.SECOND;

  /** Leaves half of the quorum reads in flight to the clients. */
  private static final int MAX_STARTED_CHECK_COUNT = 1_024;

  private static final class Check implements RequestCallback<ReadResult> {
    final WriteRequest request;
    final Entry row;
    final long startNanos;
    boolean passed;

    Check(WriteRequest request, Entry row, long startNanos) {
      this.request = request;
      this.row = row;
      this.startNanos = startNanos;
    }

    @Override
    public void onSuccess(ReadResult result) {
      if (result.row.version <= request.maxReplacedVersion) {
        passed = true;
      } else if (result.row.getWriteVersion() > request.maxReplacedVersion
          || Versions.isBackfill(row.getVersion())) {
        // A backfill's version is below that of every rewrite.
        request.reportFailure(ErrorCode.ERR, ErrorDetails.MAX_VERSION_EXCEEDED);
      } else if (result.row.version > row.getVersion()) {
        request.reportFailure(ErrorCode.UNAVAILABLE, "a rewrite of the key overtook the write");
      } else {
        passed = true;
      }
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      request.reportFailure(code == ErrorCode.BUSY ? code : ErrorCode.UNAVAILABLE, message);
    }
  }

  private final KeyReservations reservations;
  private final ReplicaReader reader;
  private final RequestOptions readOptions = new RequestOptions();
  private final ArrayDeque<Check> delayedChecks = new ArrayDeque<>();
  private final ArrayDeque<Check> startedChecks = new ArrayDeque<>();

  /** The writes with a {@code BEFORE}. Those whose check has ended are removed lazily. */
  private final PriorityQueue<WriteRequest> writesByBeforeClock =
      new PriorityQueue<>(Comparator.comparingLong(write -> write.beforeClock));

  /** The callbacks of {@code reader} must run on the replica thread. */
  ConditionalWrites(KeyReservations reservations, ReplicaReader reader) {
    this.reservations = reservations;
    this.reader = reader;
    readOptions.quorum = true;
    readOptions.includesExpiredRows = true;
    readOptions.awaitsOwnWrites = true;
    readOptions.renewsErrorBudget = false;
    readOptions.maxValueBytes = 0;
  }

  /** Call it once {@link CommitWait} would release the write, whose deadline timer must be set. */
  void addWrite(WriteRequest request, Entry row, long nowNanos) {
    delayedChecks.add(new Check(request, row, nowNanos + CHECK_DELAY_NANOS));
    if (request.beforeClock != WriteFence.NO_BEFORE_CLOCK) {
      writesByBeforeClock.add(request);
    }
  }

  /** Returns the lowest {@code BEFORE} of the writes in their check, or {@link Long#MAX_VALUE}. */
  long getLowestBeforeClock() {
    return writesByBeforeClock.isEmpty()
        ? Long.MAX_VALUE
        : writesByBeforeClock.element().beforeClock;
  }

  /** Starts the due checks, and gives {@code onPass} the writes that passed, in order of stamp. */
  void pollChecks(long nowNanos, BiConsumer<WriteRequest, Entry> onPass) {
    while (!startedChecks.isEmpty()
        && (startedChecks.element().passed || startedChecks.element().request.hasOutcome())) {
      Check check = startedChecks.remove();
      if (!check.request.hasOutcome() && nowNanos < check.request.deadlineNanos) {
        onPass.accept(check.request, check.row);
      }
    }
    while (!writesByBeforeClock.isEmpty()
        && (writesByBeforeClock.element().replicating
            || writesByBeforeClock.element().hasOutcome())) {
      writesByBeforeClock.remove();
    }
    while (!delayedChecks.isEmpty()
        && delayedChecks.element().startNanos <= nowNanos
        && startedChecks.size() < MAX_STARTED_CHECK_COUNT) {
      Check check = delayedChecks.remove();
      if (nowNanos < check.request.deadlineNanos) {
        startedChecks.add(check);
        readOptions.timeoutNanos = check.request.deadlineNanos - nowNanos;
        readOptions.reservedStamp = Versions.getStamp(check.row.getVersion());
        reservations.reserveKey(check.row.getKey(), readOptions.reservedStamp);
        reader.beginPipeline();
        reader.readAsync(check.row.getKey(), check.row.getSlot(), readOptions, check);
      }
    }
  }

  void refuseAllWrites(String reason) {
    startedChecks.forEach(check -> check.request.reportFailure(ErrorCode.UNAVAILABLE, reason));
    startedChecks.clear();
    delayedChecks.forEach(check -> check.request.reportFailure(ErrorCode.UNAVAILABLE, reason));
    delayedChecks.clear();
  }
}
