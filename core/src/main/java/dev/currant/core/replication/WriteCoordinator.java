package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.move.SlotView;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RequestInbox;
import dev.currant.core.spi.Payload;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Versions;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Takes clients' writes through the {@link FloorWait}, {@link WriteAdmission}, their stamp and the
 * {@link CommitWait}. Admission follows the round trip, so that the streams show each write's load
 * without that delay. Neither a token nor a client's clock moves this replica's clock. Owned by the
 * replica thread, except {@link #submitWrite} and {@link #submitBatch}.
 */
public final class WriteCoordinator {
  /** A longer gap in the replica's activity is a pause, after which queued writes are refused. */
  private static final long PAUSE_NANOS = 250 * MILLISECOND;

  private static final long REFUSAL_AFTER_PAUSE_NANOS = 50 * MILLISECOND;
  private static final long MAX_FLUSH_AGE_NANOS = 500 * MILLISECOND;
  public static final String STALLED_DISK_MESSAGE = ErrorDetails.SLOW_DISK_PREFIX + "stalled";

  /** A shorter predicted wait for the disk refuses no write, whatever the write's deadline. */
  private static final long MIN_REFUSED_FLUSH_WAIT_NANOS = 100 * MILLISECOND;

  /** The memory of the writes in progress: for ordinary writes, and again for bulk writes. */
  private static final long MAX_ADMITTED_BYTES = 64 << 20;

  /**
   * The stamps of bulk writes start at most this far below the reserved clock, which leaves room
   * for 60,000 rows. The floor of a write that has waited is older, and a purge may have passed it.
   */
  private static final long STAMP_RANGE_NANOS = MILLISECOND;

  public final WriteHealth health;

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private final ClockQuorum clockQuorum;
  private final CommitWait commitWait;

  private final AtomicLong admittedBytes = new AtomicLong();
  private final AtomicLong admittedBulkBytes = new AtomicLong();
  private final RequestInbox<WriteRequest> inbox;
  private final WriteAdmission admission;
  private final FloorWait floorWait;

  private SlotView appliedView;
  private long lastActivityNanos;
  private long refuseUntilNanos = Times.DISTANT_PAST;

  public WriteCoordinator(
      LocalReplica local,
      PeerSet peers,
      EntryTable table,
      GroupCommit commit,
      Replicator replicator,
      BulkPacer bulkPacer,
      ReplicaReader reader) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
    this.health = new WriteHealth(local, peers, commit);
    this.inbox = new RequestInbox<>(local, this::receiveWrite, () -> local.batchIntervalNanos);
    this.admission =
        new WriteAdmission(
            local,
            peers,
            table,
            commit,
            bulkPacer,
            new RowBatchQueue(local, peers),
            this::resumeQueuedWrite);
    this.clockQuorum = new ClockQuorum(local, peers, commit);
    this.floorWait = new FloorWait(clockQuorum);
    this.commitWait =
        new CommitWait(local, clockQuorum, commit, replicator, admission.backlog, table, reader);
    this.appliedView = local.slots.getView();
    this.lastActivityNanos = local.getNowNanos();
  }

  /** Thread-safe. */
  public void submitWrite(
      byte[] key, byte @Nullable [] value, RequestOptions options, RequestCallback<Long> callback) {
    submitRequest(
        new WriteRequest.SingleRow(key, value),
        options.bulk ? admittedBulkBytes : admittedBytes,
        options,
        callback);
  }

  /** Thread-safe. */
  public void submitBatch(RowBatch rows, RequestOptions options, RequestCallback<Long> callback) {
    submitRequest(new WriteRequest.Batch(rows), admittedBulkBytes, options, callback);
  }

  /**
   * Takes {@code count} consecutive stamps as for a write of {@code key}, and passes the highest to
   * {@code callback} once it is reserved. Callbacks succeed in order of stamp.
   *
   * @param resultBytes the size that the admission charges
   */
  public void reserveStamps(
      byte[] key,
      int count,
      int resultBytes,
      boolean isRewrite,
      long deadlineNanos,
      RequestCallback<Long> callback) {
    long nowNanos = local.getNowNanos();
    WriteRequest.Content content = new WriteRequest.Stamps(key, count, resultBytes, isRewrite);
    receiveWrite(
        WriteRequest.createInternal(content, nowNanos, deadlineNanos - nowNanos, callback));
  }

  /**
   * Returns {@code SequencerStatus.sentClock}. Later stamps lie above it, even if a late echo gives
   * a lower floor than predicted.
   */
  public long computeSentClock(long nowNanos) {
    long lowestFloor = clockQuorum.predictLowestFloor(nowNanos);
    if (admission.hasQueuedBulkWrites()) {
      // Their stamps follow the reserved clock, which at W = N lies below every new floor.
      lowestFloor = Math.min(lowestFloor, clockQuorum.getReservedClock());
    }
    long unstampedClock = Math.min(admission.getOldestFloor(), lowestFloor - STAMP_RANGE_NANOS);
    local.clock.skipStampsThrough(unstampedClock);
    long unsentStamp =
        Math.min(commitWait.getLowestWaitingStamp(), commitWait.getLowestUnflushedStamp());
    return Math.min(unstampedClock, unsentStamp - 1);
  }

  /**
   * Returns the clock from which a sender may have given up a conditional write that can still be
   * sent, or {@link Long#MAX_VALUE}. {@link #computeSentClock} does not wait for their long checks.
   */
  public long getLowestConditionalBeforeClock() {
    return commitWait.getLowestConditionalBeforeClock();
  }

  /** See {@code Replica.isOverloadedByWrites}. Thread-safe. */
  public boolean isOverloaded() {
    return admittedBytes.get() > Math.min(admission.getUsefulMemoryBytes(), MAX_ADMITTED_BYTES / 2);
  }

  private void submitRequest(
      WriteRequest.Content content,
      AtomicLong queuedBytes,
      RequestOptions options,
      RequestCallback<Long> callback) {
    WriteRequest request =
        new WriteRequest(content, options, local.getNowNanos(), queuedBytes, callback);
    if (!request.bulk) {
      health.recordOfferedWrites(1, request.getPayloadBytes());
    }
    if (queuedBytes.addAndGet(request.getMemoryBytes()) > MAX_ADMITTED_BYTES) {
      request.reportFailure(ErrorCode.BUSY, "too many writes are in progress");
      return;
    }
    inbox.submitRequest(request);
  }

  /** Admits and stamps the writes that are ready, and returns when to call it again. */
  public long pollWrites(long nowNanos) {
    health.updateHealth(admission.isOverloaded(nowNanos) || isOverloaded(), nowNanos);
    // All of them, since a sender cannot repeat a write once a later one of its key is accepted.
    if (requiresDiskFailover(nowNanos)) {
      refuseQueuedWrites(STALLED_DISK_MESSAGE);
    }
    long nextNanos = inbox.deliverRequests(nowNanos);
    floorWait.removeEchoedWrites(nowNanos, this::admitEchoedWrite);
    boolean writesWait = admission.admitWrites(nowNanos);
    applySlotView();
    commitWait.releaseReservedWrites(local.getNowNanos());
    return writesWait ? Math.min(nextNanos, nowNanos + local.config.heartbeatNanos()) : nextNanos;
  }

  /**
   * Call it after each status, since a poll sees only the last of those that queued up in a pause.
   */
  public void recordEchoes() {
    floorWait.recordEchoes();
  }

  /** Returns whether a write waits for the peers' statuses, or for a flush. */
  public boolean hasWaitingWrites() {
    return !floorWait.isEmpty() || !commitWait.isEmpty();
  }

  /** Returns whether the local disk is stalled while W peers have healthy ones. */
  public boolean requiresDiskFailover(long nowNanos) {
    return health.requiresDiskFailover(nowNanos);
  }

  /** Notes that the replica thread is running, in order to detect pauses. */
  public void recordActivity(long nowNanos) {
    recordPause(nowNanos - lastActivityNanos - local.config.heartbeatNanos(), nowNanos);
    lastActivityNanos = nowNanos;
  }

  /** After a pause, a queued write may have been given up and written again elsewhere. */
  public void recordPause(long durationNanos, long nowNanos) {
    if (durationNanos > PAUSE_NANOS) {
      refuseUntilNanos = nowNanos + REFUSAL_AFTER_PAUSE_NANOS;
      refuseQueuedWrites("the node was paused");
    }
  }

  /** See {@link CommitWait#getLowestWaitingStamp}. */
  long getLowestWaitingStamp() {
    return commitWait.getLowestWaitingStamp();
  }

  /** Call once the replica has stopped. */
  public void refuseUnstampedWrites(String reason) {
    inbox.deliverRequests(local.getNowNanos());
    refuseQueuedWrites(reason);
  }

  private void refuseQueuedWrites(String reason) {
    commitWait.refuseAllWrites(reason);
    admission.refuseAllWrites(reason);
    floorWait.refuseAllWrites(reason);
  }

  /** A write that can go to another replica is refused before it waits or gets {@code BUSY}. */
  private boolean receiveWrite(WriteRequest write) {
    long nowNanos = local.getNowNanos();
    if (refuseIfUnavailable(write, nowNanos)) {
      return false;
    }
    if (nowNanos >= write.getHalfDeadlineNanos()
        || admission.exceedsCapacity(write, floorWait.getWriteCount(), nowNanos)) {
      write.refuseAsBusy();
      return false;
    }
    write.scheduleRefusal(local.timers, nowNanos);
    floorWait.addWrite(write);
    // A bulk write is paced, and a batch is staged, during its round trip.
    return !write.bulk || admission.admitOrQueueWrite(write, nowNanos);
  }

  private void admitEchoedWrite(WriteRequest write) {
    long nowNanos = local.getNowNanos();
    if (!write.bulk && admission.admitOrQueueWrite(write, nowNanos)) {
      stampWrite(write, nowNanos);
    }
  }

  private void resumeQueuedWrite(WriteRequest write) {
    long nowNanos = local.getNowNanos();
    if (!refuseIfUnavailable(write, nowNanos)) {
      stampWrite(write, nowNanos);
    }
  }

  private boolean refuseIfUnavailable(WriteRequest write, long nowNanos) {
    recordActivity(nowNanos);
    String refusal = findRefusal(write, nowNanos);
    if (refusal != null) {
      write.reportFailure(ErrorCode.UNAVAILABLE, refusal);
    }
    return refusal != null;
  }

  /**
   * Says why this replica coordinates no request from {@code submitNanos}, or returns null. A voter
   * may need a rewrite before it can serve.
   */
  public @Nullable String findReplicaRefusal(long submitNanos, boolean isRewrite, long nowNanos) {
    if (local.config.isReadReplica()) {
      return "a read replica coordinates no write";
    }
    if (isRewrite ? !local.isVoting() : local.getState() != ReplicaState.SERVING) {
      return "the replica is not serving";
    }
    if (submitNanos < refuseUntilNanos) {
      return "the node was paused";
    }
    int voterCount = 1 + peers.countReachableVoters(nowNanos);
    if (voterCount < local.config.writeQuorum()) {
      return "only %d of write_quorum %d replicas are reachable"
          .formatted(voterCount, local.config.writeQuorum());
    }

    return null;
  }

  private @Nullable String findRefusal(WriteRequest request, long nowNanos) {
    boolean isRewrite = request.content instanceof WriteRequest.Stamps stamps && stamps.isRewrite();
    String refusal = findReplicaRefusal(request.submitNanos, isRewrite, nowNanos);
    if (refusal != null) {
      return refusal;
    }
    if (nowNanos >= request.deadlineNanos) {
      return "the deadline passed before the write was accepted";
    }
    if (commit.getFlushAgeNanos(nowNanos) > MAX_FLUSH_AGE_NANOS) {
      return STALLED_DISK_MESSAGE;
    }
    // The peers' flushes need the other half. A refused write can go to another replica.
    long allowedWaitNanos = (request.deadlineNanos - nowNanos) / 2;
    if (commit.predictFlushWaitNanos(nowNanos)
        > Math.max(MIN_REFUSED_FLUSH_WAIT_NANOS, allowedWaitNanos)) {
      return ErrorDetails.SLOW_DISK_PREFIX + "too slow for the write's deadline";
    }
    return null;
  }

  private void applySlotView() {
    if (!appliedView.equals(local.slots.getView())) {
      appliedView = local.slots.getView();
      commitWait.refuseMovedWrites();
      // A floor lies in the past, and so may precede the step that opened a slot.
      local.clock.skipStampsThrough(local.clock.getLastClock());
    }
  }

  /**
   * A stamp at the current clock would take another round trip to be reserved. After a pause, it
   * could also replace a write that the client sent elsewhere after its timeout.
   */
  private long chooseStamp(WriteRequest write, long nowNanos) {
    long clock = local.clock.getClockAt(nowNanos);
    long floor = write.floor;
    if (write.bulk) {
      floor = Math.max(floor, Math.min(clock, clockQuorum.getReservedClock()) - STAMP_RANGE_NANOS);
    }
    if (write.afterClock <= clock) {
      floor = Math.max(floor, write.afterClock);
    }
    return StampZones.alignStamp(
            local.clock.takeStamp(floor),
            Objects.requireNonNull(write.content),
            local.config.replicaIndex())
        | local.config.replicaIndex();
  }

  /** Returns a clock below the version of every write that arrives from now on, at any voter. */
  public long getReservedClock() {
    return clockQuorum.getReservedClock();
  }

  private void stampWrite(WriteRequest write, long nowNanos) {
    if (write.isAbandoned()) {
      write.reportFailure(ErrorCode.UNAVAILABLE, ErrorDetails.ABANDONED_WRITE);
      return;
    }
    applySlotView();
    long stamp = chooseStamp(write, nowNanos);
    Payload payload = write.createPayload(stamp, local.deadlineClock.getLatestUnixMillis(nowNanos));
    long highestStamp = Versions.getStamp(payload.getHighestVersion());
    if (local.slots.refusesWrite(payload)) {
      write.reportFailure(ErrorCode.UNAVAILABLE, ErrorDetails.SLOT_NOT_SERVED);
    } else if (highestStamp >= write.beforeClock) {
      write.reportFailure(
          ErrorCode.UNAVAILABLE, ErrorDetails.EXPIRED_WRITE_PREFIX + local.clock.readClock());
    } else if (stamp < write.afterClock) {
      write.reportFailure(ErrorCode.UNAVAILABLE, "the shard's clock is behind the write's AFTER");
    } else if (Versions.isBackfill(payload.getVersion())
        && !write.ignoresLosses
        && hasRowInSlotWithLoss(payload)) {
      write.reportFailure(ErrorCode.ERR, ErrorDetails.BACKFILL_AFTER_LOSS);
    } else if (Versions.isBackfill(payload.getVersion())
        && (payload.hasRowIn(local.slots.selectSlotsPurgedBeyond(0))
            || !local.purgeBound.tryIntroduceEntry(payload.getVersion()))) {
      write.reportFailure(ErrorCode.ERR, ErrorDetails.BACKFILL_AFTER_PURGE);
    } else {
      local.clock.skipStampsThrough(highestStamp);
      commitWait.addWrite(write, payload, nowNanos);
    }
  }

  /** Always false below feature level 3, where a node may not forward {@code IGNORELOSSES}. */
  private boolean hasRowInSlotWithLoss(Payload payload) {
    return local.recordsHandoffLosses()
        && (local.purgeBound.getState().generation().getLossClock() != 0
            || payload.hasRowIn(local.slots.selectSlotsWithInheritedLoss()));
  }
}
