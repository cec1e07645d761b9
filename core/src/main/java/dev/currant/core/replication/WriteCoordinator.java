package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.protocol.Versions.REPLICA_INDEX_MASK;

import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.hold.VoteHold;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RequestInbox;
import dev.currant.core.spi.Payload;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.time.Times;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.Watermark;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Versions;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Takes clients' writes and stamps their versions, above every acknowledged write and above all
 * that the session has seen. When the clocks cannot show that, a round trip to N-W peers merges
 * their clocks first, so neither a token nor a client's clock ever moves this replica's clock.
 * Owned by the replica thread, except {@link #submitWrite} and {@link #submitBatch}.
 */
public final class WriteCoordinator {
  /** A longer gap in the replica's activity is a pause, after which queued writes are refused. */
  private static final long PAUSE_NANOS = 250 * MILLISECOND;

  private static final long REFUSAL_AFTER_PAUSE_NANOS = 50 * MILLISECOND;
  private static final long MAX_FLUSH_AGE_NANOS = 500 * MILLISECOND;
  public static final String STALLED_DISK_MESSAGE = ErrorDetails.SLOW_DISK_PREFIX + "stalled";

  /** A second flush of this length and a round trip just fit into the default deadline. */
  private static final long FAILOVER_FLUSH_AGE_NANOS = 400 * MILLISECOND;

  /** A peer's watermark clock stands still during a flush. A longer lag shows a slow disk. */
  private static final long MAX_HEALTHY_FLUSH_NANOS = 100 * MILLISECOND;

  /** A shorter predicted wait for the disk refuses no write, whatever the write's deadline. */
  private static final long MIN_REFUSED_FLUSH_WAIT_NANOS = 100 * MILLISECOND;

  /** The memory of the writes in progress: for ordinary writes, and again for bulk writes. */
  private static final long MAX_ADMITTED_BYTES = 64 << 20;

  private static final long NO_FLOOR = Long.MAX_VALUE;

  /** The local clock is above every acknowledged version by causality alone. */
  private static final long CAUSAL_FLOOR = 0;

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private final StampVerifier stampVerifier;
  private final CommitWait commitWait;

  private final AtomicLong admittedBytes = new AtomicLong();
  private final AtomicLong admittedBulkBytes = new AtomicLong();
  private final RequestInbox<WriteRequest> inbox;
  private final WriteAdmission admission;

  /** Writes that wait for a round trip, and later writes of the same key, in order. */
  private final ArrayDeque<WriteRequest> unstampedWrites = new ArrayDeque<>();

  private final Map<ByteBuffer, Integer> unstampedCountByKey = new HashMap<>();

  private long lastActivityNanos;
  private long refuseUntilNanos = Times.DISTANT_PAST;

  public WriteCoordinator(
      LocalReplica local,
      PeerSet peers,
      EntryTable table,
      GroupCommit commit,
      VoteHold hold,
      Replicator replicator,
      BulkPacer bulkPacer,
      ReplicaReader reader) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
    this.stampVerifier = replicator.stampVerifier;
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
    this.commitWait =
        new CommitWait(local, peers, commit, hold, replicator, admission.backlog, reader);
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

  /** See {@code Replica.isOverloadedByWrites}. Thread-safe. */
  public boolean isOverloaded() {
    return admittedBytes.get() > MAX_ADMITTED_BYTES / 2;
  }

  private void submitRequest(
      WriteRequest.Content content,
      AtomicLong queuedBytes,
      RequestOptions options,
      RequestCallback<Long> callback) {
    WriteRequest request =
        new WriteRequest(content, options, local.getNowNanos(), queuedBytes, callback);
    if (queuedBytes.addAndGet(request.getMemoryBytes()) > MAX_ADMITTED_BYTES) {
      request.reportFailure(ErrorCode.BUSY, "too many writes are in progress");
      return;
    }
    inbox.submitRequest(request);
  }

  /** Admits and stamps the writes that are ready, and returns when to call it again. */
  public long pollWrites(long nowNanos) {
    // All of them, since a sender cannot repeat a write once a later one of its key is accepted.
    if (requiresDiskFailover(nowNanos)) {
      refuseQueuedWrites(STALLED_DISK_MESSAGE);
    }
    long nextNanos = inbox.deliverRequests(nowNanos);
    boolean writesWait = admission.admitWrites(nowNanos);
    long stampNanos = local.getNowNanos();
    stampReadyWrites(stampNanos);
    nextNanos = Math.min(nextNanos, commitWait.releaseDueWrites(stampNanos));
    stampVerifier.pollWrites(stampNanos);
    return writesWait ? Math.min(nextNanos, nowNanos + local.config.heartbeatNanos()) : nextNanos;
  }

  /** Returns whether the local disk is stalled while W peers have healthy ones. */
  public boolean requiresDiskFailover(long nowNanos) {
    return commit.getFlushAgeNanos(nowNanos) > FAILOVER_FLUSH_AGE_NANOS
        && peers.countPeers(peer -> hasHealthyDisk(peer, nowNanos)) >= local.config.writeQuorum();
  }

  private static boolean hasHealthyDisk(Peer peer, long nowNanos) {
    Watermark watermark = peer.getTrustedWatermark();
    PeerStatus status = peer.getStatus();
    return watermark != null
        && status != null
        && !peer.isSuspectedVoter(nowNanos)
        && watermark.sendNanos() + status.shardOffsetNanos() - watermark.clock()
            < MAX_HEALTHY_FLUSH_NANOS;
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
    stampVerifier.abandonWrites(reason);
  }

  private void refuseQueuedWrites(String reason) {
    commitWait.refuseAllWrites(reason);
    admission.refuseAllWrites(reason);
    unstampedWrites.forEach(write -> write.reportFailure(ErrorCode.UNAVAILABLE, reason));
    unstampedWrites.clear();
    unstampedCountByKey.clear();
  }

  /** A write that can go to another replica is refused before it waits or gets {@code BUSY}. */
  private boolean receiveWrite(WriteRequest write) {
    long nowNanos = local.getNowNanos();
    boolean admitted =
        !refuseIfUnavailable(write, nowNanos) && admission.admitOrQueueWrite(write, nowNanos);
    if (admitted) {
      startWrite(write, nowNanos);
    }
    return admitted;
  }

  private void resumeQueuedWrite(WriteRequest write) {
    long nowNanos = local.getNowNanos();
    if (!refuseIfUnavailable(write, nowNanos)) {
      startWrite(write, nowNanos);
    }
  }

  private void startWrite(WriteRequest write, long nowNanos) {
    long floor = computeVersionFloor(write, nowNanos);
    boolean keyBlocked =
        !unstampedWrites.isEmpty()
            && (write.content instanceof WriteRequest.Batch
                || unstampedCountByKey.containsKey(write.getOrderedKey()));
    if (floor == NO_FLOOR || keyBlocked) {
      stampAfterRoundTrip(write);
    } else {
      stampWrite(write, floor, nowNanos);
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

  private @Nullable String findRefusal(WriteRequest request, long nowNanos) {
    if (local.config.isReadReplica()) {
      return "a read replica coordinates no write";
    }
    if (local.getState() != ReplicaState.SERVING) {
      return "the replica is not serving";
    }
    if (request.submitNanos < refuseUntilNanos) {
      return "the node was paused";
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
    int voterCount = 1 + peers.countReachableVoters(nowNanos);
    if (voterCount < local.config.writeQuorum()) {
      return "only %d of write_quorum %d replicas are reachable"
          .formatted(voterCount, local.config.writeQuorum());
    }

    return null;
  }

  /** Returns a clock that the version must exceed, or {@link #NO_FLOOR} if none is known. */
  private long computeVersionFloor(WriteRequest request, long nowNanos) {
    if (request.submitNanos < peers.getQuorumEchoNanos()) {
      return CAUSAL_FLOOR;
    }
    // Staging has usually made the round trip, so the keys of a batch need no StampVerifier.
    if (request.content instanceof WriteRequest.Batch) {
      return NO_FLOOR;
    }
    long floor = -peers.getQuorumValue(peer -> -getHighestShardTime(peer, nowNanos), 0);
    boolean proven =
        request.lostNanos <= local.config.clockErrorNanos()
            && request.sessionClock <= Math.max(floor, local.clock.getLastClock());
    return proven ? floor : NO_FLOOR;
  }

  private static long getHighestShardTime(Peer peer, long nowNanos) {
    PeerStatus status = peer.getStatus();
    long promiseEndNanos = peer.getStatusSendNanos() + VoteHold.ORDER_HORIZON_NANOS;
    if (status == null
        || !status.voting()
        || peer.convertToEarliest(promiseEndNanos, nowNanos) <= nowNanos) {
      return NO_FLOOR;
    }
    long offsetNanos = peer.clock.getHighestPromiseOffset(nowNanos);
    // A version that is further ahead would wait longer for its votes than a round trip takes.
    return offsetNanos - peer.clock.getHighestOffset(nowNanos) > peer.getRoundTripNanos()
        ? NO_FLOOR
        : nowNanos + offsetNanos + status.shardOffsetNanos();
  }

  private void stampAfterRoundTrip(WriteRequest write) {
    unstampedWrites.add(write);
    addToUnstampedCount(write, 1);
    write.scheduleRefusal(local.timers, local.getNowNanos());
  }

  private void addToUnstampedCount(WriteRequest write, int delta) {
    ByteBuffer key = write.getOrderedKey();
    if (key != null) {
      unstampedCountByKey.merge(key, delta, (count, _) -> count == -delta ? null : count + delta);
    }
  }

  /**
   * Stamps the waiting writes whose round trip is complete. One that only kept its key's order
   * needs none, or a busy key would never leave the queue.
   */
  private void stampReadyWrites(long nowNanos) {
    while (!unstampedWrites.isEmpty()) {
      WriteRequest write = unstampedWrites.element();
      boolean expired = nowNanos >= write.deadlineNanos;
      long floor = computeVersionFloor(write, nowNanos);
      if (!expired && floor == NO_FLOOR) {
        return;
      }
      unstampedWrites.remove();
      addToUnstampedCount(write, -1);
      if (!expired) {
        stampWrite(write, floor, nowNanos);
      }
    }
  }

  private void stampWrite(WriteRequest write, long floor, long nowNanos) {
    if (write.isAbandoned()) {
      write.reportFailure(ErrorCode.UNAVAILABLE, ErrorDetails.ABANDONED_WRITE);
      return;
    }
    commitWait.refuseMovedWrites();
    long stamp = local.clock.advanceClock(nowNanos, floor) | local.config.replicaIndex();
    Payload payload = write.createPayload(stamp);
    long highestStamp = Versions.getStamp(payload.getHighestVersion());
    if (local.slots.refusesWrite(payload)) {
      write.reportFailure(ErrorCode.UNAVAILABLE, ErrorDetails.SLOT_NOT_SERVED);
    } else if (highestStamp >= write.beforeClock) {
      write.reportFailure(
          ErrorCode.UNAVAILABLE, ErrorDetails.EXPIRED_WRITE_PREFIX + local.clock.readClock());
    } else if (stamp < write.afterClock) {
      write.reportFailure(ErrorCode.UNAVAILABLE, "the shard's clock is behind the write's AFTER");
    } else if (Versions.isBackfill(payload.getVersion())
        && (payload.hasRowIn(local.slots.selectSlotsPurgedBeyond(0))
            || !local.purgeBound.tryIntroduceEntry(payload.getVersion()))) {
      write.reportFailure(ErrorCode.ERR, ErrorDetails.BACKFILL_AFTER_PURGE);
    } else {
      local.clock.observeClock(highestStamp & ~REPLICA_INDEX_MASK);
      if (floor != CAUSAL_FLOOR
          || (local.config.getRequiredPeerCount() == 0 && local.config.replicaCount() > 1)) {
        stampVerifier.recordStamp(write, payload, nowNanos);
      }
      commitWait.addWrite(write, payload, nowNanos);
    }
  }
}
