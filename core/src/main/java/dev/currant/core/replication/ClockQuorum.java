package dev.currant.core.replication;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.wire.PeerStatus;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The two quorums of version clocks that order a shard's writes, whatever the machines' clocks do.
 *
 * <ol>
 *   <li>A write is stamped above its <em>floor</em>: the clocks that N-W+1 voters had at some time
 *       after its submission. Those are this replica, and N-W peers that echoed a later packet.
 *   <li>It is logged and sent only once its stamp is <em>reserved</em>: the clocks of W voters have
 *       passed it, and would resume above it after a restart.
 * </ol>
 *
 * <p>The quorums share a voter. So a write is stamped above every write that had been logged or
 * sent before its submission, whether that one was acknowledged, got {@code UNKNOWN}, or lost its
 * coordinator. A voter that loses its disk takes part in neither quorum until it has recovered, and
 * by then it has merged the clock of another of the W voters.
 *
 * <p>Owned by the replica thread. See journal/write-order.md.
 */
final class ClockQuorum {
  /** The floor of a write that too few peers have echoed. */
  static final long NO_FLOOR = PeerStatus.NO_CLOCK;

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;

  /**
   * By replica index: the first status that echoed each waiting write, oldest first. A near peer's
   * later statuses would give a floor that the farther peers have not reserved yet.
   */
  private final List<ArrayDeque<PeerStatus>> firstEchoes;

  ClockQuorum(LocalReplica local, PeerSet peers, GroupCommit commit) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
    this.firstEchoes =
        Stream.generate(ArrayDeque<PeerStatus>::new).limit(local.config.replicaCount()).toList();
  }

  /**
   * Returns the floor of the oldest waiting write, or {@link #NO_FLOOR}. Call it in every poll
   * while writes wait, with the submission times of the oldest and the newest.
   */
  long pollFloor(long submitNanos, long newestSubmitNanos) {
    // An echoed packet carried the local clock, so the peer's clock covers that too.
    return local.config.getRequiredPeerCount() == 0
        ? local.clock.readClock()
        : -peers.getQuorumValue(peer -> -pollPeerClock(peer, submitNanos, newestSubmitNanos), 0);
  }

  /**
   * Returns the lowest floor that a live peer can give a write which has none yet, or 0 if too few
   * peers are live.
   */
  long predictLowestFloor(long nowNanos) {
    long floor = local.clock.getClockAt(nowNanos);
    int livePeerCount = 0;
    for (Peer peer : peers) {
      PeerStatus status = peer.getStatus();
      if (status != null
          && peer.hasRecentEcho(nowNanos)
          && local.config.getRequiredPeerCount() > 0) {
        floor = Math.min(floor, status.clockAtEcho());
        livePeerCount++;
      }
    }
    return livePeerCount < local.config.getRequiredPeerCount() ? 0 : floor;
  }

  /** Returns the highest stamp that is reserved. */
  long getReservedClock() {
    int peerCount = local.config.getWriteQuorumPeerCount();
    if (peerCount == 0) {
      return commit.getRestartClock();
    }
    // As with votes, a peer that may have been superseded does not count.
    int countableMask = peers.getCountableVoterMask();
    long peerClock =
        peers.getRankedValue(
            peer -> {
              PeerStatus status = peer.getStatus();
              return status == null || (countableMask & (1 << peer.index)) == 0
                  ? 0
                  : status.reservedClock();
            },
            peerCount);
    return Math.min(commit.getRestartClock(), peerClock);
  }

  private long pollPeerClock(Peer peer, long submitNanos, long newestSubmitNanos) {
    ArrayDeque<PeerStatus> echoes = firstEchoes.get(peer.index);
    while (!echoes.isEmpty() && echoes.getFirst().echoNanos() <= submitNanos) {
      echoes.removeFirst();
    }
    long echoedNanos = echoes.isEmpty() ? submitNanos : echoes.getLast().echoNanos();
    PeerStatus status = peer.getStatus();
    if (echoedNanos <= newestSubmitNanos
        && status != null
        && status.echoNanos() > echoedNanos
        && status.clockAtEcho() != PeerStatus.NO_CLOCK) {
      echoes.addLast(status);
    }
    return echoes.isEmpty() ? NO_FLOOR : echoes.getFirst().clockAtEcho();
  }
}
