package dev.currant.core.gate;

import static dev.currant.core.time.Times.DISTANT_FUTURE;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RequestInbox;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.replication.InFlightEntry;
import dev.currant.core.replication.WriteCoordinator;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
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
  private final PauseRecovery pauseRecovery;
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
      PauseRecovery pauseRecovery,
      LongPredicate diskFailoverCheck) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.gate = gate;
    this.quorumReads = quorumReads;
    this.diskFailoverCheck = diskFailoverCheck;
    this.pauseRecovery = pauseRecovery;
    this.rowLookup = new RowLookup(local);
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
                    : peer.getSafeUntilNanos(nowNanos),
            DISTANT_FUTURE);
    if (read.isCovered(horizonNanos, gate.getStreamClock()) && read.tryClaim()) {
      releaseRead(read, read.createPermit(horizonNanos));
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
      awaitEntries(read, permit, listAwaitedEntries(read, permit.cutoffNanos()));
    }
    recheckLater(read, permit, local.config.heartbeatNanos());
  }

  private List<InFlightEntry> listAwaitedEntries(WaitingRead read, long cutoffNanos) {
    if (read.key == null) {
      return addSettledEntries(read, table.listRequiredPending(cutoffNanos, read.sessionClock));
    }
    InFlightEntry highest = findAwaitedEntry(read.key, cutoffNanos, read.sessionClock);
    return addSettledEntries(read, highest == null ? List.of() : List.of(highest));
  }

  /**
   * Adds the pending entries that another copy may have returned to a client without a token.
   * Without W voters they stay pending, and the shard's reads must go on.
   */
  private List<InFlightEntry> addSettledEntries(WaitingRead read, List<InFlightEntry> entries) {
    if (!read.tokenless || hasOnlyReadQuorum(local.getNowNanos())) {
      return entries;
    }
    return Stream.concat(
            entries.stream(),
            table.listSettledPending(read.key, read.startNanos).stream()
                .filter(inFlight -> !isReplaced(inFlight, read.key)))
        .toList();
  }

  /** An isolated replica fails its reads anyway, so there a read goes on waiting. */
  private boolean hasOnlyReadQuorum(long nowNanos) {
    return peers.countReachableVoters(nowNanos) < local.config.getWriteQuorumPeerCount()
        && !peers.isIsolated(nowNanos)
        && !pauseRecovery.hasRecentPause(nowNanos);
  }

  private @Nullable InFlightEntry findAwaitedEntry(
      byte[] key, long cutoffNanos, long sessionClock) {
    boolean isSessionCovered = sessionClock <= gate.getSnapshot().visibleThrough();
    InFlightEntry highest =
        table.findHighestPending(key, cutoffNanos, isSessionCovered ? 0 : sessionClock);
    return highest == null || isReplaced(highest, key) ? null : highest;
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
          List<InFlightEntry> entries = listAwaitedEntries(read, permit.cutoffNanos());
          if (entries.isEmpty()) {
            awaitEntries(read, permit, entries);
          } else if (local.getNowNanos() >= read.deadlineNanos) {
            failRead(read);
          } else if (diskFailoverCheck.test(local.getNowNanos())
              && entries.stream().anyMatch(InFlightEntry::isUnflushedOwnWrite)) {
            // Unlike DEADLINE, this error makes the caller try a peer.
            awaitingEntries.remove(read);
            read.reportFailure(ErrorCode.UNAVAILABLE, WriteCoordinator.STALLED_DISK_MESSAGE);
          }
          recheckLater(read, permit, 2 * delayNanos);
        });
  }

  private void awaitEntries(
      WaitingRead read, WaitingRead.Permit permit, List<InFlightEntry> entries) {
    int[] remainingCount = {entries.size() + 1};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            awaitingEntries.remove(read);
            read.grantPermit(permit);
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
