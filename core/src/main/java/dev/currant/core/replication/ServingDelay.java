package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;

/**
 * Keeps a recovered replica from serving while its reads would be slow. No answer's correctness
 * depends on it. Owned by the replica thread.
 */
final class ServingDelay {
  /** Time for the peers to start holding for this replica, so that its first reads are local. */
  private static final long HOLD_START_NANOS = 150 * MILLISECOND;

  /** Without clock offsets the replica serves all the same after this time, by quorum reads. */
  private static final long MAX_OFFSET_WAIT_NANOS = 1_500 * MILLISECOND;

  /** A cold process on a busy machine can fall seconds behind its packets, and fail every read. */
  private static final long MAX_PACKET_LAG_NANOS = 100 * MILLISECOND;

  private static final long MIN_LAG_FREE_NANOS = Times.SECOND;
  private static final long MAX_LAG_WAIT_NANOS = 15 * Times.SECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private long earliestServingNanos;
  private long lastLagNanos = Times.DISTANT_PAST;

  ServingDelay(LocalReplica local, PeerSet peers, long startNanos) {
    this.local = local;
    this.peers = peers;
    this.earliestServingNanos = startNanos + MAX_OFFSET_WAIT_NANOS;
  }

  /** Shortens the delay once the peers' watermarks can be used. */
  void observeWatermarks(long nowNanos) {
    if (peers.getQuorumValue(peer -> peer.promises.getSafeUntilNanos(nowNanos), 0)
        > Times.DISTANT_PAST) {
      earliestServingNanos = Math.min(earliestServingNanos, nowNanos + HOLD_START_NANOS);
    }
  }

  /** Returns whether to serve. After a lag, one current packet does not show that it has ended. */
  boolean tryEndDelay(long nowNanos) {
    if (nowNanos < earliestServingNanos) {
      return false;
    }
    if (!arePacketsCurrent(nowNanos)) {
      lastLagNanos = nowNanos;
    }
    return nowNanos - lastLagNanos > MIN_LAG_FREE_NANOS
        || nowNanos - earliestServingNanos > MAX_LAG_WAIT_NANOS;
  }

  private boolean arePacketsCurrent(long nowNanos) {
    long echoDelayNanos =
        peers.getLongestRoundTripNanos(nowNanos)
            + 2 * (local.getMaxReplyDelayNanos() + local.config.getIdleExtensionNanos());
    return peers.getQuorumEchoNanos() >= nowNanos - echoDelayNanos - MAX_PACKET_LAG_NANOS;
  }
}
