package dev.currant.core.peer;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.time.DeadlineClock;
import dev.currant.core.time.DeadlineClock.WallOffsets;
import dev.currant.core.time.Times;
import dev.currant.core.time.WindowedMaximum;
import dev.currant.core.wire.DeadlineClockReport;
import dev.currant.core.wire.PeerStatus;
import java.util.Arrays;

/**
 * Moves the shard's time toward the latest time that a majority of the replicas' wall clocks have
 * reached. The shard's time cannot step back, so no single clock may move it ahead. See
 * journal/clocks-and-versions.md. Also gives that time to the deadline clock. Owned by the replica
 * thread.
 */
public final class WallClockQuorum {
  private static final long AGREEMENT_NANOS = Times.SECOND;
  private static final long UPDATE_INTERVAL_NANOS = 10 * Times.MILLISECOND;
  private static final long NO_OFFSET = Long.MIN_VALUE;

  private final LocalReplica local;
  private final PeerSet peers;

  // For each voter: bounds and an estimate of its wall time minus the local monotonic time.
  private final long[] lowestOffsets;
  private final long[] highestOffsets;
  private final long[] estimatedOffsets;

  /** As {@link #highestOffsets}, but the estimate while a stall has suspended a link's offset. */
  private final long[] latestOffsets;

  /** One bit per voter whose link this process has measured. */
  private int measuredVoterMask;

  /** The deadline clock of a peer that served during this start, minus the local monotonic time. */
  private long peerUnixOffset = NO_OFFSET;

  /** An estimate of the highest shard time of another voter, minus the local monotonic time. */
  private long peerShardOffset = Times.DISTANT_PAST;

  /** Until a majority has agreed, the time may lack the shard's downtime, and steps forward. */
  private boolean isStepping = true;

  /**
   * The upper bound of the majority's time when it first agreed. Until the links are measured, the
   * target lacks their delay, so later steps go up to this offset.
   */
  private long maxStepOffset = Long.MAX_VALUE;

  private long nextUpdateNanos = Times.DISTANT_PAST;

  public WallClockQuorum(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
    this.lowestOffsets = new long[local.config.replicaCount()];
    this.highestOffsets = new long[local.config.replicaCount()];
    this.estimatedOffsets = new long[local.config.replicaCount()];
    this.latestOffsets = new long[local.config.replicaCount()];
  }

  /** A read replica takes the shard's time from the voters, and not from their wall clocks. */
  public void adjustClocks(long nowNanos) {
    boolean awaitsAgreement = maxStepOffset == Long.MAX_VALUE && !local.config.isReadReplica();
    if (!awaitsAgreement && nowNanos < nextUpdateNanos) {
      return;
    }
    nextUpdateNanos = nowNanos + UPDATE_INTERVAL_NANOS;
    if (local.config.isReadReplica()) {
      limitToVoterTime(nowNanos);
    }
    int majorityCount = local.config.replicaCount() / 2 + 1;
    int knownCount = collectSortedOffsets(nowNanos);
    if (knownCount >= majorityCount) {
      adjustDeadlineClock(knownCount, majorityCount);
      if (!local.config.isReadReplica()) {
        adjustShardTime(knownCount - majorityCount, majorityCount, nowNanos);
      }
    }
    local.deadlineClock.recordHistory(nowNanos);
  }

  private void adjustDeadlineClock(int knownCount, int majorityCount) {
    int majorityIndex = knownCount - majorityCount;
    WallOffsets bounds =
        new WallOffsets(lowestOffsets[majorityIndex], highestOffsets[majorityCount - 1]);
    WallOffsets estimates =
        new WallOffsets(estimatedOffsets[majorityIndex], estimatedOffsets[majorityCount - 1]);
    boolean isRecovering = local.getState() == ReplicaState.RECOVERING;
    DeadlineClock clock = local.deadlineClock;
    clock.setPeerShardOffset(peerShardOffset);
    clock.setHighestWallOffset(latestOffsets[majorityIndex]);
    if (peerUnixOffset != NO_OFFSET && isRecovering) {
      clock.stepToward(peerUnixOffset, estimates);
    } else if (clock.isResolved()
        || bounds.isNarrow()
        || (knownCount == local.config.replicaCount() && !isRecovering)) {
      clock.adjustToWallClocks(bounds, estimates);
    } else {
      clock.setUnresolvedRange(estimates);
    }
  }

  private void adjustShardTime(int majorityIndex, int majorityCount, long nowNanos) {
    // A peer's bound lacks the clock error, so the local clock is preferred while it agrees.
    long localOffset = local.clock.getWallOffsetNanos();
    long targetOffset = lowestOffsets[majorityIndex];
    if (localOffset <= targetOffset + 2 * local.config.clockErrorNanos()) {
      targetOffset = Math.max(targetOffset, localOffset);
    }
    local.clock.setTargetOffset(targetOffset);
    if (!isStepping) {
      return;
    }

    local.clock.raiseShardOffset(Math.min(targetOffset, maxStepOffset));
    for (int index = 0; index <= majorityIndex; index++) {
      if (lowestOffsets[index + majorityCount - 1] - lowestOffsets[index] < AGREEMENT_NANOS) {
        if (maxStepOffset == Long.MAX_VALUE) {
          maxStepOffset = highestOffsets[majorityCount - 1];
        }
        isStepping = 1 + peers.countPeers(peer -> peer.clock.hasOffset(nowNanos)) < majorityCount;
      }
    }
  }

  /**
   * The voters' packets only raise a read replica's shard time. Without this limit, it would keep
   * the gain of its own oscillator, and any lead that the voters have lost.
   */
  private void limitToVoterTime(long nowNanos) {
    long highestOffset = NO_OFFSET;
    for (Peer peer : peers) {
      PeerStatus status = peer.getStatus();
      long sample = peer.clock.getReport(nowNanos);
      if (status != null && peer.isReachableVoter(nowNanos) && sample != WindowedMaximum.EMPTY) {
        if (!peer.clock.hasOffset(nowNanos)) {
          return;
        }
        highestOffset =
            Math.max(
                highestOffset,
                status.shardOffsetNanos()
                    + Math.max(sample, peer.clock.getHighestOffset(nowNanos)));
      }
    }
    if (highestOffset != NO_OFFSET) {
      local.clock.lowerShardOffset(highestOffset);
    }
  }

  /** Returns the number of voters whose wall clock is known. */
  private int collectSortedOffsets(long nowNanos) {
    long localOffset = local.clock.getWallOffsetNanos();
    peerUnixOffset = NO_OFFSET;
    peerShardOffset = Times.DISTANT_PAST;
    int knownCount = 0;
    if (!local.config.isReadReplica()) {
      lowestOffsets[0] = localOffset;
      highestOffsets[0] = localOffset;
      estimatedOffsets[0] = localOffset;
      latestOffsets[0] = localOffset;
      knownCount++;
    }
    for (Peer peer : peers) {
      PeerStatus status = peer.getStatus();
      long sample = peer.clock.getReport(nowNanos);
      if (status != null && sample != WindowedMaximum.EMPTY) {
        long lowest = status.wallOffsetNanos() + peer.clock.raiseToLowestOffset(sample, nowNanos);
        long highest =
            Math.max(
                lowest,
                status.wallOffsetNanos() + computeHighestOffset(peer, status, sample, nowNanos));
        lowestOffsets[knownCount] = lowest;
        highestOffsets[knownCount] = highest;
        // Wall clocks usually agree, and links are usually symmetric.
        estimatedOffsets[knownCount] =
            lowest <= localOffset && localOffset <= highest
                ? localOffset
                : lowest + Math.min(highest - lowest, peer.getRoundTripNanos()) / 2;
        boolean hasOffset = peer.clock.hasOffset(nowNanos);
        boolean isSuspended = !hasOffset && (measuredVoterMask & (1 << peer.index)) != 0;
        latestOffsets[knownCount] = isSuspended ? estimatedOffsets[knownCount] : highest;
        measuredVoterMask |= hasOffset ? 1 << peer.index : 0;
        if (status.voting()) {
          long wallLeadNanos = status.wallOffsetNanos() - status.shardOffsetNanos();
          // The estimate takes the lag of a peer's wall clock for a lead of its shard time.
          long wallOffset = hasOffset ? lowest : estimatedOffsets[knownCount];
          peerShardOffset = Math.max(peerShardOffset, wallOffset - wallLeadNanos);
        }
        DeadlineClockReport report = peer.getDeadlineClockReport();
        if (report != null) {
          peerUnixOffset = estimatedOffsets[knownCount] - report.wallLeadNanos();
        }
        knownCount++;
      }
    }
    Arrays.sort(lowestOffsets, 0, knownCount);
    Arrays.sort(highestOffsets, 0, knownCount);
    Arrays.sort(estimatedOffsets, 0, knownCount);
    Arrays.sort(latestOffsets, 0, knownCount);
    return knownCount;
  }

  /** Returns an upper bound of the peer's monotonic time minus the local one. */
  private long computeHighestOffset(Peer peer, PeerStatus status, long sample, long nowNanos) {
    if (peer.clock.hasOffset(nowNanos)) {
      return peer.clock.getHighestOffset(nowNanos);
    }
    // The echoed packet arrived after it was sent. Without one, the link's delay is a guess.
    return status.echoSample() == WindowedMaximum.EMPTY
        ? sample + local.config.maxHoldNanos()
        : Times.computeMaxDrift(nowNanos - status.echoNanos()) - status.echoSample();
  }
}
