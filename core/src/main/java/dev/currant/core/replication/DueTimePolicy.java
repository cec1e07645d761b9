package dev.currant.core.replication;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static dev.currant.core.time.Times.DISTANT_PAST;
import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.due.DueTime;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import dev.currant.core.wire.VoteDeferral;
import java.util.Arrays;

/**
 * Chooses the due times of this replica's writes. Any choice is safe. A read waits if it must
 * assume that a silent voter's vote has made a write take effect, and the other votes have not
 * matured. Owned by the replica thread. See journal/plain-reads-beside-stalls.md.
 */
final class DueTimePolicy {
  /** For a batch, and while voters stall, this much more lead covers a lost packet. */
  private static final long DEGRADED_LEAD_NANOS = 10 * MILLISECOND;

  private static final long MAX_PERIOD_NANOS = 20 * MILLISECOND;

  /** A voter whose watermark is this late has paused, rather than lost a packet. */
  private static final long MIN_PAUSE_NANOS = 15 * MILLISECOND;

  /** For this long after a pause, any voter is expected to pause. */
  private static final long PAUSE_MEMORY_NANOS = 5 * Times.SECOND;

  /**
   * A vote may be this late beside a silent voter before reads wait for it. A write waits as long
   * if it needs the vote of the voter that was silent.
   */
  private static final long MAX_DEFERRAL_NANOS = 250 * MILLISECOND;

  private final LocalReplica local;
  private final PeerSet peers;

  /** By voter. A watermark that is not convertible for a moment does not lower it. */
  private final long[] latestSafeUntilNanos;

  private long lastPauseNanos = DISTANT_PAST;

  DueTimePolicy(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
    this.latestSafeUntilNanos = new long[local.config.replicaCount()];
    Arrays.fill(latestSafeUntilNanos, DISTANT_PAST);
  }

  /** Writers wait longer than their votes need only while some member has reads without a token. */
  void chooseDueTime(DueTime dueTime, Payload payload, long maturityNanos, long nowNanos) {
    boolean hasReaders = local.recentVersions.hasTokenlessReads(nowNanos);
    boolean isBusy = false;
    for (Peer peer : peers.getAllPeers()) {
      hasReaders |= peer.hasTokenlessReads() && peer.isReachable(nowNanos);
      isBusy |= peer.getExcessMarginNanos() > 0 && peer.isReachable(nowNanos);
    }
    int absentMask = 0;
    boolean hasLateWatermark = false;
    for (Peer peer : peers) {
      long safeUntilNanos = peer.promises.getBaseSafeUntilNanos(nowNanos);
      latestSafeUntilNanos[peer.index] = Math.max(latestSafeUntilNanos[peer.index], safeUntilNanos);
      if (hasReaders ? !peer.isReachableVoter(nowNanos) : peer.isSuspectedVoter(nowNanos)) {
        absentMask |= 1 << peer.index;
      }
      hasLateWatermark |= safeUntilNanos < nowNanos;
      if (hasReaders && safeUntilNanos < nowNanos - MIN_PAUSE_NANOS) {
        lastPauseNanos = nowNanos;
      }
    }
    boolean expectsPause = hasReaders && lastPauseNanos > nowNanos - PAUSE_MEMORY_NANOS;
    VoteDeferral deferral = hasReaders ? chooseDeferral(nowNanos) : VoteDeferral.NONE;
    boolean isDegraded = hasLateWatermark || expectsPause || payload instanceof EntryBatch;
    long marginNanos =
        local.batchIntervalNanos + (hasReaders && isDegraded ? DEGRADED_LEAD_NANOS : 0);
    long leadNanos = predictLeadNanos(deferral.voterMask() | absentMask, expectsPause, marginNanos);
    long dueNanos = Math.max(maturityNanos, nowNanos + leadNanos);
    if (hasReaders && !isBusy) {
      dueNanos = alignDueTime(dueNanos);
    }
    dueTime.setDeferral(limitDeferral(deferral, dueNanos - nowNanos));
    dueTime.narrowBounds(dueNanos, dueNanos);
  }

  /**
   * Defers the voters that have been silent for longer than the W-1 others, by that difference. If
   * one returns and another stalls, reads wait for the deferral, and short stalls end soon.
   */
  private VoteDeferral chooseDeferral(long nowNanos) {
    long quorumNanos =
        peers.getRankedValue(
            peer -> Math.min(nowNanos, latestSafeUntilNanos[peer.index]),
            local.config.getWriteQuorumPeerCount());
    int voterMask = 0;
    long delayNanos = MAX_DEFERRAL_NANOS;
    for (Peer peer : peers) {
      long silenceNanos = quorumNanos - latestSafeUntilNanos[peer.index];
      if (silenceNanos > MIN_PAUSE_NANOS) {
        voterMask |= 1 << peer.index;
        delayNanos = Math.min(delayNanos, silenceNanos);
      }
    }
    return new VoteDeferral(voterMask, (int) (delayNanos / MILLISECOND));
  }

  /** Copies without the due time wait one hold, which must cover the lead and the deferral. */
  private VoteDeferral limitDeferral(VoteDeferral deferral, long leadNanos) {
    long maxDelayMillis = (local.config.maxHoldNanos() - leadNanos) / MILLISECOND;
    return deferral.voterMask() != 0
            && maxDelayMillis > 0
            && local.environment.featureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)
        ? new VoteDeferral(
            deferral.voterMask(), (int) Math.min(deferral.delayMillis(), maxDelayMillis))
        : VoteDeferral.NONE;
  }

  /**
   * Rounds up to a multiple of two to four flush intervals in the shard's time. Reads wait only
   * around a due time, so fewer wait if all coordinators share few due times. The period is a power
   * of two, so that coordinators with different intervals still share them.
   */
  private long alignDueTime(long dueNanos) {
    long periodNanos = Long.highestOneBit(Math.min(4 * local.batchIntervalNanos, MAX_PERIOD_NANOS));
    return dueNanos + Math.floorMod(-dueNanos - local.clock.getShardOffsetNanos(), periodNanos);
  }

  /**
   * Predicts how long W-1 peers' votes for an entry that is sent now take to arrive and mature, or
   * W peers' if one of them may pause and as many are live.
   */
  private long predictLeadNanos(int excludedMask, boolean expectsPause, long marginNanos) {
    int peerCount = local.config.getWriteQuorumPeerCount();
    long leadNanos =
        expectsPause ? findRankedLeadNanos(peerCount + 1, excludedMask) : DISTANT_FUTURE;
    if (leadNanos == DISTANT_FUTURE) {
      leadNanos = findRankedLeadNanos(peerCount, excludedMask);
    }
    return leadNanos == DISTANT_FUTURE
        ? 0
        : Math.min(leadNanos + marginNanos, local.config.maxHoldNanos());
  }

  private long findRankedLeadNanos(int peerCount, int excludedMask) {
    return -peers.getRankedValue(
        peer ->
            (excludedMask & (1 << peer.index)) != 0
                ? -DISTANT_FUTURE
                : -peer.getRoundTripNanos() / 2 - peer.getPromisedHoldNanos(),
        peerCount);
  }
}
