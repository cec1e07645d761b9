package dev.currant.core.replication;

import dev.currant.core.hold.VoteHold;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.wire.PeerStatus;

/**
 * Bounds the stamps of a voter that its peers do not hear. Each voter grants each peer a limit,
 * which rises only when a packet from that peer arrives. A coordinator replicates a write only
 * within the limits of N-W peers, so the limits of any W other voters bound all its writes. Owned
 * by the replica thread. See journal/bug-220-slew-confirms-low-stamp.md.
 */
public final class StampLimits {
  private final LocalReplica local;
  private final PeerSet peers;

  /** By replica index. */
  private final long[] grantedLimits;

  StampLimits(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
    this.grantedLimits = new long[local.config.replicaCount()];
  }

  /** Call it after each status from a voter. */
  public void recordStatus(Peer peer, PeerStatus status, long nowNanos) {
    if (status.voting() && local.isVoting()) {
      raiseLimit(peer, nowNanos);
    }
  }

  /** Call it when voting starts, to cover the limits that an earlier incarnation granted. */
  void raiseAllLimits(long nowNanos) {
    peers.forEach(peer -> raiseLimit(peer, nowNanos));
  }

  /** Returns the limits for a status to {@code receiver}. */
  public PeerStatus.GrantedLimits createGrantedLimits(Peer receiver, long nowNanos) {
    if (receiver.isReadReplica() || !local.isVoting()) {
      return PeerStatus.GrantedLimits.NONE;
    }
    int expiredVoterMask = 0;
    long highestExpiredLimit = 0;
    for (Peer peer : peers) {
      if (peer.index != receiver.index && grantedLimits[peer.index] < computeClock(nowNanos)) {
        expiredVoterMask |= 1 << peer.index;
        highestExpiredLimit = Math.max(highestExpiredLimit, grantedLimits[peer.index]);
      }
    }
    return new PeerStatus.GrantedLimits(
        grantedLimits[receiver.index], expiredVoterMask, highestExpiredLimit);
  }

  /** Returns the highest stamp of a local write that may be replicated. */
  long getLocalLimit() {
    return peers.getQuorumValue(
        peer -> {
          PeerStatus status = peer.getStatus();
          return status == null ? 0 : status.grantedLimits().receiverLimit();
        },
        Long.MAX_VALUE);
  }

  /** Returns whether W voters' limits for {@code voter} were below {@code stamp} at its time. */
  boolean isLimitedBelow(Peer voter, long stamp, long stampNanos) {
    return grantedLimits[voter.index] < stamp
        && peers.countPeers(
                peer -> {
                  PeerStatus status = peer.getStatus();
                  return status != null
                      && status.echoNanos() > stampNanos
                      && status.grantedLimits().isLimitedBelow(voter.index, stamp);
                })
            >= local.config.getWriteQuorumPeerCount();
  }

  private void raiseLimit(Peer peer, long nowNanos) {
    grantedLimits[peer.index] =
        Math.max(grantedLimits[peer.index], computeClock(nowNanos) + VoteHold.ORDER_HORIZON_NANOS);
  }

  private long computeClock(long nowNanos) {
    return Math.max(local.clock.getLastClock(), nowNanos + local.clock.getShardOffsetNanos());
  }
}
