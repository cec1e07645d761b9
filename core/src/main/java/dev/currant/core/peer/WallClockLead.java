package dev.currant.core.peer;

import dev.currant.core.api.ClientClockTracker;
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
    int majorityCount = local.config.replicaCount() / 2 + 1;
    // So many peers, together with the absent ones, leave the local wall clock without a majority.
    int dissenterCount =
        Math.max(
            1,
            local.config.replicaCount()
                - majorityCount
                + 1
                - peers.countPeers(peer -> !peer.isReachable(nowNanos)));
    ToLongFunction<Peer> leadFunction = peer -> computeLeadNanos(peer, nowNanos);
    // A lag hides a late write's age, and so does a lead if their sum passes for a clock offset.
    long possibleLeadNanos = findRankedNanos(leadFunction, dissenterCount);
    local.clock.setWallLeadNanos(
        possibleLeadNanos > ClientClockTracker.MAX_NETWORK_DELAY_NANOS / 2
            ? possibleLeadNanos
            : findRankedNanos(leadFunction, majorityCount));
    local.clock.setWallLagNanos(
        findRankedNanos(peer -> computeLagNanos(peer, nowNanos), dissenterCount));
  }

  /** Returns the highest positive value that {@code peerCount} peers reach, or 0. */
  private long findRankedNanos(ToLongFunction<Peer> valueFunction, int peerCount) {
    return peers.countPeers(peer -> valueFunction.applyAsLong(peer) > 0) < peerCount
        ? 0
        : peers.getRankedValue(valueFunction, peerCount);
  }

  /** The peer's wall clock has reached at least the time at which it sent its newest status. */
  private long computeLagNanos(Peer peer, long nowNanos) {
    PeerStatus status = peer.getStatus();
    return status == null || !peer.isReachable(nowNanos)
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
