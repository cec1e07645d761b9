package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.hold.VoteHold;
import dev.currant.core.peer.IncomingStream;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.WallClockQuorum;
import dev.currant.core.spi.LossRecord;
import dev.currant.core.time.Times;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.Watermark;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a starting replica may vote, and then answer. Owned by the replica thread. */
public final class Recovery {
  /** Part of {@link #describeWait} while the disk covers none of the shard's history. */
  public static final String NO_DATA_DETAIL = "; it has no data yet";

  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);
  private static final long REPORT_INTERVAL_NANOS = 10 * Times.SECOND;

  /** Time for the peers to start holding for this replica, so that its first reads are local. */
  private static final long HOLD_START_NANOS = 150 * MILLISECOND;

  /** Without clock offsets the replica serves all the same after this time, by quorum reads. */
  private static final long MAX_OFFSET_WAIT_NANOS = 1_500 * MILLISECOND;

  /** A cold process on a busy machine can fall seconds behind its packets, and fail every read. */
  private static final long MAX_PACKET_LAG_NANOS = 100 * MILLISECOND;

  private static final long MIN_LAG_FREE_NANOS = Times.SECOND;
  private static final long MAX_LAG_WAIT_NANOS = 15 * Times.SECOND;

  private static final long NOT_CAUGHT_UP = Long.MAX_VALUE;

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private final Replicator replicator;
  private final LossAgreement lossAgreement;
  private final WallClockQuorum wallClocks;

  /**
   * No vote matures until {@code max_hold_ms} after the start. Earlier voting would make
   * coordinators accept writes that then miss their deadline.
   */
  private final long earliestVotingNanos;

  /** By replica index: the synchronized stream of a peer whose disk may be old or empty. */
  private final @Nullable IncomingStream[] unprovenStreams;

  private long lastUnprovenSyncNanos = Times.DISTANT_PAST;
  private @Nullable ForcedRecovery forcedRecovery;
  private boolean diskLost;
  private boolean rowsPresent;

  private long caughtUpClock = NOT_CAUGHT_UP;
  private volatile long votingStartClock;
  private long earliestServingNanos = Times.DISTANT_FUTURE;
  private long lastLagNanos = Times.DISTANT_PAST;
  private long nextReportNanos;

  public Recovery(LocalReplica local, PeerSet peers, GroupCommit commit, Replicator replicator) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
    this.replicator = replicator;
    this.lossAgreement = replicator.lossAgreement;
    this.wallClocks = new WallClockQuorum(local, peers);
    this.earliestVotingNanos =
        local.getNowNanos() + local.config.maxHoldNanos() - VoteHold.ORDER_HORIZON_NANOS;
    this.unprovenStreams = new IncomingStream[local.config.replicaCount()];
    this.nextReportNanos = local.getNowNanos() + REPORT_INTERVAL_NANOS;
  }

  /** See {@code Replica.forceRecovery}. It has no effect on a read replica. */
  public boolean tryForceRecovery() {
    if (!local.config.isReadReplica()) {
      lossAgreement.withdrawStalledProposal(local.getNowNanos());
      ForcedRecovery next = new ForcedRecovery(local, peers, commit, lossAgreement);
      forcedRecovery = next.hasWriteQuorum() ? next : null;
    }
    return forcedRecovery != null || local.config.isReadReplica();
  }

  /** See {@code Replica.markRowsPresent}. */
  public void markRowsPresent() {
    rowsPresent = true;
  }

  /** See {@code Replica.markDiskLost}. */
  public void markDiskLost() {
    diskLost = true;
  }

  public void advanceState(long nowNanos) {
    if (local.config.isReadReplica()) {
      advanceReadReplica(nowNanos);
    } else {
      advanceVoter(nowNanos);
    }
    if (local.getState() != ReplicaState.SERVING && nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      LOGGER.info("Not serving yet: {}", describeWait());
    }
  }

  /**
   * No disk proves anything here, so it takes N-W+1 voting streams. Once the entries at their heads
   * are visible, the voters' clocks also cover the rows that the disk already had.
   */
  private void advanceReadReplica(long nowNanos) {
    if (votingStartClock == 0 && countTrustedStreams() >= local.config.getRequiredPeerCount()) {
      votingStartClock = Math.max(local.getSessionClock(), local.getVisibleThrough()) + 1;
      earliestServingNanos = nowNanos + MAX_OFFSET_WAIT_NANOS;
    }
    if (votingStartClock != 0 && local.getState() == ReplicaState.RECOVERING) {
      startServingIfReady(nowNanos);
    }
  }

  private int countTrustedStreams() {
    return peers.countPeers(peer -> peer.getTrustedWatermark() != null);
  }

  private void advanceVoter(long nowNanos) {
    wallClocks.adjustShardTime(nowNanos);
    if (caughtUpClock == NOT_CAUGHT_UP) {
      recordUnprovenStreams(nowNanos);
      if (tryEndCatchUp(nowNanos)) {
        local.markDiskComplete();
        caughtUpClock = local.clock.advanceClock(nowNanos, 0);
        commit.requestBatch();
      }
    }
    // Until the recovered rows are flushed, this disk still counts among the W-1 that may be lost.
    if (local.getState() == ReplicaState.RECOVERING
        && commit.isDurableThrough(caughtUpClock)
        && nowNanos >= earliestVotingNanos
        && isIncarnationAccepted()) {
      startVoting(nowNanos);
    }
    if (local.getState() == ReplicaState.VOTING) {
      startServingIfReady(nowNanos);
    }
  }

  private boolean tryEndCatchUp(long nowNanos) {
    if (forcedRecovery != null && forcedRecovery.hasExpired()) {
      LOGGER.warn(
          "FORCERECOVERY is cancelled: a peer has since started with a disk that may be old or empty");
      forcedRecovery = null;
    }
    if (holdsEveryCommittedEntry() && holdsMovedRows() && !awaitsDiscardedDisk()) {
      recordPossibleLoss();
      return true;
    }
    return forcedRecovery != null && forcedRecovery.advanceAttempt(nowNanos);
  }

  /**
   * Only a recovering replica can replace an incarnation that is too low. At W = N it needs no
   * peer's entries, but it cannot serve without W-1 peers anyway.
   */
  private boolean isIncarnationAccepted() {
    return peers.countPeers(peer -> peer.getStatus() != null)
        >= local.config.getWriteQuorumPeerCount();
  }

  private void startServingIfReady(long nowNanos) {
    if (peers.getQuorumValue(peer -> peer.getSafeUntilNanos(nowNanos), 0) > Times.DISTANT_PAST) {
      earliestServingNanos = Math.min(earliestServingNanos, nowNanos + HOLD_START_NANOS);
    }
    // A session may have read, from the last incarnation, an entry that is now pending.
    if (local.getVisibleThrough() >= votingStartClock
        && nowNanos >= earliestServingNanos
        && checkPacketLag(nowNanos)) {
      local.setState(ReplicaState.SERVING);
    }
  }

  /** Returns whether to serve. After a lag, one current packet does not show that it has ended. */
  private boolean checkPacketLag(long nowNanos) {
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

  /** Thread-safe. */
  public long getVotingStartClock() {
    return votingStartClock;
  }

  /** Says what the replica is waiting for. */
  public String describeWait() {
    if (local.getState() == ReplicaState.SERVING) {
      return describeProgress();
    }
    if (lossAgreement.getProposal().isOpen()) {
      return describeProgress() + "; FORCERECOVERY waits for every asked voter to accept it";
    }
    return describeProgress()
        + (local.getVisibleThrough() == 0 && !rowsPresent && !local.config.isReadReplica()
            ? NO_DATA_DETAIL
            : "")
        + (forcedRecovery != null && caughtUpClock == NOT_CAUGHT_UP
            ? "; FORCERECOVERY waits for a write quorum that hears no other voter, and must be sent again if that quorum has changed"
            : "");
  }

  private String describeProgress() {
    if (local.config.isReadReplica() && local.getState() == ReplicaState.RECOVERING) {
      return "caught up from %d of %d voters; needs %d"
          .formatted(
              countTrustedStreams(),
              local.config.replicaCount(),
              local.config.getRequiredPeerCount());
    }
    if (!local.config.isReadReplica() && !holdsMovedRows() && holdsEveryCommittedEntry()) {
      return "the rows of slots that moved to this shard";
    }
    if (!local.config.isReadReplica() && awaitsDiscardedDisk() && holdsEveryCommittedEntry()) {
      return "no voter has rows; restore the *.damaged directories of a voter that was being rebuilt, or send FORCERECOVERY to start the shard empty";
    }
    if (caughtUpClock != NOT_CAUGHT_UP && local.getNowNanos() < earliestVotingNanos) {
      return "waiting until max_hold_ms has passed since the start";
    }
    return switch (local.getState()) {
      case RECOVERING ->
          "caught up from %d of %d peers; %s"
              .formatted(
                  peers.countPeers(this::isCounted),
                  local.config.replicaCount() - 1,
                  local.isDiskComplete()
                      ? "needs %d with a complete disk or else more"
                          .formatted(local.config.getRequiredPeerCount())
                      : "needs %d with a complete disk or else more; the local one may be old"
                          .formatted(
                              Math.min(
                                  local.config.replicaCount() - 1,
                                  local.config.getRequiredPeerCount() + 1)));
      case VOTING -> "waiting for peers to vote on recovered entries";
      case SERVING, STOPPED -> "nothing";
    };
  }

  /**
   * A committed entry is missed only if each of its W voters either was not asked or lost its vote.
   * At most W-1 disks are old or empty at once, and only those that cannot show otherwise.
   */
  private boolean holdsEveryCommittedEntry() {
    int writeQuorum = local.config.writeQuorum();
    int unaskedCount = countUnaskedPeers();
    int unprovenCount = countUnprovenDisks();
    return unaskedCount + Math.min(unprovenCount, writeQuorum - 1) < writeQuorum;
  }

  private int countUnaskedPeers() {
    return local.config.replicaCount() - 1 - peers.countPeers(this::isCounted);
  }

  private int countUnprovenDisks() {
    return (local.isDiskComplete() ? 0 : 1)
        + peers.countPeers(peer -> isCounted(peer) && !hasCompleteDisk(peer));
  }

  /**
   * After the loss of W disks, makes the read replicas drop what this recovery may have missed. It
   * has asked every voter. The record is durable, and in every packet, before this replica votes. A
   * new shard cannot tell whether it was emptied, which matters to a move and to read replicas,
   * also those that its topology lacks.
   */
  private void recordPossibleLoss() {
    int recoveringCount =
        1
            + peers.countPeers(
                peer ->
                    isCounted(peer)
                        && !hasCompleteDisk(peer)
                        && !peer.isReachableVoter(local.getNowNanos()));
    if (!diskLost || recoveringCount < local.config.writeQuorum()) {
      return;
    }
    if (local.getVisibleThrough() == 0) {

      local.purgeBound.setState(local.purgeBound.getState().addTotalLoss(local.clock.readClock()));
      return;
    }
    LOGGER.warn(
        "This recovery may have given up writes; members that may still hold them are rebuilt");
    local.purgeBound.setState(
        local
            .purgeBound
            .getState()
            .addReadReplicaLoss(local.getVisibleThrough(), local.clock.getLastClock()));
  }

  /** A disk that may be old or empty may have been among the W that held the rows of a move. */
  private boolean holdsMovedRows() {
    return forcedRecovery != null || local.isDiskComplete() || local.slots.hasAllCopies();
  }

  /** An excluded voter may have set the last copy aside before its donors were lost. */
  private boolean awaitsDiscardedDisk() {
    LossRecord loss = local.purgeBound.getState().loss();
    return forcedRecovery == null
        && local.getVisibleThrough() == 0
        && loss.unaskedVoterMask() != 0
        && loss.keptClock() > 0;
  }

  private void recordUnprovenStreams(long nowNanos) {
    for (Peer peer : peers) {
      if (isSynchronized(peer)
          && !hasCompleteDisk(peer)
          && !peer.getIncoming().equals(unprovenStreams[peer.index])) {
        unprovenStreams[peer.index] = peer.getIncoming();
        lastUnprovenSyncNanos = nowNanos;
      }
    }
  }

  /**
   * The bound of W-1 lost disks holds at one moment, not over a whole recovery: a peer can regain
   * an entry after it was asked, and the last one lose it before. A peer ends its stream when it
   * has recovered, so an unproven one counts only if its stream outlived the catch-up from all of
   * them. At W = 2, no other disk can be lost while this one is.
   */
  private boolean isCounted(Peer peer) {
    Watermark watermark = peer.getIncoming().getWatermark();
    return watermark != null
        && isSynchronized(peer)
        && (local.config.writeQuorum() <= 2
            || hasCompleteDisk(peer)
            || watermark.echoNanos() > lastUnprovenSyncNanos);
  }

  private boolean isSynchronized(Peer peer) {
    return peer.getIncoming().isSynchronized(local.getVisibleThrough());
  }

  private static boolean hasCompleteDisk(Peer peer) {
    StreamIdentity identity = peer.getIncoming().getIdentity();
    return identity != null && identity.diskComplete();
  }

  private void startVoting(long nowNanos) {
    local.setState(ReplicaState.VOTING);
    votingStartClock = local.clock.advanceClock(nowNanos, 0);
    earliestServingNanos = nowNanos + MAX_OFFSET_WAIT_NANOS;
    replicator.startVoting();
  }
}
