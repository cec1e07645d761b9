package dev.currant.core.gate;

import static dev.currant.core.time.Times.DISTANT_FUTURE;

import dev.currant.core.api.ReadFanOut;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.replication.InFlightEntry;
import dev.currant.core.time.Times;
import dev.currant.core.wire.HoldRecord;
import dev.currant.protocol.ErrorCode;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Reads that wait for more replicas. The next watermark and a quorum read race, and the quorum read
 * is skipped while the watermark is due first. Owned by the replica thread.
 */
public final class WaitingReads {
  static final String NOT_SERVING_MESSAGE = "the replica is not serving";
  static final String DEADLINE_MESSAGE = "the confidence was not reached in time";
  private static final int MIN_PURGE_SIZE = 4_096;

  final ReadInbox inbox;

  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final Gate gate;
  private final QuorumReads quorumReads;
  private final Set<WaitingRead> activeReads = new LinkedHashSet<>();
  private final PriorityQueue<WaitingRead> awaitingHorizon =
      new PriorityQueue<>(Comparator.comparingLong(WaitingRead::getRequiredHorizonNanos));
  private final PriorityQueue<WaitingRead> awaitingHeldHorizon =
      new PriorityQueue<>(awaitingHorizon.comparator());
  private final PriorityQueue<WaitingRead> awaitingSession =
      new PriorityQueue<>(Comparator.comparingLong(read -> read.sessionClock));

  private final PriorityQueue<WaitingRead> awaitingEcho =
      new PriorityQueue<>(Comparator.comparingLong(read -> read.arrivalNanos));
  private final List<PriorityQueue<WaitingRead>> queues =
      List.of(awaitingHorizon, awaitingHeldHorizon, awaitingSession, awaitingEcho);

  private long totalCount;

  public WaitingReads(
      LocalReplica local, PeerSet peers, EntryTable table, Gate gate, QuorumReads quorumReads) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.gate = gate;
    this.quorumReads = quorumReads;
    this.inbox = new ReadInbox(local, this::addRead);
  }

  /** Returns how many reads have waited here since the start. */
  public long getTotalCount() {
    return totalCount;
  }

  public int getWaitingCount() {
    return activeReads.size();
  }

  /** Releases the reads that the newest watermarks cover. */
  public void releaseCoveredReads() {
    evaluateCoveredReads(awaitingHorizon, gate.getHorizonNanos());
    evaluateCoveredReads(awaitingHeldHorizon, gate.getSnapshot().heldHorizonNanos());
    while (!awaitingSession.isEmpty()
        && awaitingSession.element().sessionClock <= gate.getStreamClock()) {
      evaluateRead(awaitingSession.remove());
    }
    long causalHorizonNanos = gate.getCausalHorizonNanos();
    while (!awaitingEcho.isEmpty() && awaitingEcho.element().arrivalNanos < causalHorizonNanos) {
      WaitingRead read = awaitingEcho.remove();
      if (read.needsProof()) {
        releaseRead(read, true, DISTANT_FUTURE);
      }
    }
    for (PriorityQueue<WaitingRead> queue : queues) {
      if (queue.size() > MIN_PURGE_SIZE + 2 * activeReads.size()) {
        queue.removeIf(WaitingRead::isDone);
      }
    }
  }

  /** Takes in some of the reads that were submitted, and returns whether more wait. */
  public boolean admitNewReads() {
    return inbox.deliverReads();
  }

  public void failAllReads(String reason) {
    inbox.deliverReads();
    List.copyOf(activeReads).forEach(read -> failRead(read, ErrorCode.UNAVAILABLE, reason));
  }

  private void addRead(WaitingRead read) {
    if (local.getState() != ReplicaState.SERVING) {
      read.reportFailure(ErrorCode.UNAVAILABLE, NOT_SERVING_MESSAGE);
      return;
    }
    activeReads.add(read);
    totalCount++;
    boolean asksAtOnce = read.quorumRequired || local.config.readFanOut() == ReadFanOut.EAGER;
    if (asksAtOnce) {
      escalateRead(read);
    }
    if (!read.quorumRequired) {
      evaluateRead(read);
    }
    if (asksAtOnce || read.isDone()) {
      return;
    }
    long nowNanos = local.getNowNanos();
    long expectedWaitNanos =
        Math.max(
            read.getRequiredHorizonNanos() - gate.getSnapshot().getHorizonNanos(isHeld(read)),
            Math.min(DISTANT_FUTURE, read.sessionClock - gate.getStreamClock()));
    if (expectedWaitNanos >= peers.getLiveRoundTripNanos(nowNanos)) {
      escalateRead(read);
    } else {
      long overdueNanos = nowNanos + Math.max(0, expectedWaitNanos) + local.getMaxReplyDelayNanos();
      local.timers.scheduleAction(
          Math.min(overdueNanos, read.deadlineNanos), () -> escalateRead(read));
    }
  }

  private void evaluateCoveredReads(PriorityQueue<WaitingRead> queue, long horizonNanos) {
    while (!queue.isEmpty() && queue.element().getRequiredHorizonNanos() <= horizonNanos) {
      evaluateRead(queue.remove());
    }
  }

  private boolean isHeld(WaitingRead read) {
    return gate.getSnapshot().wholeShardHeld()
        || (gate.heldKeys.isEnabled()
            && read.key != null
            && gate.heldKeys.renewIfHeld(HoldRecord.findBucket(read.key, 0, read.key.length)));
  }

  private void evaluateRead(WaitingRead read) {
    if (!read.needsProof()) {
      return;
    }
    boolean held = isHeld(read);
    long horizonNanos = gate.getSnapshot().getHorizonNanos(held);
    if (read.getRequiredHorizonNanos() > horizonNanos) {
      (held ? awaitingHeldHorizon : awaitingHorizon).add(read);
    } else if (read.sessionClock > gate.getStreamClock()) {
      awaitingSession.add(read);
    } else {
      releaseRead(read, false, horizonNanos);
    }
  }

  private void escalateRead(WaitingRead read) {
    if (read.isDone()) {
      return;
    }
    local.timers.scheduleTimeout(
        read.deadlineNanos,
        local.getNowNanos(),
        read::isDone,
        () -> failRead(read, ErrorCode.DEADLINE, DEADLINE_MESSAGE));
    awaitingEcho.add(read);
    long nowNanos = local.getNowNanos();
    // A stream whose echo is later than this is stalled.
    long echoDelayNanos =
        peers.getLiveRoundTripNanos(nowNanos)
            + 2 * local.getMaxReplyDelayNanos()
            + local.config.heartbeatNanos();
    // While the streams flow they answer for every key, at no cost per read.
    if (gate.getCausalHorizonNanos() + echoDelayNanos > nowNanos
        && local.config.readFanOut() == ReadFanOut.LAZY) {
      local.timers.scheduleAction(
          Math.min(read.deadlineNanos, read.arrivalNanos + echoDelayNanos), () -> askPeers(read));
    } else {
      askPeers(read);
    }
  }

  private void askPeers(WaitingRead read) {
    if (read.key != null && read.needsProof()) {
      quorumReads.joinQuorumRead(
          read, read.key, answeredPeerMask -> rescoreRead(read, answeredPeerMask));
    }
  }

  /** For this key, a peer's answer is a watermark that never expires. */
  private void rescoreRead(WaitingRead read, int answeredPeerMask) {
    if (!read.needsProof()) {
      return;
    }
    if (Integer.bitCount(answeredPeerMask) >= local.config.getRequiredPeerCount()) {
      releaseRead(read, true, DISTANT_FUTURE);
      return;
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
  }

  /**
   * Waits only for the entries that are pending now and that could have been acknowledged, or seen
   * by the session, before the read began. Later ones would starve a hot key.
   */
  private void releaseRead(WaitingRead read, boolean quorum, long horizonNanos) {
    read.released = true;
    long gapNanos = read.acceptsAnyGap() ? DISTANT_FUTURE : read.startNanos - horizonNanos;
    WaitingRead.Permit permit = new WaitingRead.Permit(quorum, quorum ? 0 : Math.max(0, gapNanos));
    // A quorum read rests on no clock, so it ignores the gate times.
    long cutoffNanos =
        quorum ? DISTANT_FUTURE : read.acceptsAnyGap() ? Times.DISTANT_PAST : read.startNanos;
    if (read.key == null) {
      awaitEntries(read, permit, table.listRequiredPending(cutoffNanos, read.sessionClock));
    } else {
      InFlightEntry highest = table.findHighestPending(read.key, cutoffNanos, read.sessionClock);
      awaitEntries(read, permit, highest == null ? List.of() : List.of(highest));
      recheckGateLater(read, read.key, permit, cutoffNanos, local.config.heartbeatNanos());
    }
  }

  /** Later watermarks can show that an entry which waits for the disk was not yet acknowledged. */
  private void recheckGateLater(
      WaitingRead read, byte[] key, WaitingRead.Permit permit, long cutoffNanos, long delayNanos) {
    if (read.isDone()) {
      return;
    }
    local.timers.scheduleAction(
        local.getNowNanos() + delayNanos,
        () -> {
          if (!read.isDone()
              && table.findHighestPending(key, cutoffNanos, read.sessionClock) == null) {
            awaitEntries(read, permit, List.of());
          }
          recheckGateLater(read, key, permit, cutoffNanos, 2 * delayNanos);
        });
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
