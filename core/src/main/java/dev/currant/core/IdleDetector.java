package dev.currant.core;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.gate.ReaderFactory;
import dev.currant.core.gate.WaitingReads;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.Times;

/**
 * Decides whether this replica, and the whole shard, has had no request for a while. Only the
 * heartbeat interval and the length of the hold depend on it. Owned by the replica thread.
 */
final class IdleDetector {
  /** Sparse heartbeats measure a noisy link badly, so an older clock offset ends the idle state. */
  private static final long MAX_OFFSET_AGE_NANOS = 10 * Times.SECOND;

  /** A busy replica sums its counters only this many times per idle delay. */
  private static final int CHECKS_PER_DELAY = 8;

  private final LocalReplica local;
  private final PeerSet peers;
  private final ReaderFactory readers;
  private final WaitingReads waitingReads;
  private final long delayNanos;
  private long activityCount;
  private long lastActivityNanos;
  private long nextCheckNanos = Times.DISTANT_PAST;
  private boolean localIdle;

  IdleDetector(
      LocalReplica local, PeerSet peers, ReaderFactory readers, WaitingReads waitingReads) {
    this.local = local;
    this.peers = peers;
    this.readers = readers;
    this.waitingReads = waitingReads;
    this.delayNanos = local.config.idlePolicy().delayNanos();
    this.lastActivityNanos = local.getNowNanos();
  }

  void updateState(long nowNanos) {
    if (!localIdle && nowNanos < nextCheckNanos) {
      return;
    }
    nextCheckNanos = nowNanos + delayNanos / CHECKS_PER_DELAY;
    long count = countActivity();
    if (count != activityCount || hasUnfinishedWork(nowNanos)) {
      activityCount = count;
      lastActivityNanos = nowNanos;
    }
    localIdle = nowNanos - lastActivityNanos > delayNanos;
  }

  boolean isLocalIdle() {
    return localIdle;
  }

  boolean isShardIdle() {
    if (!localIdle) {
      return false;
    }
    for (Peer peer : peers) {
      if (!peer.isIdle()) {
        return false;
      }
    }
    return true;
  }

  private long countActivity() {
    long count = readers.getTotalAnswerCount() + readers.getFailureCount();
    for (Peer peer : peers) {
      StreamSender sender = peer.getOutgoing();
      count += sender == null ? 0 : sender.getSegmentCount();
    }
    return count;
  }

  private boolean hasUnfinishedWork(long nowNanos) {
    for (Peer peer : peers) {
      StreamSender sender = peer.getOutgoing();
      if (sender == null
          || !sender.isDrained()
          || !peer.isReachableVoter(nowNanos)
          || (local.config.isReadReplica() && !peer.isIdle())
          || peer.clock.getOffsetAgeNanos(nowNanos) > MAX_OFFSET_AGE_NANOS) {
        return true;
      }
    }
    return local.getState() != ReplicaState.SERVING
        || waitingReads.getWaitingCount() > 0
        || local.leases.getLeaseNanos(nowNanos) > 0;
  }
}
