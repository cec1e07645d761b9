package dev.currant.core.replication;

import dev.currant.core.api.ReplicaReader;
import dev.currant.core.hold.VoteHold;
import dev.currant.core.move.SlotView;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import dev.currant.core.wire.PeerStatus;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Versions;
import java.util.ArrayDeque;
import java.util.function.ToLongFunction;

/**
 * Keeps a stamped write out of the log and the streams until every coordinator would stamp a higher
 * version. A write that gets {@code UNKNOWN} then replaces no later one, and one that fails while
 * it waits here never appears. A write also waits here for the flush in flight, so that it can go
 * to another replica if that is slow. Owned by the replica thread. See
 * journal/bug-05-unknown-write-order.md.
 */
public final class CommitWait {
  /**
   * A write that cannot time out meanwhile is replicated during this last part of its wait, which
   * is all of it on healthy links. No client may learn of the replica's end within this time.
   */
  public static final long OVERLAP_NANOS = 4 * Times.MILLISECOND;

  private record StampedWrite(WriteRequest request, Payload payload, long stampNanos) {}

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private final VoteHold hold;
  private final Replicator replicator;
  private final SendBacklog backlog;
  private final ConditionalWrites conditionalWrites;

  /** In order of stamp. */
  private final ArrayDeque<StampedWrite> writes = new ArrayDeque<>();

  private long waitingBytes;
  private SlotView checkedView;

  CommitWait(
      LocalReplica local,
      PeerSet peers,
      GroupCommit commit,
      VoteHold hold,
      Replicator replicator,
      SendBacklog backlog,
      ReplicaReader reader) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
    this.hold = hold;
    this.replicator = replicator;
    this.backlog = backlog;
    this.conditionalWrites = new ConditionalWrites(reader);
    this.checkedView = local.slots.getView();
  }

  void addWrite(WriteRequest request, Payload payload, long nowNanos) {
    writes.add(new StampedWrite(request, payload, nowNanos));
    waitingBytes += request.getPayloadBytes();
    updateBacklog(nowNanos);
    local.timers.scheduleTimeout(
        request.deadlineNanos,
        nowNanos,
        () -> request.replicating,
        request::refuseUnlessReplicating);
  }

  /** Replicates the writes whose stamp has passed, and returns when the next one will have. */
  long releaseDueWrites(long nowNanos) {
    refuseMovedWrites();
    conditionalWrites.pollChecks(nowNanos, this::releaseCheckedWrite);
    long nextNanos = Times.DISTANT_FUTURE;
    while (!writes.isEmpty()) {
      StampedWrite write = writes.element();
      if (nowNanos >= write.request.deadlineNanos) {
        write.request.refuseUnlessReplicating();
      } else if (commit.isFlushInFlight()) {
        break;
      } else {
        long releaseNanos =
            computeReleaseNanos(Versions.getStamp(write.payload.getHighestVersion()), nowNanos);
        releaseNanos -= releaseNanos < write.request.deadlineNanos ? OVERLAP_NANOS : 0;
        if (releaseNanos > nowNanos) {
          // The next flush is no sooner, and a wake-up for each write would cost more than it
          // gains.
          nextNanos = Math.max(releaseNanos, nowNanos + local.config.heartbeatNanos() / 4);
          break;
        }
        if (write.request.maxReplacedVersion == Versions.MAX_VERSION) {
          releaseWrite(write.request, write.payload, nowNanos);
        } else {
          conditionalWrites.addWrite(write.request, (Entry) write.payload, nowNanos);
        }
      }
      waitingBytes -= writes.remove().request.getPayloadBytes();
    }
    updateBacklog(nowNanos);
    return nextNanos;
  }

  /**
   * Call it before a later write is refused for its slot, so that the refusals keep their order.
   */
  void refuseMovedWrites() {
    if (checkedView.equals(local.slots.getView())) {
      return;
    }
    checkedView = local.slots.getView();
    for (int count = writes.size(); count > 0; count--) {
      StampedWrite write = writes.remove();
      if (hasMovedRow(write.payload)) {
        waitingBytes -= write.request.getPayloadBytes();
        write.request.reportFailure(ErrorCode.UNAVAILABLE, ErrorDetails.SLOT_NOT_SERVED);
      } else {
        writes.add(write);
      }
    }
  }

  private boolean hasMovedRow(Payload payload) {
    return local.slots.refusesWrite(payload) || local.slots.hasObsoleteRow(payload);
  }

  /** Returns the lowest stamp of a write in its commit wait, or {@link Long#MAX_VALUE}. */
  long getLowestWaitingStamp() {
    return writes.isEmpty()
        ? Long.MAX_VALUE
        : Versions.getStamp(writes.element().payload.getVersion());
  }

  void refuseAllWrites(String reason) {
    conditionalWrites.refuseAllWrites(reason);
    writes.forEach(write -> write.request.reportFailure(ErrorCode.UNAVAILABLE, reason));
    writes.clear();
    waitingBytes = 0;
  }

  private void updateBacklog(long nowNanos) {
    commit.setWithheldBytes(commit.isFlushInFlight() ? waitingBytes : 0);
    backlog.setWaitingWrites(
        waitingBytes, writes.isEmpty() ? nowNanos : writes.element().stampNanos);
  }

  private void releaseCheckedWrite(WriteRequest request, Entry row) {
    if (hasMovedRow(row)) {
      request.reportFailure(ErrorCode.UNAVAILABLE, ErrorDetails.SLOT_NOT_SERVED);
    } else {
      releaseWrite(request, row, local.getNowNanos());
    }
  }

  private void releaseWrite(WriteRequest request, Payload payload, long nowNanos) {
    if (local.purgeBound.tryIntroduceEntry(payload.getVersion())) {
      request.replicating = true;
      replicator.replicateWrite(payload, request, nowNanos);
    } else if (Versions.isBackfill(payload.getVersion())) {
      request.reportFailure(ErrorCode.ERR, ErrorDetails.BACKFILL_AFTER_PURGE);
    } else {
      request.reportFailure(ErrorCode.UNAVAILABLE, "a purge has passed the write's version");
    }
  }

  /** A coordinator stamps above its own clock, and above what N-W of its peers have announced. */
  private long computeReleaseNanos(long stamp, long nowNanos) {
    if (stamp > replicator.stampLimits.getLocalLimit()) {
      return Times.DISTANT_FUTURE;
    }
    long allPassedNanos = Times.DISTANT_PAST;
    for (Peer peer : peers) {
      if (peer.getHighestPacketClock() < (stamp & ~Versions.REPLICA_INDEX_MASK)) {
        allPassedNanos =
            Math.max(
                allPassedNanos,
                computePassedNanos(peer, stamp, PeerStatus::shardOffsetNanos, nowNanos));
      }
    }
    if (allPassedNanos <= nowNanos) {
      return allPassedNanos;
    }
    long quorumPassedNanos =
        -peers.getRankedValue(
            peer -> -computePassedNanos(peer, stamp, PeerStatus::lowestShardOffsetNanos, nowNanos),
            local.config.getWriteQuorumPeerCount());
    long lowestOffset = hold.getLowestShardOffsetNanos(nowNanos);
    return lowestOffset == PeerStatus.UNKNOWN_OFFSET
        ? allPassedNanos
        : Math.min(allPassedNanos, Math.max(quorumPassedNanos, stamp - lowestOffset));
  }

  /**
   * Returns the latest local time at which the peer's clock plus an offset reaches {@code stamp}.
   */
  private static long computePassedNanos(
      Peer peer, long stamp, ToLongFunction<PeerStatus> offsetFunction, long nowNanos) {
    PeerStatus status = peer.getStatus();
    long offsetNanos =
        status == null ? PeerStatus.UNKNOWN_OFFSET : offsetFunction.applyAsLong(status);
    return offsetNanos == PeerStatus.UNKNOWN_OFFSET || !peer.isReachable(nowNanos)
        ? Times.DISTANT_FUTURE
        : peer.convertToLatest(stamp - offsetNanos, nowNanos);
  }
}
