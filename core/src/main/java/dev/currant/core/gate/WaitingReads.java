package dev.currant.core.gate;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static dev.currant.core.time.Times.DISTANT_PAST;

import dev.currant.core.api.ReadFanOut;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.wire.HoldRecord;
import java.util.ArrayDeque;

/**
 * The reads of one reader that wait for more replicas. The next watermark and a quorum read race,
 * and the quorum read is skipped while the watermark is due first. An open gap makes every read
 * wait, and their cost on the replica thread would keep that thread from closing it. Owned by the
 * reader's thread. See journal/flow-control.md.
 */
final class WaitingReads {
  static final String NOT_SERVING_MESSAGE = "the replica is not serving";

  /** Keeps the scans of a long queue to a small share of the thread's time. */
  private static final long SCAN_INTERVAL_NANOS_PER_READ = 1_000;

  private final ReaderContext context;
  private final LocalReplica local;
  private final Gate gate;
  private final EntryTable table;
  private final ReadCoordinator coordinator;
  private final ArrayDeque<WaitingRead> reads = new ArrayDeque<>();
  private boolean subscribed;
  private long nextScanNanos = DISTANT_PAST;

  WaitingReads(ReaderContext context) {
    this.context = context;
    this.local = context.shared.local;
    this.gate = context.shared.gate;
    this.table = context.shared.table;
    this.coordinator = context.shared.coordinator;
  }

  void addRead(WaitingRead read) {
    long nowNanos = local.getNowNanos();
    GateSnapshot snapshot = gate.getSnapshot();
    read.escalated = local.config.readFanOut() == ReadFanOut.EAGER || mustAskPeers(read);
    if (!read.escalated && !read.quorumRequired) {
      long expectedWaitNanos =
          Math.max(
              read.getRequiredHorizonNanos() - findHorizonNanos(read),
              Math.min(DISTANT_FUTURE, read.sessionClock - snapshot.streamClock()));
      if (expectedWaitNanos < coordinator.getRoundTripNanos()) {
        read.overdueNanos =
            nowNanos + Math.max(0, expectedWaitNanos) + coordinator.getReplyDelayNanos();
      }
    }
    if (!tryEndWait(read, nowNanos)) {
      reads.add(read);
      subscribeToProgress(snapshot, nowNanos);
    }
  }

  private void subscribeToProgress(GateSnapshot checkedSnapshot, long nowNanos) {
    if (!subscribed && !reads.isEmpty()) {
      subscribed = true;
      coordinator.awaitProgress(
          checkedSnapshot,
          Math.min(nowNanos + local.config.heartbeatNanos(), reads.element().deadlineNanos),
          () -> context.executor.execute(this::checkReads));
    }
  }

  /** A scan finds the reads behind the head that need less than it does, or are overdue. */
  private void checkReads() {
    subscribed = false;
    long nowNanos = local.getNowNanos();
    GateSnapshot snapshot = gate.getSnapshot();
    while (!reads.isEmpty() && tryEndWait(reads.element(), nowNanos)) {
      reads.remove();
    }
    if (nowNanos >= nextScanNanos) {
      reads.removeIf(read -> tryEndWait(read, nowNanos));
      nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS_PER_READ * reads.size();
    }
    subscribeToProgress(snapshot, nowNanos);
  }

  /** Releases, fails or escalates {@code read}. Returns false if it must go on waiting. */
  private boolean tryEndWait(WaitingRead read, long nowNanos) {
    long horizonNanos = findHorizonNanos(read);
    GateSnapshot snapshot = gate.getSnapshot();
    boolean serving = local.getState() == ReplicaState.SERVING;
    boolean ready = serving && !(read.awaitsPurgeBound && local.purgeBound.isPending());
    if (ready && read.isCovered(horizonNanos, snapshot.streamClock())) {
      releaseRead(read, read.createPermit(horizonNanos), snapshot);
    } else if (ready && !mustAskPeers(read) && read.arrivalNanos < snapshot.causalHorizonNanos()) {
      releaseRead(read, WaitingRead.Permit.QUORUM, snapshot);
    } else if (!serving || nowNanos >= read.deadlineNanos) {
      if (read.tryClaim()) {
        read.reportFailure(serving);
      }
    } else if (ready) {
      escalateIfOverdue(read, snapshot, nowNanos);
    }
    return !read.needsProof();
  }

  /** A watermark reserves no key. */
  private boolean mustAskPeers(WaitingRead read) {
    return read.reservedStamp != 0 && local.config.getRequiredPeerCount() > 0;
  }

  private long findHorizonNanos(WaitingRead read) {
    boolean held =
        gate.heldKeys.isEnabled()
            && !read.quorumRequired
            && read.key != null
            && gate.heldKeys.renewIfHeld(HoldRecord.findBucket(read.key, 0, read.key.length));
    return gate.getSnapshot().getHorizonNanos(held, read.tokenless);
  }

  private void releaseRead(WaitingRead read, WaitingRead.Permit permit, GateSnapshot snapshot) {
    if (!read.tryClaim()) {
      return;
    }
    if (read.key == null
        || (read.sessionClock > snapshot.visibleThrough() && table.isSlotPending(read.slot))
        || (read.tokenless && table.mayHaveSettledEntry(read.slot, read.startNanos))
        || GateCheck.awaitsPendingEntry(table, snapshot, permit.cutoffNanos(), read.slot)) {
      coordinator.submitReleasedRead(read, permit);
    } else {
      read.grantPermit(permit);
    }
  }

  private void escalateIfOverdue(WaitingRead read, GateSnapshot snapshot, long nowNanos) {
    if (nowNanos >= read.overdueNanos && !read.escalated) {
      read.escalated = true;
      // A stream whose echo is later than this is stalled.
      long echoDelayNanos =
          coordinator.getRoundTripNanos()
              + 2 * coordinator.getReplyDelayNanos()
              + local.config.heartbeatNanos();
      // While the streams flow they answer for every key, at no cost per read.
      if (snapshot.causalHorizonNanos() + echoDelayNanos > nowNanos) {
        read.overdueNanos = read.arrivalNanos + echoDelayNanos;
      }
    }
    if (nowNanos >= read.overdueNanos
        && read.key != null
        && (mustAskPeers(read) || coordinator.acceptsQuorumReads())) {
      read.overdueNanos = DISTANT_FUTURE;
      coordinator.submitQuorumRead(read, read.key);
    }
  }
}
