package dev.currant.core.replication;

import static dev.currant.core.api.Invariants.checkInvariant;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.hold.VoteHold;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.WallClockQuorum;
import dev.currant.core.replication.RecoveryState.CatchingUp;
import dev.currant.core.replication.RecoveryState.Confirming;
import dev.currant.core.replication.RecoveryState.Flushing;
import dev.currant.core.replication.RecoveryState.Forcing;
import dev.currant.core.replication.RecoveryState.Serving;
import dev.currant.core.time.Times;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a starting replica may vote, and then answer. {@link RecoveryState} lists the states
 * and their transitions. Owned by the replica thread.
 */
public final class Recovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);
  private static final long REPORT_INTERVAL_NANOS = 10 * Times.SECOND;

  public final DiskEvidence diskEvidence;

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private final Replicator replicator;
  private final LossAgreement lossAgreement;
  private final GenerationFilter generations;
  private final RecoveryQuorum quorum;
  private final WallClockQuorum wallClocks;
  private final IsolationMark isolationMark;

  /**
   * No vote matures until {@code max_hold_ms} after the start. Earlier voting would make
   * coordinators accept writes that then miss their deadline.
   */
  private final long earliestVotingNanos;

  private RecoveryState state = new CatchingUp();
  private volatile long votingStartClock;
  private long nextReportNanos;

  public Recovery(
      LocalReplica local,
      PeerSet peers,
      GroupCommit commit,
      Replicator replicator,
      GenerationFilter generations) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
    this.replicator = replicator;
    this.lossAgreement = replicator.lossAgreement;
    this.generations = generations;
    this.diskEvidence = new DiskEvidence(local, peers);
    this.quorum = new RecoveryQuorum(local, peers, diskEvidence);
    this.wallClocks = new WallClockQuorum(local, peers);
    this.isolationMark = new IsolationMark(local, peers, commit);
    // The earlier incarnation served only once this clock had reached its own.
    this.votingStartClock = local.startedIsolated ? local.getVisibleThrough() : 0;
    this.earliestVotingNanos =
        local.getNowNanos() + local.config.maxHoldNanos() - VoteHold.START_HOLD_NANOS;
    this.nextReportNanos = local.getNowNanos() + REPORT_INTERVAL_NANOS;
  }

  /** See {@code Replica.forceRecovery}. It has no effect on a read replica. */
  public boolean tryForceRecovery() {
    if (local.config.isReadReplica()) {
      return true;
    }
    lossAgreement.withdrawStalledProposal(local.getNowNanos());
    lossAgreement.acceptOpposingRecord(local.getNowNanos());
    ForcedRecovery attempt = new ForcedRecovery(local, peers, commit, lossAgreement);
    boolean isAccepted = attempt.hasWriteQuorum() && generations.isShardDataReachable();
    if (isAccepted && (state instanceof CatchingUp || state instanceof Forcing)) {
      enterState(new Forcing(attempt));
    } else if (state instanceof Forcing) {
      enterState(new CatchingUp());
    }
    return isAccepted;
  }

  /** See {@code Replica.markDiskLost}. */
  public void markDiskLost() {
    diskEvidence.markDiskLost();
  }

  /** Takes every transition whose condition holds. */
  public void advanceState(long nowNanos) {
    wallClocks.adjustClocks(nowNanos);
    if (!local.config.isReadReplica()) {
      diskEvidence.observeWallClock(nowNanos);
      diskEvidence.observePause(nowNanos);
    }
    while (tryTransition(nowNanos)) {
      LOGGER.debug("The recovery has entered {}", state);
    }
    recordLateLoss();
    isolationMark.markDiskIfIsolated(nowNanos);
    if (!(state instanceof Serving) && nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      LOGGER.info("Not serving yet: {}", describeWait());
    }
  }

  /** Thread-safe. */
  public long getVotingStartClock() {
    return votingStartClock;
  }

  /** Says what the replica is waiting for. */
  public String describeWait() {
    String progress =
        switch (state) {
          case CatchingUp _, Forcing _ -> describeCatchUp();
          case Flushing _ ->
              local.getNowNanos() < earliestVotingNanos
                  ? "waiting until max_hold_ms has passed since the start"
                  : "waiting for a flush, and for write_quorum reachable voters";
          case Confirming _ -> "waiting for peers to vote on recovered entries";
          case Serving _ -> "nothing";
        };
    if (!(state instanceof Serving) && lossAgreement.getProposal().isOpen()) {
      return progress + "; FORCERECOVERY waits for every asked voter to accept it";
    }
    return state instanceof Forcing
        ? progress
            + "; FORCERECOVERY waits for a write quorum that hears no other voter, and must be sent again if that quorum has changed"
        : progress;
  }

  private boolean tryTransition(long nowNanos) {
    return switch (state) {
      case CatchingUp _ ->
          local.config.isReadReplica() ? tryFollowVoters(nowNanos) : tryEndCatchUp(nowNanos);
      case Forcing(ForcedRecovery attempt) -> tryEndForcing(attempt, nowNanos);
      case Flushing(long caughtUpClock) -> tryStartVoting(caughtUpClock, nowNanos);
      case Confirming(ServingDelay delay) -> tryStartServing(delay, nowNanos);
      case Serving _ -> false;
    };
  }

  private void enterState(RecoveryState next) {
    long clock = local.clock.getLastClock();
    checkInvariant(
        state.permitsTransition(next, local.config.isReadReplica()),
        "a recovery can go from " + state + " to " + next,
        clock);
    checkInvariant(
        local.purgeBound.getGeneration().hasIdentity(),
        "a recovery proceeds only on a disk with an identity",
        clock);
    state = next;
  }

  /**
   * No disk proves anything here, so it takes N-W+1 voting streams. Once the entries at their heads
   * are visible, the voters' clocks also cover the rows that the disk already had.
   */
  private boolean tryFollowVoters(long nowNanos) {
    if (countTrustedStreams() < local.config.getRequiredPeerCount()) {
      return false;
    }
    enterState(new Confirming(new ServingDelay(local, peers, nowNanos)));
    votingStartClock = Math.max(local.getSessionClock(), local.getVisibleThrough()) + 1;
    return true;
  }

  private boolean tryEndCatchUp(long nowNanos) {
    quorum.recordUnprovenStreams(nowNanos);
    if (!quorum.holdsEveryCommittedEntry() || !quorum.includesShardData() || lacksMovedRows()) {
      return false;
    }
    recordPossibleLoss(nowNanos);
    startFlushing(nowNanos);
    return true;
  }

  private boolean tryEndForcing(ForcedRecovery attempt, long nowNanos) {
    if (attempt.hasExpired()) {
      LOGGER.warn(
          "FORCERECOVERY is cancelled: a peer has since started with a disk that may be old or empty");
      enterState(new CatchingUp());
      return true;
    }
    if (tryEndCatchUp(nowNanos)) {
      return true;
    }
    if (!attempt.advanceAttempt(quorum.includesShardData(), nowNanos)) {
      return false;
    }
    startFlushing(nowNanos);
    return true;
  }

  private void startFlushing(long nowNanos) {
    enterState(new Flushing(local.clock.advanceClock(nowNanos, 0)));
    local.markDiskComplete();
    commit.requestBatch();
  }

  private boolean tryStartVoting(long caughtUpClock, long nowNanos) {
    if (!commit.isDurableThrough(caughtUpClock)
        || nowNanos < earliestVotingNanos
        || !isIncarnationAccepted()) {
      return false;
    }
    enterState(new Confirming(new ServingDelay(local, peers, nowNanos)));
    local.setState(ReplicaState.VOTING);
    votingStartClock = local.clock.advanceClock(nowNanos, 0);
    replicator.startVoting();
    return true;
  }

  private boolean tryStartServing(ServingDelay delay, long nowNanos) {
    delay.observeWatermarks(nowNanos);
    if (local.getVisibleThrough() < votingStartClock || !delay.tryEndDelay(nowNanos)) {
      return false;
    }
    enterState(new Serving());
    local.setState(ReplicaState.SERVING);
    return true;
  }

  /**
   * Only a recovering replica can replace an incarnation that is too low. At W = N it needs no
   * peer's entries, but it cannot serve without W-1 peers anyway.
   */
  private boolean isIncarnationAccepted() {
    return peers.countPeers(peer -> peer.getStatus() != null)
        >= local.config.getWriteQuorumPeerCount();
  }

  /** A disk that may be old or empty may have been among the W that held the rows of a move. */
  private boolean lacksMovedRows() {
    return !(state instanceof Forcing) && !local.isDiskComplete() && !local.slots.hasAllCopies();
  }

  /**
   * After the loss of W disks, begins a new generation, so that read replicas and moves drop what
   * this recovery may have missed. It has asked every voter. The record is durable, and in every
   * packet, before this replica votes.
   */
  private void recordPossibleLoss(long nowNanos) {
    if (quorum.isShardNew() || !quorum.mayHaveLostWriteQuorum(nowNanos)) {
      return;
    }
    if (local.getVisibleThrough() > 0) {
      LOGGER.warn(
          "This recovery may have given up writes; members that may still hold them are rebuilt");
    }
    local.purgeBound.setState(
        local
            .purgeBound
            .getState()
            .addReadReplicaLoss(local.getVisibleThrough(), local.clock.readClock()));
  }

  /** As {@link #recordPossibleLoss}, for a read replica that was away during the recovery. */
  private void recordLateLoss() {
    long keptClock = local.isVoting() ? diskEvidence.findLateLossClock() : 0;
    if (keptClock != 0) {
      LOGGER.warn("A read replica shows that the voters recovered on old disks, and is rebuilt");
      local.purgeBound.setState(
          local
              .purgeBound
              .getState()
              .addReadReplicaLoss(
                  Math.min(keptClock, local.getVisibleThrough()), local.clock.readClock()));
      commit.requestBatch();
    }
  }

  private int countTrustedStreams() {
    return peers.countPeers(peer -> peer.getTrustedWatermark() != null);
  }

  private String describeCatchUp() {
    if (generations.isShardEmpty()) {
      return local.purgeBound.getGeneration().hasIdentity()
          ? "no voter has the shard's data; restore the *.damaged directories of a voter that was being rebuilt, or start the shard empty with 'cluster init --shard %d --force'"
              .formatted(local.slots.shardIndex)
          : "no voter has the shard's data; create a new cluster with 'cluster init', or start an erased shard empty with 'cluster init --shard %d --force'"
              .formatted(local.slots.shardIndex);
    }
    if (lossAgreement.hasOpposingRecord(local.getNowNanos())) {
      return describeQuorum()
          + "; this voter and a peer have forced recoveries that exclude each other, and only the missing voter can order them. For FORCERECOVERY, send it twice: the first rebuilds this voter from that peer";
    }
    int foreignCount = generations.countForeignVoters();
    return describeQuorum()
        + (foreignCount == 0
            ? ""
            : "; ignoring %d voters whose data is from another 'cluster init'"
                .formatted(foreignCount));
  }

  private String describeQuorum() {
    int voterCount = local.config.replicaCount();
    int requiredCount = local.config.getRequiredPeerCount();
    if (local.config.isReadReplica()) {
      return "caught up from %d of %d voters; needs %d"
          .formatted(countTrustedStreams(), voterCount, requiredCount);
    }
    if (lacksMovedRows() && quorum.holdsEveryCommittedEntry()) {
      return "the rows of slots that moved to this shard";
    }
    if (quorum.countRestoredVoters() > 0) {
      return "caught up from %d of %d peers; needs more, since a voter has paused, or its wall clock lags or has jumped ahead, as after a restored memory snapshot"
          .formatted(quorum.countAskedPeers(), voterCount - 1);
    }
    return "caught up from %d of %d peers; needs %d with a complete disk or else more%s"
        .formatted(
            quorum.countAskedPeers(),
            voterCount - 1,
            local.isDiskComplete() ? requiredCount : Math.min(voterCount - 1, requiredCount + 1),
            local.isDiskComplete() ? "" : "; the local one may be old");
  }
}
