package dev.currant.core.gate;

import static dev.currant.core.time.Times.DISTANT_FUTURE;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.due.VersionSelector;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RequestInbox;
import dev.currant.core.peer.RowLookup;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.replication.InFlightEntry;
import dev.currant.core.replication.WriteCoordinator;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replica thread's part of {@link WaitingReads}: quorum reads, waits for pending entries, and
 * notices of new watermarks. Owned by that thread, except for the package-private methods.
 */
public final class ReadCoordinator {
  private record Subscription(GateSnapshot checkedSnapshot, long dueNanos, Runnable listener) {}

  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final Gate gate;
  private final QuorumReads quorumReads;
  private final LongPredicate diskFailoverCheck;

  private final RowLookup rowLookup;
  private final RequestInbox<Runnable> inbox;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Set<WaitingRead> awaitingEntries = new LinkedHashSet<>();
  private volatile long roundTripNanos;
  private volatile long replyDelayNanos;

  public ReadCoordinator(
      LocalReplica local,
      PeerSet peers,
      EntryTable table,
      Gate gate,
      QuorumReads quorumReads,
      LongPredicate diskFailoverCheck) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.gate = gate;
    this.quorumReads = quorumReads;
    this.diskFailoverCheck = diskFailoverCheck;

    this.rowLookup = new RowLookup(local, /* maxValueBytes= */ 0);
    this.inbox =
        new RequestInbox<>(
            local,
            task -> {
              task.run();
              return true;
            },
            () -> 0);
  }

  /** Takes in submitted reads, notifies the readers, and returns when to call it again. */
  public long pollReads(long nowNanos) {
    roundTripNanos = peers.getLiveRoundTripNanos(nowNanos);
    replyDelayNanos = local.getMaxReplyDelayNanos();
    long nextNanos = inbox.deliverRequests(nowNanos);
    for (int index = subscriptions.size() - 1; index >= 0; index--) {
      Subscription subscription = subscriptions.get(index);
      if (nowNanos >= subscription.dueNanos || hasProgressSince(subscription.checkedSnapshot)) {
        subscriptions.remove(index).listener.run();
      } else {
        nextNanos = Math.min(nextNanos, subscription.dueNanos);
      }
    }
    return nextNanos;
  }

  /** Call once the replica has stopped. */
  public void failAllReads() {
    pollReads(local.getNowNanos());
    List.copyOf(awaitingEntries).forEach(this::failRead);
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  long getReplyDelayNanos() {
    return replyDelayNanos;
  }

  /**
   * Runs {@code listener} once the gate is past {@code checkedSnapshot}, or at {@code dueNanos}.
   */
  void awaitProgress(GateSnapshot checkedSnapshot, long dueNanos, Runnable listener) {
    inbox.submitRequest(
        () -> {
          if (hasProgressSince(checkedSnapshot)) {
            listener.run();
          } else {
            subscriptions.add(new Subscription(checkedSnapshot, dueNanos, listener));
          }
        });
  }

  boolean acceptsQuorumReads() {
    return !quorumReads.isSaturated();
  }

  void submitQuorumRead(WaitingRead read, byte[] key) {
    inbox.submitRequest(
        () -> quorumReads.joinQuorumRead(read, key, peerMask -> rescoreRead(read, peerMask)));
  }

  /** Takes a claimed read whose slot may have pending entries. */
  void submitReleasedRead(WaitingRead read, WaitingRead.Permit permit) {
    inbox.submitRequest(() -> releaseRead(read, permit));
  }

  private boolean hasProgressSince(GateSnapshot earlier) {
    GateSnapshot current = gate.getSnapshot();
    return local.getState() != ReplicaState.SERVING
        || current.horizonNanos() > earlier.horizonNanos()
        || current.baseHorizonNanos() > earlier.baseHorizonNanos()
        || current.heldHorizonNanos() > earlier.heldHorizonNanos()
        || current.causalHorizonNanos() > earlier.causalHorizonNanos()
        || current.streamClock() > earlier.streamClock();
  }

  /** For this key, a peer's answer is a watermark that never expires. */
  private void rescoreRead(WaitingRead read, int answeredPeerMask) {
    if (Integer.bitCount(answeredPeerMask) >= local.config.getRequiredPeerCount()) {
      if (read.tryClaim()) {
        releaseRead(read, WaitingRead.Permit.QUORUM);
      }
      return;
    }
    long nowNanos = local.getNowNanos();
    long horizonNanos =
        peers.getQuorumValue(
            peer ->
                (answeredPeerMask & (1 << peer.index)) != 0
                    ? DISTANT_FUTURE
                    : read.tokenless
                        ? peer.promises.getBaseSafeUntilNanos(nowNanos)
                        : peer.promises.getSafeUntilNanos(nowNanos),
            DISTANT_FUTURE);
    if (read.isCovered(horizonNanos, gate.getStreamClock()) && read.tryClaim()) {
      // A reply names only its sender's highest version, so lower ones may be missing here.
      releaseRead(
          read, read.createPermit(horizonNanos).requireVersion(VersionSelector.NEWEST_VERSION));
    }
  }

  /**
   * Waits only for the entries that are pending now and that could have been acknowledged, or seen
   * by the session, before the read began. Later ones would starve a hot key.
   */
  private void releaseRead(WaitingRead read, WaitingRead.Permit permit) {
    awaitingEntries.add(read);
    if (local.getState() != ReplicaState.SERVING) {
      failRead(read);
    } else {
      awaitEntries(read, permit, listRequiredEntries(read, permit));
    }
    recheckLater(read, permit, local.config.heartbeatNanos());
  }

  /** Returns pending entries whose versions cover all that the read must include. */
  private List<InFlightEntry> listRequiredEntries(WaitingRead read, WaitingRead.Permit permit) {
    Predicate<InFlightEntry> dueFilter =
        read.tokenless && !permit.quorum() && !readsClosedSlot(read)
            ? inFlight -> inFlight.mayHaveTakenEffect(read.startNanos)
            : _ -> true;
    List<InFlightEntry> entries = new ArrayList<>();
    if (read.key == null) {
      entries.addAll(table.listRequiredPending(permit.cutoffNanos(), read.sessionClock, dueFilter));
    } else {
      long maxStamp =
          read.sessionClock <= gate.getSnapshot().visibleThrough() ? 0 : read.sessionClock;
      InFlightEntry highest =
          table.findHighestPending(read.key, permit.cutoffNanos(), maxStamp, dueFilter);
      if (highest != null) {
        entries.add(highest);
      }
    }
    if (read.tokenless) {
      entries.addAll(table.listSettledPending(read.key, read.startNanos, dueFilter));
    }
    return entries;
  }

  private boolean readsClosedSlot(WaitingRead read) {
    return read.key == null
        ? local.slots.hasClosedSlots()
        : local.slots.getView().isClosed(read.slot);
  }

  /**
   * An entry whose other votes were lost with their streams stays pending until a catch-up ends.
   */
  private boolean isReplaced(InFlightEntry inFlight, byte @Nullable [] key) {
    return key != null && rowLookup.hasCachedVersionFrom(key, inFlight.findRowVersion(key));
  }

  /** Later watermarks can show that a pending entry was neither acknowledged nor seen. */
  private void recheckLater(WaitingRead read, WaitingRead.Permit permit, long delayNanos) {
    if (read.isDone()) {
      return;
    }
    local.timers.scheduleAction(
        Math.min(read.deadlineNanos, local.getNowNanos() + delayNanos),
        () -> {
          if (read.isDone()) {
            return;
          }
          List<InFlightEntry> entries = listRequiredEntries(read, permit);
          if (entries.stream().allMatch(inFlight -> isReplaced(inFlight, read.key))) {
            awaitEntries(read, permit, entries);
          } else if (local.getNowNanos() >= read.deadlineNanos) {
            failRead(read);
          } else if (diskFailoverCheck.test(local.getNowNanos())
              && entries.stream()
                  .anyMatch(
                      inFlight ->
                          inFlight.isUnflushedOwnWrite() && !isReplaced(inFlight, read.key))) {
            // Unlike DEADLINE, this error makes the caller try a peer.
            awaitingEntries.remove(read);
            read.reportFailure(ErrorCode.UNAVAILABLE, WriteCoordinator.STALLED_DISK_MESSAGE);
          }
          recheckLater(read, permit, 2 * delayNanos);
        });
  }

  private void awaitEntries(
      WaitingRead read, WaitingRead.Permit permit, List<InFlightEntry> requiredEntries) {
    byte[] key = read.key;
    // Lower entries may stay pending, so the read must not select a version below these.
    long minVersion =
        key == null
            ? 0
            : requiredEntries.stream()
                .mapToLong(inFlight -> inFlight.findRowVersion(key))
                .max()
                .orElse(0);
    List<InFlightEntry> entries =
        requiredEntries.stream().filter(inFlight -> !isReplaced(inFlight, key)).toList();
    int[] remainingCount = {entries.size() + 1};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            awaitingEntries.remove(read);
            read.grantPermit(permit.requireVersion(minVersion));
          }
        };
    entries.forEach(inFlight -> inFlight.awaitVisibility(countDown, read::isDone));
    countDown.run();
  }

  private void failRead(WaitingRead read) {
    awaitingEntries.remove(read);
    read.reportFailure(local.getState() == ReplicaState.SERVING);
  }
}
