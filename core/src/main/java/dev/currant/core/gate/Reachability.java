package dev.currant.core.gate;

import dev.currant.core.api.Replica;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;

/**
 * Tells readers whether a wait for the peers can succeed. Updated by the replica thread; the
 * queries are thread-safe. See journal/fallback-reads.md.
 */
final class Reachability {
  /** Longer than the gap of any healthy link, and than a poll's backlog after a pause. */
  private static final long OUTAGE_NANOS = 500 * Times.MILLISECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private long isolationStartNanos = Times.DISTANT_FUTURE;
  private volatile boolean cutSuspected;
  private volatile boolean cutOff;
  private volatile boolean wasCutOff;
  private volatile boolean regionVoterReachable;
  private volatile long roundTripNanos;

  Reachability(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
  }

  void updateState(long nowNanos) {
    isolationStartNanos =
        peers.isIsolated(nowNanos) ? Math.min(isolationStartNanos, nowNanos) : Times.DISTANT_FUTURE;
    cutOff = nowNanos - isolationStartNanos > OUTAGE_NANOS;
    if (cutOff) {
      wasCutOff = true;
    }
    cutSuspected =
        local.config.isReadReplica()
            && peers.countPeers(peer -> !peer.isSuspectedVoter(nowNanos))
                < local.config.getRequiredPeerCount();
    roundTripNanos = peers.getQuorumRoundTripNanos();
    regionVoterReachable =
        local.config.isReadReplica()
            && !local.config.isInReadingRegion()
            && peers
                .getPeer(local.config.replicaIndex() % local.config.replicaCount())
                .isReachableVoter(nowNanos);
  }

  /** Returns whether this is a read replica that has heard too few voters for about 50 ms. */
  boolean isCutSuspected() {
    return cutSuspected;
  }

  /** Returns whether too few voters have been reachable for about a second. */
  boolean isCutOff() {
    return cutOff;
  }

  /** See {@link Replica#answersBeforeServing}. */
  boolean answersBeforeServing() {
    ReplicaState state = local.getState();
    return local.startedIsolated
        && wasCutOff
        && (state == ReplicaState.RECOVERING || state == ReplicaState.VOTING);
  }

  /** Returns whether this is a read replica that hears the voter of its region. */
  boolean isRegionVoterReachable() {
    return regionVoterReachable;
  }

  /**
   * Returns whether a read falls back without its wait. After an outage, a proof takes at least a
   * round trip.
   */
  boolean skipsFallbackWait(RequestOptions options, long gapNanos) {
    return (gapNanos > OUTAGE_NANOS && options.fallbackNanos <= roundTripNanos)
        || answersBeforeServing();
  }
}
