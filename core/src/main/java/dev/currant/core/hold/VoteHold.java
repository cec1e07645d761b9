package dev.currant.core.hold;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.AckHold;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RequestedHolds;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.DecayingRate;
import dev.currant.core.time.Times;
import dev.currant.core.wire.HoldPromise;
import dev.currant.core.wire.PeerStatus;
import dev.currant.protocol.Versions;
import java.util.Arrays;

/**
 * The holds that this replica promises for its votes, and the maturity that keeps them. A vote
 * matures no earlier than the last {@code safe_until} announced, for its key, to any peer but the
 * entry's coordinator. Owned by the replica thread.
 */
public final class VoteHold {
  /**
   * No vote matures this soon after a start, even if the previous incarnation had a longer {@code
   * max_hold_ms}. A write with the default deadline can wait this long.
   */
  public static final long START_HOLD_NANOS = 500 * MILLISECOND;

  public final ReadReplicaHold readReplicas;

  private final LocalReplica local;
  private final PeerSet peers;
  private final HoldPromise[] promises;

  /** For each peer, the keys that its promise's {@code heldSafeUntilNanos} covers. */
  private final RequestedHolds[] promisedKeys;

  /** The previous incarnation's promises have all expired by this time. */
  private final long inheritedSafeUntil;

  private final SurgeDetector surgeDetector = new SurgeDetector();
  private final DecayingRate voteLoad = new DecayingRate(250 * MILLISECOND);

  public VoteHold(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
    this.promises = new HoldPromise[local.config.replicaCount()];
    this.promisedKeys = new RequestedHolds[promises.length];
    Arrays.fill(promises, new HoldPromise(Times.DISTANT_PAST, Times.DISTANT_PAST, 0));
    Arrays.fill(promisedKeys, new RequestedHolds());
    this.inheritedSafeUntil =
        local.getNowNanos() + Math.max(local.config.maxHoldNanos(), START_HOLD_NANOS);
    this.readReplicas = new ReadReplicaHold(local, peers, inheritedSafeUntil);
  }

  /**
   * Makes and records the promises of a heartbeat to {@code peer}.
   *
   * @param extensionNanos how much later than usual the next heartbeat may be sent
   */
  public HoldPromise announcePromise(Peer peer, long extensionNanos, long nowNanos) {
    HoldPromise promise = updatePromise(peer, extensionNanos, nowNanos);
    local.recentInstalls.recordOwnHold(
        Math.max(0, promise.heldSafeUntilNanos() - nowNanos), nowNanos);
    local.recentInstalls.recordPromisedHold(promise.baseSafeUntilNanos() - nowNanos, nowNanos);
    return promise;
  }

  private HoldPromise updatePromise(Peer peer, long extensionNanos, long nowNanos) {
    if (peer.isReadReplica()) {
      long holdNanos = extendHold(peer, computeHoldNanos(peer, nowNanos), extensionNanos);
      return readReplicas.announcePromise(nowNanos + (peer.isReachable(nowNanos) ? holdNanos : 0));
    }
    HoldPromise last = promises[peer.index];
    if (!local.isVoting()) {
      return last;
    }
    RequestedHolds keys = peer.getIncoming().requestedHolds;
    // A new stream starts a new set, so the promise for the old one is extended to all keys.
    long promisedNanos =
        keys.equals(promisedKeys[peer.index]) ? last.safeUntilNanos() : last.heldSafeUntilNanos();
    long safeUntilNanos =
        Math.max(
            promisedNanos,
            nowNanos + extendHold(peer, computeHoldNanos(peer, nowNanos), extensionNanos));
    long heldSafeUntilNanos =
        keys.getSequence() == 0
            ? safeUntilNanos
            : Math.max(
                last.heldSafeUntilNanos(),
                nowNanos + extendHold(peer, computeFullHoldNanos(peer, nowNanos), extensionNanos));
    long baseSafeUntilNanos =
        Math.max(
            last.baseSafeUntilNanos(),
            safeUntilNanos - (local.config.usesDueTimes() ? computeExcessNanos(peer) : 0));
    promisedKeys[peer.index] = keys;
    promises[peer.index] =
        new HoldPromise(
            safeUntilNanos,
            baseSafeUntilNanos,
            Math.max(safeUntilNanos, heldSafeUntilNanos),
            keys.getSequence());
    return promises[peer.index];
  }

  /** Returns how far past its send time a watermark to {@code peer} reaches for every key. */
  public long computeHoldNanos(Peer peer, long nowNanos) {
    long fullHoldNanos = computeFullHoldNanos(peer, nowNanos);
    boolean holdsEveryKey =
        switch (local.config.ackHold()) {
          case OFF -> false;
          case ADAPTIVE -> peer.isReadReplica() || isSurging(nowNanos);
          case ALWAYS -> true;
        };
    return holdsEveryKey ? fullHoldNanos : Math.clamp(computeFreeHoldNanos(peer), 0, fullHoldNanos);
  }

  public boolean isSurging(long nowNanos) {
    return surgeDetector.isSurging(nowNanos);
  }

  public void countVote(Payload payload, long nowNanos) {
    surgeDetector.countWrites(payload.getEntryCount(), nowNanos);
    voteLoad.addAmount(HoldMargin.computeEquivalentReadCount(payload), nowNanos);
  }

  /** Returns the rate of reads that is as busy as the recent votes. */
  public double getEquivalentReadsPerSecond(long nowNanos) {
    return voteLoad.getRatePerSecond(nowNanos);
  }

  /** Returns the time before which a vote cast now for {@code payload} must not be counted. */
  public long computeMaturityNanos(Payload payload, long nowNanos) {
    int coordinatorIndex = Versions.getCoordinatorIndex(payload.getVersion());
    long maturityNanos = nowNanos;
    for (int index = 0; index < promises.length; index++) {
      if (index != coordinatorIndex) {
        HoldPromise promise = promises[index];
        boolean held = promisedKeys[index].containsAnyKey(payload);
        maturityNanos =
            Math.max(maturityNanos, held ? promise.heldSafeUntilNanos() : promise.safeUntilNanos());
      }
    }
    long firmNanos = computeFirmNanos(payload, nowNanos);
    return Math.max(
        Math.max(maturityNanos, inheritedSafeUntil),
        local.config.usesDueTimes() && !payload.isControl()
            ? computeBaseMaturityNanos(firmNanos, nowNanos)
            : firmNanos);
  }

  /**
   * Returns the time before which a vote cast now must not make its entry take effect. The
   * coordinator is not exempt, since another copy may return the row before this vote reaches it.
   */
  public long computeBaseMaturityNanos(long firmNanos, long nowNanos) {
    long maturityNanos = Math.max(nowNanos, Math.max(firmNanos, inheritedSafeUntil));
    for (HoldPromise promise : promises) {
      maturityNanos = Math.max(maturityNanos, promise.baseSafeUntilNanos());
    }
    return maturityNanos;
  }

  /**
   * Returns the time before which a vote cast now must not be counted even if all N have voted, or
   * the distant past.
   */
  public long computeFirmNanos(Payload payload, long nowNanos) {
    boolean coordinatedHere =
        Versions.getCoordinatorIndex(payload.getVersion()) == local.config.replicaIndex();
    long firmNanos =
        Math.max(
            local.leases.getLeaseEndNanos(),
            readReplicas.computeFirmNanos(coordinatedHere, nowNanos));
    return firmNanos > nowNanos ? firmNanos : Times.DISTANT_PAST;
  }

  /** At W = N a voter needs no watermark, since every write has its vote. */
  private boolean needsWatermarks(Peer peer) {
    return peer.isReadReplica() || local.config.getRequiredPeerCount() > 0;
  }

  private long extendHold(Peer peer, long holdNanos, long extensionNanos) {
    return local.config.ackHold() == AckHold.OFF || !needsWatermarks(peer)
        ? holdNanos
        : Math.min(local.config.maxHoldNanos(), holdNanos + extensionNanos);
  }

  /** Returns the peer's excess margin, as far as {@code max_hold_ms} lets the hold include it. */
  private long computeExcessNanos(Peer peer) {
    PeerStatus status = peer.getStatus();
    long refusedNanos =
        status == null ? 0 : Math.max(0, status.requestedHoldNanos() - local.config.maxHoldNanos());
    return Math.max(0, peer.getExcessMarginNanos() - refusedNanos);
  }

  private long computeFullHoldNanos(Peer peer, long nowNanos) {
    PeerStatus status = peer.getStatus();
    if (status == null || !peer.isReachable(nowNanos) || !needsWatermarks(peer)) {
      return 0;
    }
    long requestedNanos =
        peer.isReadReplica()
            ? readReplicas.limitRequestedHold(status, nowNanos)
            : status.requestedHoldNanos();
    return Math.clamp(requestedNanos, 0, local.config.maxHoldNanos());
  }

  /** A vote that {@code peer} relies on must first cross a link to or from a third replica. */
  private long computeFreeHoldNanos(Peer peer) {
    long nearestRoundTripNanos = Times.DISTANT_FUTURE;
    for (Peer other : peers) {
      if (other.index != peer.index) {
        nearestRoundTripNanos = Math.min(nearestRoundTripNanos, other.getRoundTripNanos());
      }
    }
    return nearestRoundTripNanos / 2 - local.config.clockErrorNanos();
  }
}
