package dev.currant.core.gate;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static dev.currant.core.time.Times.DISTANT_PAST;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.estimator.Estimator;
import dev.currant.core.estimator.Forecaster;
import dev.currant.core.expiry.ExpiryPromiser;
import dev.currant.core.hold.HeldKeys;
import dev.currant.core.lease.LeaseSnapshot;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.replication.SessionBound;
import dev.currant.core.spi.Payload;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Combines the peers' watermarks, and publishes the result to reader threads. Owned by the replica
 * thread, except {@link #getSnapshot}.
 */
public final class Gate {
  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final Estimator estimator;
  private final LongUnaryOperator roundTripSource;
  private final ClockConfirmation clockConfirmation;
  private final SessionBound sessionBound;
  private final DueClockUpdater dueClockUpdater;
  final Forecaster forecaster;
  final HeldKeys heldKeys;
  final ExpiryClock expiryClock;
  final Reachability reachability;
  private long horizonNanos = DISTANT_PAST;
  private long baseHorizonNanos = DISTANT_PAST;
  private long streamClock;
  private long holdSequence;
  private volatile GateSnapshot snapshot;

  public Gate(
      LocalReplica local,
      PeerSet peers,
      EntryTable table,
      Estimator estimator,
      HeldKeys heldKeys,
      ExpiryPromiser promiser) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.estimator = estimator;
    this.forecaster =
        new Forecaster(
            (keyBuffer, keyOffset, keyLength, row) ->
                local.environment.rowStore().readCachedRow(keyBuffer, keyOffset, keyLength, row),
            local.environment.calibrationStore());
    this.roundTripSource = peers::getLiveRoundTripNanos;
    this.clockConfirmation =
        new ClockConfirmation(peers, table.readReplicaGates, local.recentVersions.clock, local);
    this.sessionBound = new SessionBound(local, peers, table);
    this.dueClockUpdater =
        new DueClockUpdater(local.recentVersions.clock, peers, local.config.replicaCount());
    this.heldKeys = heldKeys;
    this.expiryClock = new ExpiryClock(local, peers, promiser);
    this.reachability = new Reachability(local, peers);
    this.snapshot = createSnapshot(local.getNowNanos());
  }

  /** Returns the time before which every acknowledged write is visible or pending here. */
  public long getHorizonNanos() {
    return horizonNanos;
  }

  /** Returns the hybrid clock by which every committed entry is visible or pending here. */
  long getStreamClock() {
    return Math.max(streamClock, local.getVisibleThrough());
  }

  /**
   * Returns the time before which every committed entry is visible or pending here, by causality
   * alone: N-W streams are applied up to a point after their senders heard from this replica. That
   * is a quorum read of every key at once.
   */
  public long getCausalHorizonNanos() {
    return peers.getQuorumValue(Gate::getTrustedEchoNanos, DISTANT_FUTURE);
  }

  /** Thread-safe. */
  public boolean answersBeforeServing() {
    return reachability.answersBeforeServing();
  }

  GateSnapshot getSnapshot() {
    return snapshot;
  }

  /** Withdraws every claim in local time, after the local clock may have stopped. */
  public void discardHorizon() {
    long nowNanos = local.getNowNanos();
    peers.forEach(peer -> peer.clock.suspendOffset(nowNanos));
    dueClockUpdater.recordClockStop();

    horizonNanos = DISTANT_PAST;
    baseHorizonNanos = DISTANT_PAST;
    table.setUnvotedGateNanos(DISTANT_PAST, DISTANT_PAST);
    peers.forEach(peer -> table.setSafeUntilNanos(peer.index, DISTANT_PAST));
    if (local.config.isReadReplica()) {
      table.readReplicaGates.withdrawGates();
    } else {
      table.advanceAllGates();
    }
    snapshot = createSnapshot(nowNanos);
  }

  /** An earlier snapshot stays right, so the time of this call affects only how many reads wait. */
  public void publishSnapshot(long nowNanos) {
    local.recentVersions.removeSettledVersions(nowNanos);
    expiryClock.updateBounds(nowNanos);
    reachability.updateState(nowNanos);
    if (local.getState() == ReplicaState.SERVING) {
      local.commitClocks.addCheckpointIfDue(nowNanos);
    } else if (local.getState() == ReplicaState.RECOVERING) {
      local.commitClocks.restoreCheckpoint();
    }
    if (local.config.usesDueTimes()) {
      dueClockUpdater.updateClock(nowNanos);
      table.updateEarliestDueTime(local.recentVersions.clock.convertToContinuous(nowNanos));
    }

    if (local.config.isReadReplica()) {
      table.readReplicaGates.updateGates(peers, nowNanos);
    }
    if (local.isVoting() || local.config.isReadReplica()) {
      horizonNanos =
          Math.max(
              horizonNanos,
              peers.getQuorumValue(
                  peer -> peer.promises.getSafeUntilNanos(nowNanos), DISTANT_FUTURE));
      baseHorizonNanos =
          Math.max(
              baseHorizonNanos,
              peers.getQuorumValue(
                  peer -> peer.promises.getBaseSafeUntilNanos(nowNanos), DISTANT_FUTURE));
      streamClock = Math.max(streamClock, peers.getStreamClock());
      // At W = N the stream clock is the local one, and this disk can return after a wipe.
      long lastingClock =
          local.config.getRequiredPeerCount() == 0
              ? Math.min(streamClock, peers.getReachedClock())
              : streamClock;
      local.raiseVisibleThrough(Math.min(lastingClock, table.getLowestPendingStamp() - 1));
      sessionBound.updateBound(streamClock);
      updateUnvotedGates(nowNanos);
      holdSequence = Math.max(holdSequence, findConfirmedHoldSequence(nowNanos));
      clockConfirmation.updateConfirmation(horizonNanos, holdSequence, nowNanos);
    } else if (peers.isFirstBoot() && !local.slots.isAddedShard) {
      estimator.getErrorBudget().markFirstBoot();
    }
    snapshot = createSnapshot(nowNanos);
    forecaster.updateForecast(
        nowNanos, nowNanos + snapshot.shardOffsetNanos(), snapshot.getHorizonClock());
    if (holdSequence != 0) {
      heldKeys.confirmRequests(holdSequence);
    }
  }

  private void updateUnvotedGates(long nowNanos) {
    long earliestNanos = DISTANT_FUTURE;
    long earliestBaseNanos = DISTANT_FUTURE;
    for (Peer peer : peers) {
      long baseNanos = peer.promises.getBaseSafeUntilNanos(nowNanos);
      table.setSafeUntilNanos(peer.index, baseNanos);
      earliestBaseNanos = Math.min(earliestBaseNanos, baseNanos);
      earliestNanos = Math.min(earliestNanos, peer.promises.getSafeUntilNanos(nowNanos));
    }
    if (!local.config.isReadReplica()) {
      table.setSafeUntilNanos(local.config.replicaIndex(), DISTANT_FUTURE);
    }
    table.setUnvotedGateNanos(earliestNanos, earliestBaseNanos);
  }

  /** Waits for every live peer, so that held keys keep all their streams to rely on. */
  private long findConfirmedHoldSequence(long nowNanos) {
    long lowestSequence = Long.MAX_VALUE;
    for (Peer peer : peers) {
      Watermark watermark = peer.getTrustedWatermark();
      if (watermark != null && peer.isReachable(nowNanos)) {
        lowestSequence = Math.min(lowestSequence, watermark.promise().holdSequence());
      }
    }
    return lowestSequence == Long.MAX_VALUE ? 0 : lowestSequence;
  }

  private long computeHeldHorizon(long nowNanos) {
    return holdSequence == 0
        ? horizonNanos
        : Math.max(
            horizonNanos,
            peers.getQuorumValue(
                peer -> peer.promises.getHeldSafeUntilNanos(holdSequence, nowNanos),
                DISTANT_FUTURE));
  }

  private GateSnapshot createSnapshot(long nowNanos) {
    long expectedHorizonNanos = DISTANT_FUTURE;
    for (Peer peer : peers) {
      PeerStatus status = peer.getStatus();
      Watermark watermark = peer.getTrustedWatermark();
      long ackDelayNanos = status == null ? 0 : status.ackDelayNanos();
      long sendNanos =
          watermark == null
              ? DISTANT_PAST
              : peer.promises.convertToEarliest(watermark.sendNanos(), nowNanos);
      expectedHorizonNanos = Math.min(expectedHorizonNanos, sendNanos + ackDelayNanos);
    }
    long shardOffsetNanos = local.clock.getShardOffsetNanos();

    return new GateSnapshot(
        horizonNanos,
        local.config.usesDueTimes() ? baseHorizonNanos : DISTANT_FUTURE,
        computeHeldHorizon(nowNanos),
        heldKeys.isWholeShardHeld(holdSequence),
        table.getEarliestGateNanos(),
        expectedHorizonNanos,
        getCausalHorizonNanos(),
        sessionBound.getCoveredClock(),
        getStreamClock(),
        clockConfirmation.createSnapshot(nowNanos),
        shardOffsetNanos,
        estimator.refreshModel(nowNanos, nowNanos + shardOffsetNanos, roundTripSource),
        createLease(nowNanos));
  }

  /** A pending entry shortens the lease by up to half; beyond that, its key is excluded instead. */
  private LeaseSnapshot createLease(long nowNanos) {
    long endNanos = Math.min(horizonNanos, nowNanos + local.leases.getLeaseNanos(nowNanos));
    if (endNanos <= nowNanos || local.getState() != ReplicaState.SERVING) {
      return local.leases.withholdLease();
    }
    List<Payload> excludedPayloads = new ArrayList<>();
    long gateNanos =
        table.findEarliestGateFrom(nowNanos + (endNanos - nowNanos) / 2, excludedPayloads);
    return local.leases.extendLease(Math.min(endNanos, gateNanos), excludedPayloads);
  }

  private static long getTrustedEchoNanos(Peer peer) {
    Watermark watermark = peer.getTrustedWatermark();
    return watermark == null ? DISTANT_PAST : watermark.echoNanos();
  }
}
