package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.stream.StreamSender;
import java.util.ArrayDeque;

/**
 * Measures how long a write stamped now would wait in the streams. That includes the writes that
 * reach the streams only after their flush. Owned by the replica thread. See
 * journal/write-admission.md.
 */
final class SendBacklog {
  /** Watermarks and other coordinators' votes wait behind the same bytes. */
  private static final long MAX_BACKLOG_NANOS = 20 * MILLISECOND;

  /** A stream that cannot send for this long has a dead, paused or cut-off receiver. */
  private static final long STALL_TIMEOUT_NANOS = 100 * MILLISECOND;

  /** Which streams are full. A stalled stream is ignored while the others make a write quorum. */
  enum Congestion {
    NONE,
    PARTIAL,
    TOTAL
  }

  private record UnflushedWrite(long clock, int sizeBytes) {}

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private final ArrayDeque<UnflushedWrite> unflushedWrites = new ArrayDeque<>();
  private long unflushedBytes;
  private long waitingBytes;
  private long waitingSinceNanos;

  SendBacklog(LocalReplica local, PeerSet peers, GroupCommit commit) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
  }

  /** Counts a write that is about to be stamped. */
  void addWrite(int sizeBytes) {
    unflushedWrites.add(new UnflushedWrite(local.clock.getLastClock() + 1, sizeBytes));
    unflushedBytes += sizeBytes;
  }

  /** Sets the size of the writes in {@link CommitWait}, and when the first of them was stamped. */
  void setWaitingWrites(long sizeBytes, long sinceNanos) {
    waitingBytes = sizeBytes;
    waitingSinceNanos = sinceNanos;
  }

  /**
   * Waiting writes leave at the rate at which they came, so only what exceeds the peer's queues.
   */
  private double computeWaitingExcessBytes(Peer peer, long nowNanos) {
    return waitingBytes
        - peer.pacer.getBytesPerSecond() * Math.max(0, nowNanos - waitingSinceNanos) / SECOND;
  }

  Congestion measureCongestion(long nowNanos) {
    while (!unflushedWrites.isEmpty() && commit.isDurableThrough(unflushedWrites.element().clock)) {
      unflushedBytes -= unflushedWrites.remove().sizeBytes;
    }
    long sendIntervalNanos = 2 * local.config.heartbeatNanos();
    long maxBacklogNanos = Math.max(MAX_BACKLOG_NANOS, sendIntervalNanos);
    int requiredCount = local.config.writeQuorum() - 1;
    int readyCount = 0;
    boolean full = false;
    for (Peer peer : peers) {
      StreamSender sender = peer.getOutgoing();
      if (sender != null && peer.isReachableVoter(nowNanos)) {
        double freeBytes =
            peer.pacer.getBytesPerSecond() * maxBacklogNanos / SECOND - sender.getUnsentBytes();
        boolean stalled =
            nowNanos - sender.getProgressNanos() > STALL_TIMEOUT_NANOS + sendIntervalNanos;
        readyCount += freeBytes > 0 ? 1 : 0;
        full |=
            freeBytes < Math.max(unflushedBytes, (long) computeWaitingExcessBytes(peer, nowNanos))
                && !stalled;
      }
    }
    if (!full && readyCount >= requiredCount) {
      return Congestion.NONE;
    }
    return readyCount > 0 ? Congestion.PARTIAL : Congestion.TOTAL;
  }
}
