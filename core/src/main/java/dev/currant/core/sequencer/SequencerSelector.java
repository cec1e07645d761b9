package dev.currant.core.sequencer;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.GroupCommit;
import dev.currant.core.replication.WriteCoordinator;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.time.Times;
import dev.currant.core.wire.SequencerStatus;
import dev.currant.core.wire.Watermark;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Selects the sequencer: the live voter that reports the lowest cost. A voter's cost is the sum of
 * its round trips, plus penalties. So a voter with all its links takes over from one with a cut
 * link. Voters may disagree, which only costs retries. Owned by the replica thread.
 */
public final class SequencerSelector {
  private static final long CUT_LINK_PENALTY_NANOS = 10 * SECOND;
  private static final long DEGRADED_PENALTY_NANOS = 100 * SECOND;
  private static final long NO_QUORUM_PENALTY_NANOS = 1_000 * SECOND;
  private static final long CUT_MARGIN_NANOS = 30 * MILLISECOND;

  /** An update waits for two of the sequencer's flushes, and each for the one before it. */
  private static final long MAX_HEALTHY_FLUSH_NANOS = 100 * MILLISECOND;

  /** A cost is reported anew once it differs by this, plus a share of the round trips. */
  private static final long MIN_COST_CHANGE_NANOS = 2 * MILLISECOND;

  private static final int COST_CHANGES_PER_ROUND_TRIP = 64;
  private static final int MAX_REPORT_COUNT = 64;

  private static final class VoterState {
    /** The reports whose watermark the stream has not reached. */
    final ArrayDeque<SequencerStatus> reports = new ArrayDeque<>();

    long incarnation;
    long statusSendNanos;
    long costNanos = Times.DISTANT_FUTURE;
    long sentClock;
    boolean hasUnsentResult;
    int livePeerMask;
    long lastLiveNanos = Times.DISTANT_PAST;

    /** Since when the voter's reports have lacked this one, or the distant future. */
    long lossReportNanos = Times.DISTANT_FUTURE;
  }

  private final LocalReplica local;
  private final PeerSet peers;
  private final WriteCoordinator writes;
  private final GroupCommit commit;
  private final List<VoterState> voters;
  private LongSupplier unsentVersionSupplier = () -> Long.MAX_VALUE;
  private long localCostNanos = Times.DISTANT_FUTURE;

  /** Whether a live peer still hears a voter that this one has lost. */
  private boolean hasCutLink;

  public SequencerSelector(
      LocalReplica local, PeerSet peers, WriteCoordinator writes, GroupCommit commit) {
    this.local = local;
    this.peers = peers;
    this.writes = writes;
    this.commit = commit;
    this.voters = Stream.generate(VoterState::new).limit(local.config.replicaCount()).toList();
  }

  /** Returns one bit for each voter to which {@code peer} has just lost its link. */
  public int receiveStatus(Peer peer, SequencerStatus status) {
    long sendNanos = status.sendNanos();
    VoterState voter = voters.get(peer.index);
    if (voter.incarnation != local.incarnations[peer.index]) {
      voter.incarnation = local.incarnations[peer.index];
      voter.reports.clear();
    } else if (sendNanos <= voter.statusSendNanos) {
      return 0;
    }
    voter.statusSendNanos = sendNanos;
    voter.costNanos = status.costNanos();
    int lostPeerMask = voter.livePeerMask & ~status.livePeerMask();
    voter.livePeerMask = status.livePeerMask();
    voter.lossReportNanos =
        (voter.livePeerMask & (1 << local.config.replicaIndex())) == 0
            ? Math.min(voter.lossReportNanos, local.getNowNanos())
            : Times.DISTANT_FUTURE;
    adoptReachedReports(peer, voter);
    if (voter.reports.size() == MAX_REPORT_COUNT) {
      voter.reports.removeLast();
    }
    voter.reports.add(status);
    return lostPeerMask;
  }

  /** {@code supplier} returns the lowest version whose result may still enter the streams. */
  void setUnsentVersionSupplier(LongSupplier supplier) {
    unsentVersionSupplier = supplier;
  }

  public SequencerStatus createStatus(long sentClock, long nowNanos) {
    long roundTripsNanos = 0;
    int livePeerMask = 0;
    int heardByPeersMask = 0;
    int linkedPeerMask = 0;
    for (Peer peer : peers) {
      roundTripsNanos += peer.getRoundTripNanos();
      livePeerMask |= isLive(peer, nowNanos) ? 1 << peer.index : 0;
      if (isLinked(peer, nowNanos)) {
        linkedPeerMask |= 1 << peer.index;
        heardByPeersMask |= voters.get(peer.index).livePeerMask;
        voters.get(peer.index).lastLiveNanos = nowNanos;
      }
    }
    long penaltyNanos = computePenaltyNanos(linkedPeerMask, heardByPeersMask, nowNanos);
    if (Math.abs(penaltyNanos + roundTripsNanos - localCostNanos)
        > MIN_COST_CHANGE_NANOS + roundTripsNanos / COST_CHANGES_PER_ROUND_TRIP) {
      localCostNanos = penaltyNanos + roundTripsNanos;
    }
    long unsentVersion =
        Math.min(unsentVersionSupplier.getAsLong(), writes.getLowestConditionalBeforeClock());
    // A lower clock says the same without the flag, but delays all batches of a second sequencer.
    long clock =
        local.environment.featureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)
            ? sentClock
            : Math.min(sentClock, unsentVersion - 1);
    return new SequencerStatus(
        nowNanos, localCostNanos, livePeerMask, clock, unsentVersion <= clock);
  }

  /**
   * A dead voter costs nothing, or the sequencer would change while the others notice it in turn.
   */
  private long computePenaltyNanos(int linkedPeerMask, int heardByPeersMask, long nowNanos) {
    long penaltyNanos =
        1 + Integer.bitCount(linkedPeerMask) < local.config.writeQuorum()
            ? NO_QUORUM_PENALTY_NANOS
            : 0;
    if (local.getState() != ReplicaState.SERVING
        || !local.slots.hasAllCopies()
        || hasSlowDisk(nowNanos)) {
      penaltyNanos += DEGRADED_PENALTY_NANOS;
    }
    hasCutLink = false;
    for (Peer peer : peers) {
      if ((heardByPeersMask & ~linkedPeerMask & (1 << peer.index)) != 0
          && nowNanos - voters.get(peer.index).lastLiveNanos
              > peers.getLongestRoundTripNanos(nowNanos) + CUT_MARGIN_NANOS) {
        penaltyNanos += CUT_LINK_PENALTY_NANOS;
        hasCutLink = true;
      }
    }
    return penaltyNanos;
  }

  /** Returns whether this voter has a slow disk or a cut link, and selects another sequencer. */
  boolean hasYieldedForFault(long nowNanos) {
    return (hasCutLink || hasSlowDisk(nowNanos))
        && selectSequencer(nowNanos) != local.config.replicaIndex();
  }

  private boolean hasSlowDisk(long nowNanos) {
    return commit.getRecentFlushNanos(nowNanos) > MAX_HEALTHY_FLUSH_NANOS;
  }

  /** Returns the sequencer's replica index. Call it on a voter only. */
  public int selectSequencer(long nowNanos) {
    int sequencerIndex = local.config.replicaIndex();
    long lowestCostNanos = localCostNanos;
    for (Peer peer : peers) {
      long costNanos = voters.get(peer.index).costNanos;
      if (isLinked(peer, nowNanos)
          && (costNanos < lowestCostNanos
              || (costNanos == lowestCostNanos && peer.index < sequencerIndex))) {
        sequencerIndex = peer.index;
        lowestCostNanos = costNanos;
      }
    }
    return sequencerIndex;
  }

  /** Returns whether {@code peer} is live, and reports that it has no link to another voter. */
  boolean lacksLink(Peer peer, int voterIndex, long nowNanos) {
    return peer.index != voterIndex
        && (voters.get(peer.index).livePeerMask & (1 << voterIndex)) == 0
        && isLive(peer, nowNanos);
  }

  /** Returns a clock up to which this replica has the writes of all live peers. */
  long getReceivedClock(long nowNanos) {
    long clock = Long.MAX_VALUE;
    for (Peer peer : peers) {
      if (isLive(peer, nowNanos)) {
        VoterState voter = voters.get(peer.index);
        adoptReachedReports(peer, voter);
        clock = Math.min(clock, voter.sentClock);
      }
    }
    return clock;
  }

  /**
   * Returns whether this replica has every write and result of all voters up to {@code version}. A
   * peer that is not live may have logged one that it never sent.
   */
  boolean hasAllEntriesThrough(long version, long nowNanos) {
    for (Peer peer : peers) {
      VoterState voter = voters.get(peer.index);
      adoptReachedReports(peer, voter);
      if (!isLive(peer, nowNanos) || voter.sentClock < version || voter.hasUnsentResult) {
        return false;
      }
    }
    return version < writes.getLowestConditionalBeforeClock();
  }

  /**
   * Returns whether {@code peer} is live, and the link to it works too. After a stall of this
   * voter, the peer reports it as lost for one more round trip.
   */
  boolean isLinked(Peer peer, long nowNanos) {
    return isLive(peer, nowNanos)
        && nowNanos - peer.getRoundTripNanos() - CUT_MARGIN_NANOS
            < voters.get(peer.index).lossReportNanos;
  }

  static boolean isLive(Peer peer, long nowNanos) {
    return peer.hasRecentEcho(nowNanos)
        && peer.getTrustedWatermark() != null
        && peer.getOutgoing() != null;
  }

  private static void adoptReachedReports(Peer peer, VoterState voter) {
    Watermark watermark = peer.getIncoming().getWatermark();
    while (watermark != null
        && !voter.reports.isEmpty()
        && voter.reports.element().sendNanos() <= watermark.sendNanos()) {
      SequencerStatus report = voter.reports.remove();
      voter.sentClock = report.sentClock();
      voter.hasUnsentResult = report.hasUnsentResult();
    }
  }
}
