package dev.currant.core.replication;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.Payload;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.time.TimerQueue;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Versions;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A client's write or batch, and its outcome. Handed to the replica thread at submission. */
final class WriteRequest {
  private static final int OVERHEAD_BYTES = 128;

  /** An ordinary write also holds its command, its callbacks and its replication state. */
  private static final int ORDINARY_OVERHEAD_BYTES = 1024;

  /** What a request writes. */
  sealed interface Content {}

  /** A null {@code value} deletes the key. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record SingleRow(byte[] key, byte @Nullable [] value) implements Content {}

  record Batch(RowBatch rows) implements Content {}

  /** Writes nothing. See {@link WriteCoordinator#reserveStamps}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Stamps(byte[] key, int count, int resultBytes, boolean isRewrite) implements Content {}

  /** Null once stamped or refused, since timers and queues may keep this object for longer. */
  @Nullable Content content;

  final int sizeBytes;
  final boolean bulk;
  final boolean onlyReservesStamps;
  final boolean ignoresLosses;
  private final boolean backfill;
  private final RowAttributes attributes;
  private final long ttlMillis;
  final long submitNanos;
  final long deadlineNanos;
  final long afterClock;
  final long beforeClock;
  final long maxReplacedVersion;
  final long delayNanos;

  /** The stamp must exceed this clock. Set by {@link FloorWait}. */
  long floor = ClockQuorum.NO_FLOOR;

  /** Whether the write was handed to the log, and so may appear. */
  boolean replicating;

  /** Whether this write waits for admission. */
  boolean queued;

  /** For a batch: the id of its rows, and until when it waits for the peers to hold them. */
  long stagingId;

  long stagingEndNanos;

  /** For a batch: one bit per member id to which its rows were sent ahead. */
  int stagingMemberMask;

  private final int rowCount;
  private final AtomicLong admittedBytes;

  private @Nullable RequestCallback<Long> callback;

  WriteRequest(
      Content content,
      RequestOptions options,
      long submitNanos,
      AtomicLong admittedBytes,
      RequestCallback<Long> callback) {
    this.content = content;
    this.rowCount = content instanceof Batch batch ? batch.rows.getRowCount() : 1;
    this.bulk = options.bulk || content instanceof Batch;
    this.onlyReservesStamps = content instanceof Stamps;
    this.backfill = options.backfill;
    this.ignoresLosses = options.ignoresLosses;
    this.attributes = options.attributes;
    this.ttlMillis = options.ttlMillis;
    this.submitNanos = submitNanos;
    this.deadlineNanos = submitNanos + options.timeoutNanos;
    this.afterClock = options.afterClock;
    this.beforeClock = options.beforeClock;
    this.maxReplacedVersion = options.maxReplacedVersion;
    this.delayNanos = options.delayNanos;
    this.admittedBytes = admittedBytes;
    this.sizeBytes =
        OVERHEAD_BYTES
            + switch (content) {
              case SingleRow row -> row.key.length + (row.value == null ? 0 : row.value.length);
              case Batch batch -> batch.rows.getSizeBytes();
              case Stamps stamps -> stamps.key.length + stamps.resultBytes;
            };
    this.callback = callback;
  }

  /** Creates a request of the replica itself, which no memory limit counts. */
  static WriteRequest createInternal(
      Content content, long submitNanos, long timeoutNanos, RequestCallback<Long> callback) {
    RequestOptions options = new RequestOptions();
    options.timeoutNanos = timeoutNanos;
    return new WriteRequest(content, options, submitNanos, new AtomicLong(), callback);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Moves the content into the result. A TTL counts from {@code unixMillis}. */
  Payload createPayload(long stamp, long unixMillis) {
    long version = backfill ? Versions.computeBackfillVersion(stamp) : stamp;
    Content rows = Objects.requireNonNull(content, "the content was released");
    content = null;
    return switch (rows) {
      case SingleRow row -> new Entry(row.key, row.value, version, computeAttributes(unixMillis));
      case Stamps stamps ->
          new Entry(
              stamps.key, null, version + (Versions.REPLICA_INDEX_MASK + 1) * (stamps.count - 1));
      case Batch batch -> new EntryBatch(batch.rows, stagingId, version);
    };
  }

  private RowAttributes computeAttributes(long unixMillis) {
    return ttlMillis > 0
        ? attributes.withDeadline(unixMillis + Math.min(ttlMillis, Long.MAX_VALUE - unixMillis))
        : attributes;
  }

  int getMemoryBytes() {
    return bulk ? sizeBytes : sizeBytes + ORDINARY_OVERHEAD_BYTES;
  }

  int getPayloadBytes() {
    return sizeBytes - OVERHEAD_BYTES;
  }

  long getHalfDeadlineNanos() {
    return submitNanos + (deadlineNanos - submitNanos) / 2;
  }

  boolean hasOutcome() {
    return callback == null;
  }

  boolean isAbandoned() {
    return callback != null && callback.isAbandoned();
  }

  void refuseIfQueued() {
    if (queued) {
      refuseAsBusy();
    }
  }

  void refuseAsBusy() {
    reportFailure(
        ErrorCode.BUSY,
        bulk
            ? "the bulk write waited for half its deadline"
            : "writes arrive faster than they are replicated");
  }

  /** The timer is dropped soon after the outcome, since no memory limit covers a finished write. */
  void scheduleRefusal(TimerQueue timers, long nowNanos) {
    timers.scheduleTimeout(
        deadlineNanos, nowNanos, () -> replicating || hasOutcome(), this::refuseUnlessReplicating);
  }

  void refuseUnlessReplicating() {
    if (!replicating) {
      reportFailure(ErrorCode.UNAVAILABLE, "no quorum answered before the deadline");
    }
  }

  void reportSuccess(long version) {
    RequestCallback<Long> receiver = takeCallback();
    if (receiver != null) {
      receiver.onSuccess(version);
    }
  }

  void reportAcknowledgementTime(long dueNanos) {
    if (callback != null) {
      callback.observeAcknowledgementTime(dueNanos);
    }
  }

  void reportUnknown(String reason) {
    reportFailure(ErrorCode.UNKNOWN, reason + "; it may still appear");
  }

  void reportFailure(ErrorCode code, String message) {
    RequestCallback<Long> receiver = takeCallback();
    if (receiver != null) {
      receiver.onFailure(code, message);
    }
  }

  private @Nullable RequestCallback<Long> takeCallback() {
    RequestCallback<Long> receiver = callback;
    callback = null;
    if (receiver != null) {
      admittedBytes.addAndGet(-getMemoryBytes());
      content = null;
    }
    return receiver;
  }
}
