package dev.currant.core;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.gate.ReaderFactory;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.BulkPacer;
import dev.currant.core.replication.WriteCoordinator;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.Times;
import dev.currant.core.wire.HeartbeatMode;
import dev.currant.core.wire.PeerStatus;

/**
 * Chooses the interval between flushes and between heartbeats. Each replica reports the mode that
 * it needs, and follows the fastest of the voters. Only CPU time and latency depend on it, since
 * each watermark reaches further by the extra interval. Owned by the replica thread. See
 * journal/cpu-time.md and journal/idle-heartbeats.md.
 */
final class HeartbeatPolicy {
  /** Batching adds about one interval to a write, which takes over half of this round trip. */
  private static final int INTERVALS_PER_LONGEST_ROUND_TRIP = 12;

  /** The hold for a read replica spans two hops, and so adds about two intervals. */
  private static final int INTERVALS_WITH_READ_REPLICAS = 2 * INTERVALS_PER_LONGEST_ROUND_TRIP;

  /** Stays below the echo delay that the stream's pacer takes for a queue. */
  private static final long MAX_BATCH_INTERVAL_NANOS = 8 * Times.MILLISECOND;

  /** Keeps the reads that wait for a heartbeat or a flush out of the 99th percentile. */
  private static final double MAX_WAITING_READ_SHARE = 0.005;

  /** Limits what one check counts, since faster heartbeats do not prevent an occasional stall. */
  private static final double MAX_COUNTED_READ_SHARE = 0.03;

  /** Sparse heartbeats measure a noisy link badly, so an older clock offset is urgent. */
  private static final long MAX_OFFSET_AGE_NANOS = 10 * Times.SECOND;

  /** A busy replica sums its counters only this many times per idle delay. */
  private static final int CHECKS_PER_DELAY = 8;

  private final LocalReplica local;
  private final PeerSet peers;
  private final ReaderFactory readers;
  private final WriteCoordinator writes;
  private final BulkPacer bulkPacer;
  private final long delayNanos;
  private long readCount;
  private long waitedReadCount;
  private long segmentCount;

  /** The reads that waited beyond their share, with a memory of about one idle delay. */
  private double excessWaitCount;

  private long lastActivityNanos;
  private long nextCheckNanos = Times.DISTANT_PAST;
  private HeartbeatMode localMode = HeartbeatMode.URGENT;
  private HeartbeatMode shardMode = HeartbeatMode.URGENT;

  HeartbeatPolicy(
      LocalReplica local,
      PeerSet peers,
      ReaderFactory readers,
      WriteCoordinator writes,
      BulkPacer bulkPacer) {
    this.local = local;
    this.peers = peers;
    this.readers = readers;
    this.writes = writes;
    this.bulkPacer = bulkPacer;
    this.delayNanos = local.config.idlePolicy().delayNanos();
    this.lastActivityNanos = local.getNowNanos();
  }

  /** Also sets {@link LocalReplica#batchIntervalNanos}. */
  void updateModes(long nowNanos) {
    if (localMode == HeartbeatMode.IDLE || nowNanos >= nextCheckNanos) {
      nextCheckNanos = nowNanos + delayNanos / CHECKS_PER_DELAY;
      localMode = chooseLocalMode(nowNanos);
    }
    shardMode = localMode;
    for (Peer peer : peers) {
      shardMode = shardMode.selectFaster(peer.getHeartbeatMode());
    }
    int intervalCount =
        peers.getReadReplicas().isEmpty()
            ? INTERVALS_PER_LONGEST_ROUND_TRIP
            : INTERVALS_WITH_READ_REPLICAS;
    long intervalNanos =
        shardMode == HeartbeatMode.URGENT || local.config.ackHold() != AckHold.ALWAYS
            ? 0
            : peers.getLongestRoundTripNanos(nowNanos) / intervalCount;
    long maxNanos = Math.min(MAX_BATCH_INTERVAL_NANOS, local.config.idlePolicy().heartbeatNanos());
    local.batchIntervalNanos =
        Math.max(local.config.heartbeatNanos(), Math.min(intervalNanos, maxNanos));
  }

  HeartbeatMode getLocalMode() {
    return localMode;
  }

  boolean isShardIdle() {
    return shardMode == HeartbeatMode.IDLE;
  }

  /** Returns by how much the interval to {@code peer} may exceed {@code heartbeatNanos}. */
  long getExtensionNanos(Peer peer, long nowNanos) {
    HeartbeatMode mode =
        peer.isReachable(nowNanos) ? shardMode.selectFaster(peer.getHeartbeatMode()) : shardMode;
    return switch (mode) {
      case URGENT -> 0;
      case BATCHED -> local.batchIntervalNanos - local.config.heartbeatNanos();
      case IDLE -> local.config.getIdleExtensionNanos();
    };
  }

  private HeartbeatMode chooseLocalMode(long nowNanos) {
    long newReadCount = readers.getTotalAnswerCount() + readers.getFailureCount() - readCount;
    long newWaitCount = readers.getTotalWaitCount() - waitedReadCount;
    readCount += newReadCount;
    waitedReadCount += newWaitCount;
    excessWaitCount +=
        Math.min((double) newWaitCount, 2 + MAX_COUNTED_READ_SHARE * newReadCount)
            - MAX_WAITING_READ_SHARE * newReadCount
            - excessWaitCount / CHECKS_PER_DELAY;
    if (hasStreamActivity()
        || newReadCount > 0
        || readers.getWaitingCount() > 0
        || writes.hasWaitingWrites()
        || local.leases.getLeaseNanos(nowNanos) > 0) {
      lastActivityNanos = nowNanos;
    }
    if (excessWaitCount > 1 || bulkPacer.isLimitingWrites(nowNanos) || isDegraded(nowNanos)) {
      return HeartbeatMode.URGENT;
    }
    return nowNanos - lastActivityNanos > delayNanos ? HeartbeatMode.IDLE : HeartbeatMode.BATCHED;
  }

  /** A read replica's own streams are empty, so it follows the voters. */
  private boolean hasStreamActivity() {
    long previousCount = segmentCount;
    boolean active = false;
    segmentCount = 0;
    for (Peer peer : peers) {
      StreamSender sender = peer.getOutgoing();
      segmentCount += sender == null ? 0 : sender.getSegmentCount();
      active |=
          sender == null || !sender.isDrained() || (local.config.isReadReplica() && !peer.isIdle());
    }
    return active || segmentCount != previousCount;
  }

  /** A hold at its limit cannot cover a longer interval. */
  private boolean isDegraded(long nowNanos) {
    for (Peer peer : peers) {
      PeerStatus status = peer.getStatus();
      if (status == null
          || status.requestedHoldNanos() + MAX_BATCH_INTERVAL_NANOS > local.config.maxHoldNanos()
          || !peer.isReachableVoter(nowNanos)
          || peer.clock.getOffsetAgeNanos(nowNanos) > MAX_OFFSET_AGE_NANOS) {
        return true;
      }
    }
    return local.getState() != ReplicaState.SERVING;
  }
}
