package dev.currant.core.replication;

import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.RecentQuantile;
import dev.currant.core.time.Times;
import dev.currant.core.time.TokenBucket;
import dev.currant.core.time.WindowedMaximum;
import dev.currant.core.wire.PeerStatus;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Gives bulk writes the rate at which no queue forms. A queue in a link, a stream or either replica
 * thread delays watermarks and so reads, and shows in how old the peers' echoes are. Owned by the
 * replica thread. See journal/bulk-writes.md.
 */
public final class BulkPacer {
  private static final double BURST_SECONDS = 0.003;

  /** Uneven arrivals would raise the rate until one burst stalls the replica thread. */
  private static final double MAX_BYTES_PER_SECOND = 80e6;

  private static final long BASE_DELAY_MEMORY_NANOS = 30 * SECOND;

  /** The samples of one {@link BulkRate#INTERVAL_NANOS}. */
  private static final int DELAY_WINDOW_SIZE = 24;

  /** A staged byte costs a replica thread this many times less than one in the stream. */
  private static final int STAGED_COST_DIVISOR = 6;

  /** Reads and waiting bulk writes count as absent after this long without one. */
  private static final long ACTIVITY_MEMORY_NANOS = SECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private final TokenBucket budget = new TokenBucket(BURST_SECONDS);
  private final WindowedMaximum[] negatedDelayByPeer;

  /** The mean would count every descheduled thread, which a lower rate does not help. */
  private final RecentQuantile[] medianDelayByPeer;

  /** One replica with a stalled disk must not stop bulk writes. */
  private final WriteThrottle pauseThrottle = new WriteThrottle();

  private final BulkRate rate = new BulkRate();
  private final LongSupplier readCountSupplier;
  private long lastReadCount;
  private long lastReadNanos = Times.DISTANT_PAST;
  private long lastLimitNanos = Times.DISTANT_PAST;
  private long nextSampleNanos = Times.DISTANT_PAST;
  private long intervalEndNanos = Times.DISTANT_PAST;
  private long latestQueueNanos;
  private boolean limited;

  public BulkPacer(
      LocalReplica local, PeerSet peers, GroupCommit commit, LongSupplier readCountSupplier) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
    this.readCountSupplier = readCountSupplier;
    this.negatedDelayByPeer = new WindowedMaximum[local.config.replicaCount()];
    this.medianDelayByPeer = new RecentQuantile[local.config.replicaCount()];
    Arrays.setAll(negatedDelayByPeer, _ -> new WindowedMaximum(BASE_DELAY_MEMORY_NANOS));
    Arrays.setAll(medianDelayByPeer, _ -> new RecentQuantile(DELAY_WINDOW_SIZE, 0.5));
  }

  public boolean hasLocalReads(long nowNanos) {
    return nowNanos - lastReadNanos < ACTIVITY_MEMORY_NANOS;
  }

  public boolean isLimitingWrites(long nowNanos) {
    return nowNanos - lastLimitNanos < ACTIVITY_MEMORY_NANOS;
  }

  /** Call at every poll, also without bulk writes, which shows the delay without their queue. */
  void sampleDelays(long nowNanos) {
    if (nowNanos >= nextSampleNanos) {
      nextSampleNanos = nowNanos + BulkRate.INTERVAL_NANOS / DELAY_WINDOW_SIZE;
      latestQueueNanos = 0;
      for (Peer peer : peers) {
        long delayNanos = measureDelayNanos(peer, nowNanos);
        if (delayNanos != Times.DISTANT_FUTURE) {
          medianDelayByPeer[peer.index].addSample(delayNanos);
          latestQueueNanos =
              Math.max(latestQueueNanos, computeExcessNanos(peer, delayNanos, nowNanos));
        }
      }
    }
    if (nowNanos >= intervalEndNanos) {
      endInterval(nowNanos);
    }
    budget.refillTokens(rate.getMomentaryBytesPerSecond(latestQueueNanos), nowNanos);
  }

  /** Returns the current limit for batches. */
  public double getStagedBytesPerSecond() {
    return STAGED_COST_DIVISOR * rate.getBytesPerSecond();
  }

  /** {@code staged} says whether the peers already hold the rows. */
  boolean tryAdmitWrite(int sizeBytes, boolean staged, long nowNanos) {
    if (commit.isBulkLimitExceeded()) {
      return false;
    }
    if (local.environment.rowStore().needsBulkPause()
        || hasPeerStatus(PeerStatus::pausesBulk, nowNanos)) {
      return pauseThrottle.tryAdmitWrite(sizeBytes, nowNanos);
    }
    boolean admitted = budget.tryTakeTokens(staged ? sizeBytes / STAGED_COST_DIVISOR : sizeBytes);
    limited |= !admitted && rate.getBytesPerSecond() < MAX_BYTES_PER_SECOND;
    if (!admitted) {
      lastLimitNanos = nowNanos;
    }
    return admitted;
  }

  /** Returns the distant future for a peer whose delay is unknown or irrelevant. */
  private long measureDelayNanos(Peer peer, long nowNanos) {
    StreamSender sender = peer.getOutgoing();
    long echoDelayNanos = nowNanos - peer.pacer.getEchoNanos();
    if (sender == null
        || !peer.isReachableVoter(nowNanos)
        || peer.isIdle()
        || local.batchIntervalNanos > local.config.heartbeatNanos()
        || echoDelayNanos >= 10 * SECOND) {
      return Times.DISTANT_FUTURE;
    }
    return echoDelayNanos
        + (long) (sender.getUnsentBytes() / peer.pacer.getBytesPerSecond() * SECOND);
  }

  /** Returns the highest excess of a peer's median delay over its lowest median. */
  private long measureQueueNanos(long nowNanos) {
    long queueNanos = 0;
    for (Peer peer : peers) {
      long delayNanos = medianDelayByPeer[peer.index].getQuantile();
      if (delayNanos != 0 && measureDelayNanos(peer, nowNanos) != Times.DISTANT_FUTURE) {
        negatedDelayByPeer[peer.index].addSample(-delayNanos, nowNanos);
        queueNanos = Math.max(queueNanos, computeExcessNanos(peer, delayNanos, nowNanos));
      }
    }
    return queueNanos;
  }

  private long computeExcessNanos(Peer peer, long delayNanos, long nowNanos) {
    long negatedBaseNanos = negatedDelayByPeer[peer.index].getMaximum(nowNanos);
    return negatedBaseNanos == WindowedMaximum.EMPTY ? 0 : delayNanos + negatedBaseNanos;
  }

  private boolean hasPeerStatus(Predicate<PeerStatus> predicate, long nowNanos) {
    for (Peer peer : peers) {
      PeerStatus status = peer.getStatus();
      if (status != null && peer.isReachable(nowNanos) && predicate.test(status)) {
        return true;
      }
    }
    return false;
  }

  private void endInterval(long nowNanos) {
    long readCount = readCountSupplier.getAsLong();
    if (readCount != lastReadCount) {
      lastReadCount = readCount;
      lastReadNanos = nowNanos;
    }
    boolean hasReads = hasLocalReads(nowNanos) || hasPeerStatus(PeerStatus::hasReads, nowNanos);
    rate.adjustRate(measureQueueNanos(nowNanos), limited, hasReads, nowNanos);
    intervalEndNanos = nowNanos + BulkRate.INTERVAL_NANOS;
    limited = false;
  }
}
