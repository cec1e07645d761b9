package dev.currant.core.replication;

import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;
import dev.currant.core.time.TokenBucket;
import dev.currant.core.wire.PeerStatus;
import java.util.function.LongSupplier;

/**
 * Admits bulk writes at the rate of the slowest link's {@link dev.currant.core.stream.Pacer}. A
 * queue delays watermarks, so beside reads they stay below the rate that forms one. Owned by the
 * replica thread. See journal/bulk-writes.md.
 */
public final class BulkPacer {
  private static final double BURST_SECONDS = 0.003;

  /** Uneven arrivals would raise the rate until one burst stalls the replica thread. */
  private static final double MAX_BYTES_PER_SECOND = 80e6;

  private static final double MIN_BYTES_PER_SECOND_WITHOUT_READS = 16e6;

  /** One replica with a stalled disk or a queue must not stop bulk writes. */
  private static final double PAUSED_BYTES_PER_SECOND = 3e6;

  /** Nor must one full stream. This is half of a stream's lowest rate. */
  private static final double CONGESTED_BYTES_PER_SECOND = 500e3;

  /** No writer waits for a read replica, so nothing else bounds the backlog of its stream. */
  private static final long MAX_READ_REPLICA_BACKLOG_NANOS = 100 * Times.MILLISECOND;

  private static final long MAX_QUEUE_NANOS = 4 * Times.MILLISECOND;

  /** A staged byte costs a replica thread this many times less than one in the stream. */
  private static final int STAGED_COST_DIVISOR = 6;

  /** Reads and waiting bulk writes count as absent after this long without one. */
  private static final long ACTIVITY_MEMORY_NANOS = SECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private final TokenBucket budget = new TokenBucket(BURST_SECONDS);
  private final TokenBucket pauseBudget = new TokenBucket(0.03);
  private final BulkCeiling ceiling = new BulkCeiling();
  private final LongSupplier readCountSupplier;
  private long lastReadCount;
  private long lastReadNanos = Times.DISTANT_PAST;
  private long lastLimitNanos = Times.DISTANT_PAST;
  private long lastUpdateNanos;
  private long intervalEndNanos = Times.DISTANT_PAST;
  private long intervalQueuedNanos;
  private double bytesPerSecond;
  private boolean hasReads;
  private boolean queued;
  private boolean limited;

  /** The rate during a pause, or 0. */
  private double pausedBytesPerSecond;

  public BulkPacer(
      LocalReplica local, PeerSet peers, GroupCommit commit, LongSupplier readCountSupplier) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
    this.readCountSupplier = readCountSupplier;
  }

  public boolean hasLocalReads(long nowNanos) {
    return nowNanos - lastReadNanos < ACTIVITY_MEMORY_NANOS;
  }

  public boolean isLimitingWrites(long nowNanos) {
    return nowNanos - lastLimitNanos < ACTIVITY_MEMORY_NANOS;
  }

  void updateRate(long nowNanos) {
    intervalQueuedNanos += queued ? nowNanos - lastUpdateNanos : 0;
    lastUpdateNanos = nowNanos;
    queued = false;
    double linkBytesPerSecond = MAX_BYTES_PER_SECOND;
    for (Peer peer : peers) {
      if (peer.isReachableVoter(nowNanos)) {
        linkBytesPerSecond =
            Math.min(linkBytesPerSecond, peer.pacer.getBulkBytesPerSecond(hasReads));
        queued |= hasReads && hasQueue(peer, nowNanos);
      }
    }
    if (nowNanos >= intervalEndNanos) {
      endInterval(linkBytesPerSecond, nowNanos);
    }
    bytesPerSecond =
        hasReads
            ? Math.min(linkBytesPerSecond, ceiling.getBytesPerSecond())
            : Math.max(linkBytesPerSecond, MIN_BYTES_PER_SECOND_WITHOUT_READS);
  }

  /** Call it before bulk writes are admitted or sent ahead. */
  void updatePause(long nowNanos) {
    pausedBytesPerSecond = computePausedBytesPerSecond(nowNanos);
  }

  /** Returns the current limit for batches. */
  public double getStagedBytesPerSecond() {
    return STAGED_COST_DIVISOR * bytesPerSecond;
  }

  /** As {@link #getStagedBytesPerSecond}, but lower during a pause. */
  double getAdmittedBytesPerSecond() {
    return pausedBytesPerSecond > 0 ? pausedBytesPerSecond : getStagedBytesPerSecond();
  }

  /**
   * {@code staged} says whether the peers already hold the rows, and {@code congested} whether a
   * stream is full.
   */
  boolean tryAdmitWrite(int sizeBytes, boolean staged, boolean congested, long nowNanos) {
    if (commit.isBulkLimitExceeded()) {
      return false;
    }
    if (congested || pausedBytesPerSecond > 0) {
      pauseBudget.refillTokens(
          congested ? CONGESTED_BYTES_PER_SECOND : pausedBytesPerSecond, nowNanos);
      return pauseBudget.tryTakeTokens(sizeBytes);
    }
    // The ceiling reacts only after reads have waited for 100 ms.
    budget.refillTokens(queued ? PAUSED_BYTES_PER_SECOND : bytesPerSecond, nowNanos);
    boolean admitted = budget.tryTakeTokens(staged ? sizeBytes / STAGED_COST_DIVISOR : sizeBytes);
    if (!admitted) {
      limited = true;
      lastLimitNanos = nowNanos;
    }
    return admitted;
  }

  /** An echo ages by one heartbeat interval without any queue, so longer intervals show none. */
  private boolean hasQueue(Peer peer, long nowNanos) {
    if (peer.getOutgoing() == null
        || peer.isIdle()
        || local.batchIntervalNanos > local.config.heartbeatNanos()) {
      return false;
    }
    return peer.pacer.getQueueNanos(nowNanos) + peer.getUnsentNanos()
        > MAX_QUEUE_NANOS + local.config.heartbeatNanos();
  }

  private double computePausedBytesPerSecond(long nowNanos) {
    boolean paused = local.environment.rowStore().needsBulkPause();
    for (Peer peer : peers) {
      paused |= peer.isReachable(nowNanos) && peer.requestsBulkPause();
    }
    for (Peer peer : peers.getReadReplicas()) {
      if (peer.isReceiving(nowNanos)) {
        if (peer.getUnsentNanos() > MAX_READ_REPLICA_BACKLOG_NANOS) {
          return CONGESTED_BYTES_PER_SECOND;
        }
        paused |= peer.requestsBulkPause();
      }
    }
    return paused ? PAUSED_BYTES_PER_SECOND : 0;
  }

  private boolean hasVoterWithReads(long nowNanos) {
    for (Peer peer : peers) {
      PeerStatus status = peer.getStatus();
      if (status != null && peer.isReachable(nowNanos) && status.hasReads()) {
        return true;
      }
    }
    return false;
  }

  private void endInterval(double linkBytesPerSecond, long nowNanos) {
    long readCount = readCountSupplier.getAsLong();
    if (readCount != lastReadCount) {
      lastReadCount = readCount;
      lastReadNanos = nowNanos;
    }
    hasReads = hasLocalReads(nowNanos) || hasVoterWithReads(nowNanos);
    boolean mostlyQueued = intervalQueuedNanos > BulkCeiling.INTERVAL_NANOS / 2;
    if (limited
        && hasReads
        && (mostlyQueued || ceiling.getBytesPerSecond() <= linkBytesPerSecond)) {
      ceiling.adjustCeiling(mostlyQueued, nowNanos);
    }
    for (Peer peer : peers) {
      if (limited
          && peer.pacer.getBulkBytesPerSecond(hasReads)
              < (hasReads ? ceiling.getBytesPerSecond() : MAX_BYTES_PER_SECOND)) {
        peer.pacer.recordBulkDemand();
      }
    }
    intervalQueuedNanos = 0;
    intervalEndNanos = nowNanos + BulkCeiling.INTERVAL_NANOS;
    limited = false;
  }
}
