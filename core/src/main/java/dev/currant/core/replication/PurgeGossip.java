package dev.currant.core.replication;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.purge.PurgeBound;
import dev.currant.core.spi.LossRecord;
import dev.currant.core.spi.PurgeState;
import dev.currant.core.time.Times;
import dev.currant.core.wire.PacketHeader;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adopts the {@link PurgeState} of each packet that {@link GenerationFilter} accepts, and counts
 * the disks that hold a pending bound. Owned by the replica thread.
 */
public final class PurgeGossip {
  private static final Logger LOGGER = LoggerFactory.getLogger(PurgeGossip.class);
  private static final long MAX_REPORT_AGE_NANOS = 500 * Times.MILLISECOND;
  private static final long WARNING_INTERVAL_NANOS = 10 * Times.SECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final Replicator replicator;
  private final PurgeBound purgeBound;
  private final LossAgreement lossAgreement;

  /** One bit per peer whose current incarnation holds the pending bound on its disk. */
  private int voterMask;

  /** By voter index: the record in that voter's last packet, and when that packet arrived. */
  private final LossRecord[] reportedLosses;

  private final long[] reportNanos;
  private boolean hasDeferredRecord;
  private long nextWarningNanos = Times.DISTANT_PAST;

  public PurgeGossip(LocalReplica local, PeerSet peers, Replicator replicator) {
    this.local = local;
    this.peers = peers;
    this.replicator = replicator;
    this.purgeBound = local.purgeBound;
    this.lossAgreement = replicator.lossAgreement;
    this.reportedLosses = new LossRecord[local.config.replicaCount()];
    this.reportNanos = new long[local.config.replicaCount()];
    Arrays.fill(reportedLosses, LossRecord.NONE);
    Arrays.fill(reportNanos, Times.DISTANT_PAST);
  }

  /**
   * Call this after {@link #mayHoldLostEntries}, and before anything else in the packet counts.
   *
   * @return false if the disk is outdated, so the replica must stop
   */
  public boolean receiveHeader(Peer peer, PacketHeader header) {
    PurgeState peerState = lossAgreement.reviewProposal(peer, header.purgeState);
    if (!peerState.equals(purgeBound.getState())) {
      boolean isSurvivor =
          header.lacksKeptEntries && !local.config.isReadReplica() && !peer.isReadReplica();
      boolean mayHoldLostRows =
          isExcludedBy(peerState.loss()) || mayHaveCopiedExcludedVoter(peer, peerState.loss());
      if (!isBehind(peerState) && (isSurvivor || !mayHoldLostRows)) {
        adoptState(peerState);
      } else if (!peer.isReadReplica()) {
        if (mayBeQueuedPacket()) {
          LOGGER.info(
              "A peer reports that the disk is outdated; restarting the replica to verify that");
          return false;
        }
        // Only a voter's word counts, since a read replica could not give the rows back.
        LOGGER.info(
            "The disk is older than the shard's last purge or forced recovery, and is rebuilt from the peers");
        local.environment.rowStore().discardDisk(purgeBound.getState().mergeState(peerState));
        return false;
      }
    }
    if (header.votesForPurgeBound && peerState.bound() == purgeBound.getState().bound()) {
      voterMask |= 1 << peer.index;
    }
    return true;
  }

  /** Returns whether either end may. Packets count for nothing until it has applied the record. */
  public boolean mayHoldLostEntries(Peer peer, PacketHeader header) {
    LossRecord loss = purgeBound.getState().loss();
    return deferExclusion(peer, header)
        || lossAgreement.isLinkFenced(peer, header.purgeState.proposal())
        || (!header.omitsPurgeState
            && loss.isUnknownTo(header.purgeState.loss())
            && (loss.excludesVoter(peer.index)
                || (!peer.isReadReplica()
                    && hasLostAcceptance(header.purgeState, loss, local.config.replicaIndex()))));
  }

  /**
   * A voter that {@code loss} asked may since have started on an empty or old disk, and caught up
   * from an excluded voter that does not know the record yet.
   */
  private boolean mayHaveCopiedExcludedVoter(Peer peer, LossRecord loss) {
    return !local.config.isReadReplica()
        && !local.isDiskComplete()
        && !loss.excludesVoter(local.config.replicaIndex())
        && loss.isUnknownTo(purgeBound.getState().loss())
        && hasLostAcceptance(purgeBound.getState(), loss, peer.index)
        && local.getHighestHeardClock() > loss.keptClock();
  }

  /**
   * Returns whether {@code state} has no trace of the forced recovery {@code loss}, although every
   * asked voter has stored its proposal. If its own record excludes {@code holderIndex}, the member
   * that has {@code loss}, it may be the later one: see {@link #rejectConcurrentRecord}.
   */
  private static boolean hasLostAcceptance(PurgeState state, LossRecord loss, int holderIndex) {
    return loss.unaskedVoterMask() != 0
        && state.proposal().record().keptClock() != loss.keptClock()
        && state.proposal().withdrawnSequence() < loss.sequence()
        && !state.loss().excludesVoter(holderIndex);
  }

  /**
   * An excluded voter, or a copy of one, may hold the last copy of the entries that a record kept.
   * It ignores the record until a voter that has those entries sends it, or it has heard that none
   * has them.
   *
   * @return whether the packet must be dropped
   */
  private boolean deferExclusion(Peer peer, PacketHeader header) {
    if (local.config.isReadReplica() || peer.isReadReplica() || header.omitsPurgeState) {
      return false;
    }
    LossRecord loss = header.purgeState.loss();
    boolean isDeferred =
        header.lacksKeptEntries && (isExcludedBy(loss) || mayHaveCopiedExcludedVoter(peer, loss));
    hasDeferredRecord |= isDeferred;
    if (!hasDeferredRecord) {
      return false;
    }
    long nowNanos = local.getNowNanos();
    reportedLosses[peer.index] = loss;
    reportNanos[peer.index] = nowNanos;
    if (!isDeferred || haveAllVotersReported(loss, nowNanos)) {
      return false;
    }
    if (nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn(
          "A forced recovery gave up writes that this voter may hold, but replica {} lacks the rows that it kept; waiting for the other voters. If one is gone, replace it with --force",
          peer.index);
    }
    return true;
  }

  /**
   * Two forced recoveries that exclude each other's survivors share no clock. They do share an
   * asked voter, which lost its disk in between, and so holds the later record. The other voters
   * wait for its packets. See journal/bug-585-forced-recovery-reuses-a-sequence.md.
   *
   * <p>Call this before the packet's incarnations count. They may include that voter's former one,
   * from leading clocks, which would end the proof that its disk is complete.
   *
   * @return whether the packet must be dropped
   */
  public boolean rejectConcurrentRecord(PacketHeader header) {
    PurgeState state = purgeBound.getState();
    LossRecord peerLoss = header.purgeState.loss();
    if (local.config.isReadReplica()
        || header.omitsPurgeState
        || !state.loss().excludesVoter(header.senderIndex)
        || header.purgeState.generation().identity() != state.generation().identity()
        || peerLoss.unaskedVoterMask() == 0
        || peerLoss.excludesVoter(header.senderIndex)) {
      return false;
    }
    if (peerLoss.cutoffClock() <= state.loss().cutoffClock()) {
      return peerLoss.cutoffClock() > purgeBound.getDurableState().loss().cutoffClock();
    }
    if (peerLoss.excludesVoter(local.config.replicaIndex())) {
      return !header.lacksKeptEntries && lossAgreement.deferOpposingRecord(local.getNowNanos());
    }
    // Every asked voter has stored the record's proposal.
    if (!local.isDiskComplete()
        || state.proposal().record().cutoffClock() == peerLoss.cutoffClock()
        || state.proposal().withdrawnSequence() >= peerLoss.sequence()) {
      return false;
    }
    LOGGER.warn(
        "Replica {} has the record of an earlier forced recovery with leading clocks, and is rebuilt",
        header.senderIndex);
    LossRecord loss = state.loss().supersedeRecord(peerLoss);
    local.clock.raiseShardOffset(loss.cutoffClock() - local.getNowNanos());
    local.clock.observeClock(loss.cutoffClock());
    adoptState(state.replaceLoss(loss));
    return true;
  }

  /**
   * Another excluded voter may be deferring the same record. So may another asked one, for which
   * only an excluded voter waits.
   */
  private boolean haveAllVotersReported(LossRecord loss, long nowNanos) {
    long oldestNanos = nowNanos - MAX_REPORT_AGE_NANOS - 2 * local.config.heartbeatNanos();
    boolean isExcluded = loss.excludesVoter(local.config.replicaIndex());
    for (Peer peer : peers) {
      if (reportNanos[peer.index] < oldestNanos
          || (isExcluded
              && !loss.excludesVoter(peer.index)
              && !loss.equals(reportedLosses[peer.index]))) {
        return false;
      }
    }
    return true;
  }

  /** A packet can outlive its sender during a pause. No such packet names the next incarnation. */
  private boolean mayBeQueuedPacket() {
    return local.isVoting()
        && peers.getQuorumEchoNanos() < local.getNowNanos() - MAX_REPORT_AGE_NANOS;
  }

  public void voidVote(int voterIndex) {
    voterMask &= ~(1 << voterIndex);
  }

  public void countVotes() {
    PurgeState state = purgeBound.getState();
    if (!state.boundCommitted()) {
      int localMask = local.votesForPurgeBound() ? 1 << local.config.replicaIndex() : 0;
      if (peers.isWriteQuorum(voterMask | localMask)) {
        adoptState(state.replaceBound(state.bound(), true));
      }
    }
  }

  void adoptState(PurgeState newState) {
    boolean raisesBound = newState.bound() > purgeBound.getState().bound();
    PurgeState mergedState = purgeBound.getState().mergeState(newState);
    if (mergedState.equals(purgeBound.getState())) {
      return;
    }
    purgeBound.setState(mergedState);
    if (raisesBound) {
      voterMask = 0;
    }
    replicator.applyPurgeState();
  }

  /** Returns whether this voter may hold a committed entry that the others have given up. */
  private boolean isExcludedBy(LossRecord loss) {
    LossRecord knownLoss = purgeBound.getState().loss();
    if (!loss.isUnknownTo(knownLoss) || !loss.excludesVoter(local.config.replicaIndex())) {
      return false;
    }
    // The other asked voters have withdrawn the record and caught up from this one, which may hold
    // the last copy of a write that was acknowledged since. Or this voter has a later record. A
    // later visibleThrough alone can come from clocks that the recovery never saw.
    if (local.getVisibleThrough() > loss.cutoffClock()
        && (purgeBound.getState().proposal().withdrawnSequence() >= loss.sequence()
            || knownLoss.cutoffClock() >= loss.cutoffClock())) {
      return false;
    }
    // A lost entry has a vote from after keptClock, of which only a later clock can have told.
    return loss.sequence() > knownLoss.sequence() + 1
        || local.getHighestHeardClock() > loss.keptClock();
  }

  /** A voter had confirmed the voter clock, so an older disk is one of the W-1 that may be lost. */
  private boolean isBehind(PurgeState peerState) {
    long requiredClock =
        local.config.isReadReplica() ? peerState.readerClock() : peerState.voterClock();
    return peerState.sealedClock() > purgeBound.getState().sealedClock()
        && local.getVisibleThrough() < requiredClock;
  }
}
