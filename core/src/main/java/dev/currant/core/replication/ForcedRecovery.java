package dev.currant.core.replication;

import dev.currant.core.peer.IncomingStream;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.LossRecord;
import dev.currant.core.time.Times;
import dev.currant.core.wire.StreamIdentity;
import org.jspecify.annotations.Nullable;

/**
 * One {@code FORCERECOVERY}. Each attempt takes a cutoff clock, catches up again on streams that
 * start after it, and proposes to exclude the other voters. Owned by the replica thread.
 */
final class ForcedRecovery {

  private static final int MAX_RETRY_DELAY_MILLIS = 1_000;

  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private final LossAgreement agreement;
  private final long[] initialIncarnations;

  /** One bit per voter that the operator cannot have meant as missing. */
  private int requiredVoterMask;

  private long nextAttemptNanos = Times.DISTANT_PAST;

  /** 0 between attempts. */
  private long cutoffClock;

  private @Nullable LossRecord record;
  private long caughtUpClock;
  private boolean proposed;

  ForcedRecovery(LocalReplica local, PeerSet peers, GroupCommit commit, LossAgreement agreement) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
    this.agreement = agreement;
    this.initialIncarnations = local.incarnations.clone();
    recordReachableVoters(local.getNowNanos());
  }

  /** Without a write quorum, any silent voter can be one that the operator relies on. */
  boolean hasWriteQuorum() {
    return Integer.bitCount(requiredVoterMask) >= local.config.getWriteQuorumPeerCount();
  }

  /** The operator has not accepted the loss of a disk that became unproven after the command. */
  boolean hasExpired() {
    for (Peer peer : peers) {
      StreamIdentity identity = peer.getIncoming().getIdentity();
      if (identity != null
          && !identity.diskComplete()
          && local.incarnations[peer.index] != initialIncarnations[peer.index]) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the asked voters have agreed on this recovery's record.
   *
   * @param hasShardData see {@link RecoveryQuorum#includesShardData}; no voter is excluded without
   *     it
   */
  boolean advanceAttempt(boolean hasShardData, long nowNanos) {
    recordReachableVoters(nowNanos);
    if (proposed && local.purgeBound.getState().loss().equals(record)) {
      return true;
    }
    if (agreement.getProposal().isOpen() || nowNanos < nextAttemptNanos) {
      return false;
    }
    if (proposed) {
      proposed = false;
      record = null;
      cutoffClock = 0;
      // Concurrent attempts of two voters reject each other.
      nextAttemptNanos =
          nowNanos + local.environment.random().nextInt(MAX_RETRY_DELAY_MILLIS) * Times.MILLISECOND;
    } else if (cutoffClock == 0) {
      cutoffClock = local.clock.advanceClock(nowNanos, 0);
    } else if (record == null) {
      prepareRecord(hasShardData, nowNanos);
    } else if (commit.isDurableThrough(caughtUpClock)) {
      agreement.proposeRecord(record);
      proposed = true;
    }
    return false;
  }

  private void recordReachableVoters(long nowNanos) {
    for (Peer peer : peers) {
      requiredVoterMask |= peer.isReachable(nowNanos) ? 1 << peer.index : 0;
    }
  }

  private void prepareRecord(boolean hasShardData, long nowNanos) {
    int unaskedVoterMask = 0;
    for (Peer peer : peers) {
      IncomingStream stream = peer.getIncoming();
      StreamIdentity identity = stream.getIdentity();
      if (identity != null && stream.isSynchronized(local.getVisibleThrough())) {
        if (identity.startClock() <= cutoffClock) {
          // A stream lacks the rows that its sender has fetched since its start.
          stream.markBroken();
        } else if (peer.isReachable(nowNanos)) {
          continue;
        }
      }
      unaskedVoterMask |= 1 << peer.index;
    }
    if (hasShardData && (unaskedVoterMask & requiredVoterMask) == 0) {
      record =
          new LossRecord(
              local.purgeBound.getState().getNextLossSequence(),
              unaskedVoterMask,
              local.getVisibleThrough(),
              cutoffClock);
      caughtUpClock = local.clock.advanceClock(nowNanos, 0);
      commit.requestBatch();
    }
  }
}
