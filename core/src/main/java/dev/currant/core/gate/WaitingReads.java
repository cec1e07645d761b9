package dev.currant.core.gate;

import static dev.currant.core.time.Times.DISTANT_FUTURE;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.replication.InFlightEntry;
import dev.currant.protocol.ErrorCode;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Reads that wait for more replicas. The next watermark and a quorum read race, and the quorum read
 * is skipped while the watermark is due first. Owned by the replica thread.
 */
public final class WaitingReads {
  private static final int MIN_PURGE_SIZE = 4_096;

  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final Gate gate;
  private final QuorumReads quorumReads;
  private final Set<WaitingRead> activeReads = new LinkedHashSet<>();
  private final PriorityQueue<WaitingRead> awaitingHorizon =
      new PriorityQueue<>(Comparator.comparingLong(WaitingRead::getRequiredHorizonNanos));
  private final PriorityQueue<WaitingRead> awaitingSession =
      new PriorityQueue<>(Comparator.comparingLong(read -> read.sessionClock));

  public WaitingReads(
      LocalReplica local, PeerSet peers, EntryTable table, Gate gate, QuorumReads quorumReads) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.gate = gate;
    this.quorumReads = quorumReads;
  }

  public int getWaitingCount() {
    return activeReads.size();
  }

  /** Releases the reads that the newest watermarks cover. */
  public void releaseCoveredReads() {
    while (!awaitingHorizon.isEmpty()
        && awaitingHorizon.element().getRequiredHorizonNanos() <= gate.getHorizonNanos()) {
      evaluateRead(awaitingHorizon.remove());
    }
    while (!awaitingSession.isEmpty()
        && awaitingSession.element().sessionClock <= gate.getStreamClock()) {
      evaluateRead(awaitingSession.remove());
    }
    int queuedCount = awaitingHorizon.size() + awaitingSession.size();
    if (queuedCount > MIN_PURGE_SIZE + 2 * activeReads.size()) {
      awaitingHorizon.removeIf(WaitingRead::isDone);
      awaitingSession.removeIf(WaitingRead::isDone);
    }
  }

  public void failAllReads(String reason) {
    List.copyOf(activeReads).forEach(read -> failRead(read, ErrorCode.UNAVAILABLE, reason));
  }

  void addRead(WaitingRead read) {
    if (local.getState() != ReplicaState.SERVING) {
      read.reportFailure(ErrorCode.UNAVAILABLE, "the replica is not serving");
      return;
    }
    activeReads.add(read);
    if (read.quorumRequired) {
      escalateRead(read);
      return;
    }
    evaluateRead(read);
    if (read.isDone()) {
      return;
    }
    long nowNanos = local.getNowNanos();
    long expectedWaitNanos =
        Math.max(
            read.getRequiredHorizonNanos() - gate.getHorizonNanos(),
            Math.min(DISTANT_FUTURE, read.sessionClock - gate.getStreamClock()));
    long roundTripNanos = -peers.getQuorumValue(peer -> -getQuorumDelay(peer, nowNanos), 0);
    if (expectedWaitNanos >= roundTripNanos) {
      escalateRead(read);
    } else {
      long overdueNanos =
          nowNanos + Math.max(0, expectedWaitNanos) + 2 * local.config.heartbeatNanos();
      local.timers.scheduleAction(
          Math.min(overdueNanos, read.deadlineNanos), () -> escalateRead(read));
    }
  }

  private static long getQuorumDelay(Peer peer, long nowNanos) {
    return peer.isReachableVoter(nowNanos) ? peer.getRoundTripNanos() : DISTANT_FUTURE;
  }

  private void evaluateRead(WaitingRead read) {
    if (read.released || read.isDone()) {
      return;
    }
    if (read.getRequiredHorizonNanos() > gate.getHorizonNanos()) {
      awaitingHorizon.add(read);
    } else if (read.sessionClock > gate.getStreamClock()) {
      awaitingSession.add(read);
    } else {
      releaseRead(read, false, gate.getHorizonNanos());
    }
  }

  private void escalateRead(WaitingRead read) {
    if (read.isDone()) {
      return;
    }
    local.timers.scheduleAction(
        read.deadlineNanos,
        () -> failRead(read, ErrorCode.DEADLINE, "the confidence was not reached in time"));
    if (read.key != null && !read.released) {
      quorumReads.joinQuorumRead(
          read.key, read.deadlineNanos, answeredPeerMask -> rescoreRead(read, answeredPeerMask));
    }
  }

  /** For this key, a peer's answer is a watermark that never expires. Returns true when done. */
  private boolean rescoreRead(WaitingRead read, int answeredPeerMask) {
    if (read.released || read.isDone()) {
      return true;
    }
    if (Integer.bitCount(answeredPeerMask) >= local.config.getRequiredPeerCount()) {
      releaseRead(read, true, DISTANT_FUTURE);
      return true;
    }
    long nowNanos = local.getNowNanos();
    long horizonNanos =
        peers.getQuorumValue(
            peer ->
                (answeredPeerMask & (1 << peer.index)) != 0
                    ? DISTANT_FUTURE
                    : peer.getSafeUntilNanos(nowNanos),
            DISTANT_FUTURE);
    if (!read.quorumRequired
        && read.getRequiredHorizonNanos() <= horizonNanos
        && read.sessionClock <= gate.getStreamClock()) {
      releaseRead(read, false, horizonNanos);
    }
    return read.released;
  }

  /**
   * Waits only for the entries that are pending now and that could have been acknowledged, or seen
   * by the session, before the read began. Later ones would starve a hot key.
   */
  private void releaseRead(WaitingRead read, boolean quorum, long horizonNanos) {
    read.released = true;
    long gapNanos = read.acceptsAnyGap() ? DISTANT_FUTURE : read.startNanos - horizonNanos;
    WaitingRead.Permit permit = new WaitingRead.Permit(quorum, quorum ? 0 : Math.max(0, gapNanos));
    Predicate<InFlightEntry> required =
        inFlight ->
            ((quorum || !read.acceptsAnyGap()) && inFlight.getGateNanos() < read.startNanos)
                || inFlight.getVersion() <= read.sessionClock;
    if (read.key == null) {
      awaitEntries(read, permit, table.listPendingEntries().stream().filter(required).toList());
    } else {
      InFlightEntry highest = table.findHighestPending(read.key, read.slot, required);
      awaitEntries(read, permit, highest == null ? List.of() : List.of(highest));
    }
  }

  private void awaitEntries(
      WaitingRead read, WaitingRead.Permit permit, List<InFlightEntry> entries) {
    int[] remainingCount = {entries.size() + 1};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            activeReads.remove(read);
            read.grantPermit(permit);
          }
        };
    entries.forEach(inFlight -> inFlight.awaitVisibility(countDown));
    countDown.run();
  }

  private void failRead(WaitingRead read, ErrorCode code, String message) {
    activeReads.remove(read);
    read.reportFailure(code, message);
  }
}
