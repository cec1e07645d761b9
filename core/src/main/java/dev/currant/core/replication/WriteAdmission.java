package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.SendBacklog.Congestion;
import dev.currant.core.time.TimerQueue;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Admits writes as fast as the disk and the peers take them, and refuses the excess with {@code
 * BUSY}. Ordinary writes keep their order, as do bulk writes. Owned by the replica thread.
 */
final class WriteAdmission {
  private static final long MAX_PENDING_BYTES = 64 << 20;

  /** The size of a stream record without its key and value. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  /** A write that the head of its queue delays by no more than this needs no timer. */
  private static final long EXPIRY_TOLERANCE_NANOS = 10 * MILLISECOND;

  private static final long OVERLOAD_MEMORY_NANOS = 250 * MILLISECOND;

  /** With three round trips, a write's latency and a queue that keeps the replicas busy. */
  private static final long OVERLOAD_LATENCY_MARGIN_NANOS = 150 * MILLISECOND;

  /** Busy machines at both ends of a link delay single packets by this much at any load. */
  private static final long TOLERATED_STALL_NANOS = 40 * MILLISECOND;

  /** A small write holds about this many times its cost. */
  private static final double MEMORY_BYTES_PER_COST = 2.25;

  private final TimerQueue timers;
  private final PeerSet peers;
  private final int writeQuorumPeerCount;
  final SendBacklog backlog;
  private final EntryTable table;
  private final GroupCommit commit;
  private final Consumer<WriteRequest> consumer;
  private final WriteThrottle throttle = new WriteThrottle();
  private final WritePacer pacer = new WritePacer();
  private final BulkPacer bulkPacer;
  private final RowBatchQueue batches;
  private final ArrayDeque<WriteRequest> ordinaryWrites = new ArrayDeque<>();
  private final ArrayDeque<WriteRequest> bulkWrites = new ArrayDeque<>();
  private long lastCongestionNanos = Times.DISTANT_PAST;
  private long latestExpiryNanos = Times.DISTANT_PAST;

  /** An overload starts when a write expires in the queue, and lasts while writes have to wait. */
  private long overloadEndNanos = Times.DISTANT_PAST;

  private volatile long usefulMemoryBytes = Long.MAX_VALUE;

  WriteAdmission(
      LocalReplica local,
      PeerSet peers,
      EntryTable table,
      GroupCommit commit,
      BulkPacer bulkPacer,
      RowBatchQueue batches,
      Consumer<WriteRequest> consumer) {
    this.timers = local.timers;
    this.peers = peers;
    this.writeQuorumPeerCount = local.config.getWriteQuorumPeerCount();
    this.backlog = new SendBacklog(local, peers, commit);
    this.table = table;
    this.commit = commit;
    this.consumer = consumer;
    this.bulkPacer = bulkPacer;
    this.batches = batches;
  }

  /**
   * Returns true if {@code write} need not wait. Otherwise the consumer gets it, or it fails. Only
   * a bulk write may still lack its floor.
   */
  boolean admitOrQueueWrite(WriteRequest write, long nowNanos) {
    long expiryNanos = write.getHalfDeadlineNanos();
    if (!write.bulk
        && ordinaryWrites.isEmpty()
        && (write.submitNanos > lastCongestionNanos
            || !isTooLateUnderOverload(write, nowNanos, /* waitNanos= */ 0))
        && tryAdmitOrdinaryWrite(write, nowNanos)) {
      return true;
    }
    write.queued = true;
    if (expiryNanos < latestExpiryNanos - EXPIRY_TOLERANCE_NANOS) {
      timers.scheduleTimeout(expiryNanos, nowNanos, () -> !write.queued, write::refuseIfQueued);
    }
    latestExpiryNanos = Math.max(latestExpiryNanos, expiryNanos);
    if (write.content instanceof WriteRequest.Batch) {
      batches.addBatch(write, nowNanos);
    } else {
      (write.bulk ? bulkWrites : ordinaryWrites).add(write);
    }
    return false;
  }

  /**
   * Returns whether, under overload, the writes ahead of {@code write} would use up its time.
   * Writes that are refused only at their expiry return together, and leave the links idle for
   * their round trip.
   */
  boolean exceedsCapacity(WriteRequest write, int floorWaitCount, long nowNanos) {
    // This assumes that the waiting writes are as large as the new one.
    int waitingCount = floorWaitCount + ordinaryWrites.size();
    return isOverloaded(nowNanos)
        && !write.bulk
        && isTooLateUnderOverload(
            write, nowNanos, pacer.predictWaitNanos(waitingCount, write.getPayloadBytes()));
  }

  /** Returns the memory of the writes in progress beyond which more add no goodput. Thread-safe. */
  long getUsefulMemoryBytes() {
    return usefulMemoryBytes;
  }

  boolean isOverloaded(long nowNanos) {
    return nowNanos < overloadEndNanos;
  }

  /** Returns whether writes still wait. */
  boolean admitWrites(long nowNanos) {
    long roundTripNanos = peers.getLongestRoundTripNanos(nowNanos);
    pacer.updateRate(
        measureQueueNanos(nowNanos), roundTripNanos, findLowestPeerRate(nowNanos), nowNanos);
    bulkPacer.updateRate(nowNanos);
    admitOrdinaryWrites(nowNanos);
    usefulMemoryBytes =
        isOverloaded(nowNanos)
            ? (long)
                (MEMORY_BYTES_PER_COST
                    * pacer.computeAdmittedCost(3 * roundTripNanos + OVERLOAD_LATENCY_MARGIN_NANOS))
            : Long.MAX_VALUE;
    if (hasQueuedBulkWrites()) {
      bulkPacer.updatePause(nowNanos);
    }
    // A bulk write must not overtake an earlier ordinary write of its key.
    boolean progressed = true;
    while (progressed) {
      progressed = admitBulkWrites(ordinaryWrites.isEmpty(), nowNanos);
    }
    batches.sendBatches(bulkPacer.getAdmittedBytesPerSecond(), nowNanos);
    return !ordinaryWrites.isEmpty() || hasQueuedBulkWrites();
  }

  boolean hasQueuedBulkWrites() {
    return !bulkWrites.isEmpty() || batches.peekFirst() != null;
  }

  /** Returns the floor of the oldest queued ordinary write, or {@link ClockQuorum#NO_FLOOR}. */
  long getOldestFloor() {
    return ordinaryWrites.isEmpty() ? ClockQuorum.NO_FLOOR : ordinaryWrites.element().floor;
  }

  void refuseAllWrites(String reason) {
    ordinaryWrites.forEach(write -> write.reportFailure(ErrorCode.UNAVAILABLE, reason));
    ordinaryWrites.clear();
    bulkWrites.forEach(write -> write.reportFailure(ErrorCode.UNAVAILABLE, reason));
    bulkWrites.clear();
    while (batches.peekFirst() != null) {
      batches.removeFirst().reportFailure(ErrorCode.UNAVAILABLE, reason);
    }
  }

  /** Under overload every write is stamped just before it expires, and still needs a round trip. */
  private boolean isTooLateUnderOverload(WriteRequest write, long nowNanos, long waitNanos) {
    // Unlike the links' round trips, the age of the newest echo includes their queues.
    long roundTripNanos =
        Math.max(getCommitRoundTripNanos(nowNanos), nowNanos - peers.getQuorumEchoNanos());
    return isPastHalfDeadline(write, nowNanos + waitNanos + roundTripNanos);
  }

  /** Returns the round trip to the nearest W-1 reachable voters, or to the farthest of fewer. */
  private long getCommitRoundTripNanos(long nowNanos) {
    int peerCount = Math.min(writeQuorumPeerCount, peers.countReachableVoters(nowNanos));
    return peerCount == 0
        ? 0
        : -peers.getRankedValue(
            peer -> peer.isReachableVoter(nowNanos) ? -peer.getRoundTripNanos() : Long.MIN_VALUE,
            peerCount);
  }

  private void admitOrdinaryWrites(long nowNanos) {
    while (!ordinaryWrites.isEmpty()) {
      WriteRequest write = ordinaryWrites.element();
      if (isTooLateUnderOverload(write, nowNanos, /* waitNanos= */ 0)) {
        overloadEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
        ordinaryWrites.remove().refuseIfQueued();
      } else if (tryAdmitOrdinaryWrite(write, nowNanos)) {
        write.queued = false;
        consumer.accept(ordinaryWrites.remove());
      } else {
        return;
      }
    }
  }

  /** Returns the longest delay of a watermark in a voter's stream, link or replica thread. */
  private long measureQueueNanos(long nowNanos) {
    long queueNanos = 0;
    for (Peer peer : peers) {
      if (!peer.isSuspectedVoter(nowNanos)) {
        queueNanos =
            Math.max(
                queueNanos,
                peer.pacer.getOverloadQueueNanos(TOLERATED_STALL_NANOS, nowNanos)
                    + peer.getUnsentNanos());
      }
    }
    return queueNanos;
  }

  private double findLowestPeerRate(long nowNanos) {
    double lowestRate = Double.POSITIVE_INFINITY;
    for (Peer peer : peers) {
      lowestRate =
          Math.min(lowestRate, table.peerWriteRates.getCostPerSecond(peer.index, nowNanos));
    }
    return lowestRate;
  }

  private boolean tryAdmitOrdinaryWrite(WriteRequest write, long nowNanos) {
    int recordBytes = RECORD_OVERHEAD_BYTES + write.getPayloadBytes();
    boolean admitted =
        pacer.hasBudget()
            && switch (measureCongestion(nowNanos)) {
              case NONE -> true;
              case PARTIAL -> throttle.tryAdmitWrite(recordBytes, nowNanos);
              case TOTAL -> false;
            };
    if (admitted) {
      pacer.chargeWrite(write.getPayloadBytes());
      backlog.addWrite(recordBytes);
    } else {
      lastCongestionNanos = nowNanos;
      if (nowNanos < overloadEndNanos) {
        overloadEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
      }
    }
    return admitted;
  }

  /** Single writes and batches take turns. Returns whether a write left its queue. */
  private boolean admitBulkWrites(boolean allowed, long nowNanos) {
    boolean progressed = false;
    WriteRequest single = bulkWrites.peek();
    if (single != null) {
      progressed = admitBulkWrite(single, bulkWrites::remove, allowed, false, nowNanos);
    }
    WriteRequest batch = batches.peekFirst();
    if (batch != null) {
      boolean staged = batches.isStaged(batch, nowNanos);
      boolean ready =
          (staged && !batches.awaitsReadReplica(batch, nowNanos))
              || nowNanos >= batch.stagingEndNanos;
      progressed |= admitBulkWrite(batch, batches::removeFirst, allowed && ready, staged, nowNanos);
    }
    return progressed;
  }

  private boolean admitBulkWrite(
      WriteRequest write, Runnable dequeue, boolean allowed, boolean staged, long nowNanos) {
    if (isPastHalfDeadline(write, nowNanos)) {
      dequeue.run();
      write.refuseIfQueued();
      return true;
    }
    Congestion congestion =
        allowed && write.floor != ClockQuorum.NO_FLOOR
            ? measureCongestion(nowNanos)
            : Congestion.TOTAL;
    if (congestion == Congestion.TOTAL
        || !bulkPacer.tryAdmitWrite(
            write.sizeBytes, staged, congestion == Congestion.PARTIAL, nowNanos)) {
      return false;
    }
    dequeue.run();
    write.queued = false;
    consumer.accept(write);
    return true;
  }

  private Congestion measureCongestion(long nowNanos) {
    return commit.isBacklogged() || table.getPendingBytes() > MAX_PENDING_BYTES
        ? Congestion.TOTAL
        : backlog.measureCongestion(nowNanos);
  }

  private static boolean isPastHalfDeadline(WriteRequest write, long nowNanos) {
    return nowNanos >= write.getHalfDeadlineNanos();
  }
}
