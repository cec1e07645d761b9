package dev.currant.core.replication;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.LossProposal;
import dev.currant.core.spi.LossRecord;
import dev.currant.core.spi.PurgeState;
import dev.currant.core.time.Times;

/**
 * A member's part in the agreement on a {@link LossProposal}. An asked voter accepts only if it can
 * have received nothing from an excluded voter since the cutoff, so that the proposer has all its
 * rows. It then ignores the excluded voters until the outcome is known. A voter that holds an open
 * proposal has accepted it, and says so once it is on its disk. Owned by the replica thread. See
 * journal/bug-117-unheard-forced-recovery.md.
 */
public final class LossAgreement {
  private static final long MAX_OPPOSING_RECORD_AGE_NANOS = Times.SECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private final int allVotersMask;

  /** By replica index: the clock at the last time at which that voter's rows could arrive. */
  private final long[] contactClocks;

  private int contactMask;

  /** When a voter that the local record excludes last sent a record that excludes this one. */
  private long opposingRecordNanos = Times.DISTANT_PAST;

  private boolean acceptsOpposingRecord;

  LossAgreement(LocalReplica local, PeerSet peers, GroupCommit commit) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
    this.allVotersMask = (1 << local.config.replicaCount()) - 1;
    this.contactClocks = new long[local.config.replicaCount()];
    this.contactMask = allVotersMask;
  }

  public void pollAgreement(long nowNanos) {
    recordContacts(nowNanos);
    LossProposal proposal = getProposal();
    int localIndex = local.config.replicaIndex();
    if (proposal.awaitsVoter(localIndex)
        && local.purgeBound.getDurableState().proposal().number() == proposal.number()) {
      adoptProposal(proposal.addAcceptance(localIndex));
    }
  }

  /** Returns false for the rows of a donor that may be excluded, which must be dropped. */
  public boolean tryAdmitRepair(long donorVisibleThrough) {
    if (getProposal().isOpen()
        || donorVisibleThrough < local.purgeBound.getState().loss().cutoffClock()) {
      return false;
    }
    contactMask = allVotersMask;
    return true;
  }

  /** A fetch can outlast its donor's packets. */
  void recordFetch(int donorIndex) {
    contactMask |= 1 << donorIndex;
  }

  /** Returns whether an open proposal of either end excludes the other. */
  boolean isLinkFenced(Peer peer, LossProposal peerProposal) {
    return fencesVoter(getProposal(), peer.index)
        || fencesVoter(peerProposal, local.config.replicaIndex());
  }

  /** Returns {@code peerState} with the proposal that this member may adopt from it. */
  PurgeState reviewProposal(Peer peer, PurgeState peerState) {
    LossProposal proposal = peerState.proposal();
    if (proposal.equals(getProposal())) {
      return peerState;
    }
    // A read replica could relay the rejection by an excluded voter. An attempt that is not yet on
    // its proposer's disk would stay open if the proposer vanished. A read replica that merged
    // acceptances would put the record into effect without comparing its disk with it.
    if (peer.isReadReplica()
        || (local.config.isReadReplica() && proposal.isOpen())
        || (proposal.undecidedVoterMask() | proposal.record().unaskedVoterMask())
            == allVotersMask) {
      return peerState.replaceProposal(LossProposal.NONE);
    }
    boolean isRejected =
        proposal.number() > getProposal().number()
            && proposal.awaitsVoter(local.config.replicaIndex())
            && !isAcceptable(proposal.record());
    return isRejected ? peerState.replaceProposal(proposal.rejectRecord()) : peerState;
  }

  LossProposal getProposal() {
    return local.purgeBound.getState().proposal();
  }

  /** Does nothing if this voter itself cannot accept {@code record}. */
  void proposeRecord(LossRecord record) {
    LossProposal last = getProposal();
    if (!last.isOpen() && isAcceptable(record)) {
      adoptProposal(
          new LossProposal(
              last.number() + 1,
              allVotersMask & ~record.unaskedVoterMask(),
              record,
              last.withdrawnSequence()));
    }
  }

  /** Ends the wait for a voter that the operator has declared missing. */
  void withdrawStalledProposal(long nowNanos) {
    LossProposal proposal = getProposal();
    if (peers.countPeers(peer -> proposal.awaitsVoter(peer.index) && !peer.isReachable(nowNanos))
        > 0) {
      adoptProposal(proposal.withdrawRecord());
    }
  }

  /** Notes a packet with an opposing record, and returns whether it must be dropped. */
  boolean deferOpposingRecord(long nowNanos) {
    opposingRecordNanos = nowNanos;
    return !acceptsOpposingRecord;
  }

  boolean hasOpposingRecord(long nowNanos) {
    return opposingRecordNanos > nowNanos - MAX_OPPOSING_RECORD_AGE_NANOS;
  }

  /** The operator has given up the voter that could order the two records, so their clocks do. */
  void acceptOpposingRecord(long nowNanos) {
    acceptsOpposingRecord |= hasOpposingRecord(nowNanos);
  }

  private static boolean fencesVoter(LossProposal proposal, int memberId) {
    return proposal.isOpen() && proposal.record().excludesVoter(memberId);
  }

  private boolean isAcceptable(LossRecord record) {
    recordContacts(local.getNowNanos());
    for (Peer peer : peers) {
      if (record.excludesVoter(peer.index) && contactClocks[peer.index] >= record.cutoffClock()) {
        return false;
      }
    }
    return (contactMask & record.unaskedVoterMask()) == 0
        && record.sequence() >= local.purgeBound.getState().getNextLossSequence();
  }

  /** A voter that hears no peer, as after its start, cannot relate its clock to a cutoff. */
  private void recordContacts(long nowNanos) {
    int reachableMask = 0;
    for (Peer peer : peers) {
      reachableMask |= peer.isReachable(nowNanos) ? 1 << peer.index : 0;
    }
    int previousMask = contactMask;
    contactMask = reachableMask == 0 ? allVotersMask : reachableMask;
    for (int index = 0; index < contactClocks.length; index++) {
      if (((previousMask | contactMask) & (1 << index)) != 0) {
        contactClocks[index] = local.clock.getLastClock();
      }
    }
  }

  private void adoptProposal(LossProposal proposal) {
    PurgeState state = local.purgeBound.getState();
    local.purgeBound.setState(state.mergeState(state.replaceProposal(proposal)));
    commit.requestBatch();
  }
}
