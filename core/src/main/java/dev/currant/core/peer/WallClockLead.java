package dev.currant.core.peer;

import dev.currant.core.time.Times;
import dev.currant.core.wire.PeerStatus;
import java.util.function.ToLongFunction;

/**
 * Measures by how much the local wall clock is at least ahead of, or behind, those of a majority of
 * the voters. See journal/bug-219-leading-wall-clock-refuses-writes.md. Owned by the replica
 * thread.
 */
public final class WallClockLead {
  private final LocalReplica local;
  private final PeerSet peers;
  private long wallOffsetNanos;
  private long wallStepNanos = Times.DISTANT_PAST;

  public WallClockLead(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
    this.wallOffsetNanos = local.clock.getWallOffsetNanos();
  }

  /** Call it after each status. */
  public void updateLead(long nowNanos) {
    long stepNanos = local.clock.getWallOffsetNanos() - wallOffsetNanos;
    if (Math.abs(stepNanos) > local.config.clockErrorNanos()) {
      wallOffsetNanos += stepNanos;
      wallStepNanos = nowNanos;
    }
    local.clock.setWallLeadNanos(findMajorityNanos(peer -> computeLeadNanos(peer, nowNanos)));
    local.clock.setWallLagNanos(findMajorityNanos(peer -> computeLagNanos(peer, nowNanos)));
  }

  /** Returns the highest positive value that a majority of the voters reach, or 0. */
  private long findMajorityNanos(ToLongFunction<Peer> valueFunction) {
    int majorityCount = local.config.replicaCount() / 2 + 1;
    return peers.countPeers(peer -> valueFunction.applyAsLong(peer) > 0) < majorityCount
        ? 0
        : peers.getRankedValue(valueFunction, majorityCount);
  }

  /** The peer's wall clock has reached at least the time at which it sent its newest status. */
  private long computeLagNanos(Peer peer, long nowNanos) {
    PeerStatus status = peer.getStatus();
    return status == null
        ? 0
        : peer.getStatusSendNanos()
            + status.wallOffsetNanos()
            - (nowNanos + local.clock.getWallOffsetNanos());
  }

  /** A stop of the monotonic clock looks like a step of the wall clock, until a later echo. */
  private long computeLeadNanos(Peer peer, long nowNanos) {
    PeerStatus status = peer.getStatus();
    return status == null || !peer.isReachable(nowNanos) || status.echoNanos() <= wallStepNanos
        ? 0
        : wallOffsetNanos + status.echoSample() - status.wallOffsetNanos();
  }
}
