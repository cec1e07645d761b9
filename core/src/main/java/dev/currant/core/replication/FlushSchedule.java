package dev.currant.core.replication;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the flushes in phase with the nearest voter's heartbeats, so that its entries wait for no
 * timer and one wake-up serves both. Owned by the replica thread. See journal/cpu-time.md.
 */
public final class FlushSchedule {
  /** With more intervals per exchange, their errors add up to more than the tolerance. */
  private static final int MAX_INTERVAL_COUNT = 3;

  private static final int FLUSH_MEMORY_COUNT = 64;

  private final LocalReplica local;
  private final PeerSet peers;
  private long meanFlushNanos;

  FlushSchedule(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
  }

  /**
   * Returns the longest interval up to {@code maxNanos} that divides one exchange with the nearest
   * voter, which is a round trip and two flushes, or 0 if there is none.
   */
  public long computeAlignedIntervalNanos(long maxNanos) {
    Peer nearest = findNearestVoter();
    if (nearest == null || maxNanos <= 0) {
      return 0;
    }
    long exchangeNanos = nearest.getRoundTripNanos() + 2 * meanFlushNanos;
    long intervalCount = 1 + exchangeNanos / maxNanos;
    return intervalCount <= MAX_INTERVAL_COUNT ? exchangeNanos / intervalCount : 0;
  }

  void recordFlush(long durationNanos) {
    meanFlushNanos += (Math.min(durationNanos, local.batchIntervalNanos) - meanFlushNanos) / FLUSH_MEMORY_COUNT;
  }

  /**
   * A heartbeat of the nearest voter near the end of the interval ends it. The higher index waits
   * longer for one, and so drifts until the two are in phase.
   */
  long computeDueNanos(long lastSubmitNanos) {
    long endNanos = lastSubmitNanos + local.batchIntervalNanos;
    Peer nearest = findNearestVoter();
    if (nearest == null) {
      return endNanos;
    }
    long toleranceNanos = (local.batchIntervalNanos - local.config.heartbeatNanos()) / 3;
    if (nearest.getStatusArrivalNanos() >= endNanos - toleranceNanos) {
      return endNanos - toleranceNanos;
    }
    return endNanos + (nearest.index < local.config.replicaIndex() ? toleranceNanos : toleranceNanos / 2);
  }

  private @Nullable Peer findNearestVoter() {
    Peer nearest = null;
    for (Peer peer : peers) {
      if (nearest == null || peer.getRoundTripNanos() < nearest.getRoundTripNanos()) {
        nearest = peer;
      }
    }
    return nearest;
  }
}
