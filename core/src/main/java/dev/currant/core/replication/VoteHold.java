package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.AckHold;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;
import dev.currant.core.time.WindowedMaximum;
import dev.currant.core.wire.PeerStatus;
import dev.currant.protocol.Versions;
import java.util.Arrays;

/**
 * The promises that this replica makes about its votes, and the maturity that keeps them.
 *
 * <ul>
 *   <li>The hold: a vote matures no earlier than the last {@code safe_until} announced to any peer
 *       but the entry's coordinator.
 *   <li>Version order: for {@link #ORDER_HORIZON_NANOS} after a status, no acknowledgement counts a
 *       vote for a version that is ahead of the shard time announced in it. A coordinator that
 *       stamps above N-W peers' shard times therefore stamps above every acknowledged write.
 * </ul>
 *
 * Owned by the replica thread.
 */
public final class VoteHold {
  static final long ORDER_HORIZON_NANOS = 500 * MILLISECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final long[] announcedSafeUntil;

  /** The previous incarnation's promises have all expired by this time. */
  private final long inheritedSafeUntil;

  private final WindowedMaximum negatedShardOffset = new WindowedMaximum(ORDER_HORIZON_NANOS);

  public VoteHold(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
    this.announcedSafeUntil = new long[local.config.replicaCount()];
    Arrays.fill(announcedSafeUntil, Times.DISTANT_PAST);
    this.inheritedSafeUntil =
        local.getNowNanos() + Math.max(local.config.maxHoldNanos(), ORDER_HORIZON_NANOS);
  }

  /** Records the promises of a heartbeat to {@code peer}, and returns its {@code safe_until}. */
  public long announceSafeUntil(Peer peer, long nowNanos) {
    if (local.isVoting()) {
      negatedShardOffset.addSample(-local.clock.getShardOffsetNanos(), nowNanos);
      announcedSafeUntil[peer.index] =
          Math.max(announcedSafeUntil[peer.index], nowNanos + computeHoldNanos(peer, nowNanos));
    }
    return announcedSafeUntil[peer.index];
  }

  /** Returns how far past its send time a watermark to {@code peer} reaches. */
  public long computeHoldNanos(Peer peer, long nowNanos) {
    PeerStatus status = peer.getStatus();
    if (status == null || !peer.isReachable(nowNanos) || local.config.getRequiredPeerCount() == 0) {
      return 0;
    }
    long holdNanos = Math.min(status.requestedHoldNanos(), local.config.maxHoldNanos());
    if (local.config.ackHold() == AckHold.OFF) {
      holdNanos = Math.min(holdNanos, computeFreeHoldNanos(peer));
    }
    return Math.max(0, holdNanos);
  }

  /** Returns the time before which a vote cast now for {@code version} must not be counted. */
  long computeMaturityNanos(long version, long nowNanos) {
    negatedShardOffset.addSample(-local.clock.getShardOffsetNanos(), nowNanos);
    long lowestShardOffset = -negatedShardOffset.getMaximum(nowNanos);
    long maturityNanos = Math.min(nowNanos + ORDER_HORIZON_NANOS, version - lowestShardOffset);
    for (int index = 0; index < announcedSafeUntil.length; index++) {
      if (index != Versions.getCoordinatorIndex(version)) {
        maturityNanos = Math.max(maturityNanos, announcedSafeUntil[index]);
      }
    }
    return Math.max(maturityNanos, inheritedSafeUntil);
  }

  /** A vote that {@code peer} relies on must first cross a link to or from a third replica. */
  private long computeFreeHoldNanos(Peer peer) {
    long nearestRoundTripNanos = Times.DISTANT_FUTURE;
    for (Peer other : peers) {
      if (other.index != peer.index) {
        nearestRoundTripNanos = Math.min(nearestRoundTripNanos, other.getRoundTripNanos());
      }
    }
    return nearestRoundTripNanos / 2 - local.config.clockErrorNanos();
  }
}
