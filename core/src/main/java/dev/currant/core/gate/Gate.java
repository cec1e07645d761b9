package dev.currant.core.gate;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static dev.currant.core.time.Times.DISTANT_PAST;

import dev.currant.core.estimator.Estimator;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.Watermark;

/**
 * Combines the peers' watermarks, and publishes the result to reader threads. Owned by the replica
 * thread, except {@link #getSnapshot}.
 */
public final class Gate {
  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final Estimator estimator;
  private long horizonNanos = DISTANT_PAST;
  private long streamClock;
  private volatile GateSnapshot snapshot;

  public Gate(LocalReplica local, PeerSet peers, EntryTable table, Estimator estimator) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.estimator = estimator;
    this.snapshot = createSnapshot(local.getNowNanos());
  }

  /** Returns the time before which every acknowledged write is visible or pending here. */
  public long getHorizonNanos() {
    return horizonNanos;
  }

  /** Returns the hybrid clock by which every saved entry is visible or pending here. */
  long getStreamClock() {
    return Math.max(streamClock, local.getVisibleThrough());
  }

  GateSnapshot getSnapshot() {
    return snapshot;
  }

  /** Withdraws every claim in local time, after the local clock may have stopped. */
  public void discardHorizon() {
    peers.forEach(peer -> peer.clock.discardOffset());
    horizonNanos = DISTANT_PAST;
    table.advanceAllGates();
    snapshot = createSnapshot(local.getNowNanos());
  }

  /** Must run after rows are installed, and before any vote for a pending entry is sent. */
  public void publishSnapshot(long nowNanos) {
    if (local.isVoting()) {
      horizonNanos =
          Math.max(
              horizonNanos,
              peers.getQuorumValue(peer -> peer.getSafeUntilNanos(nowNanos), DISTANT_FUTURE));
      streamClock =
          Math.max(
              streamClock, peers.getQuorumValue(Gate::getTrustedClock, local.clock.getLastClock()));
      local.raiseVisibleThrough(Math.min(streamClock, table.getLowestPendingVersion() - 1));
    }
    snapshot = createSnapshot(nowNanos);
  }

  private GateSnapshot createSnapshot(long nowNanos) {
    long expectedHorizonNanos = DISTANT_FUTURE;
    long shortestAckDelayNanos = DISTANT_FUTURE;
    for (Peer peer : peers) {
      PeerStatus status = peer.getStatus();
      Watermark watermark = peer.getTrustedWatermark();
      long ackDelayNanos = status == null ? 0 : status.ackDelayNanos();
      long sendNanos =
          watermark == null
              ? DISTANT_PAST
              : peer.convertToEarliest(watermark.sendNanos(), nowNanos);
      expectedHorizonNanos = Math.min(expectedHorizonNanos, sendNanos + ackDelayNanos);
      shortestAckDelayNanos = Math.min(shortestAckDelayNanos, ackDelayNanos);
    }
    long shardOffsetNanos = local.clock.getShardOffsetNanos();
    return new GateSnapshot(
        horizonNanos,
        table.getEarliestGateNanos(),
        expectedHorizonNanos,
        local.getVisibleThrough(),
        peers.getQuorumValue(Gate::getEchoNanos, DISTANT_FUTURE),
        shardOffsetNanos,
        estimator.refreshModel(
            nowNanos, nowNanos + shardOffsetNanos, nowNanos - horizonNanos, shortestAckDelayNanos));
  }

  private static long getTrustedClock(Peer peer) {
    Watermark watermark = peer.getTrustedWatermark();
    return watermark == null ? 0 : watermark.clock();
  }

  private static long getEchoNanos(Peer peer) {
    PeerStatus status = peer.getStatus();
    return status == null ? DISTANT_PAST : status.echoNanos();
  }
}
