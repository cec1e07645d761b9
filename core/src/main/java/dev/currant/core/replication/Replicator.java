package dev.currant.core.replication;

import static dev.currant.core.api.Invariants.checkInvariant;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.due.DueTime;
import dev.currant.core.move.ControlValue;
import dev.currant.core.move.MoveState;
import dev.currant.core.peer.IncomingStream;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Payload;
import dev.currant.core.spi.RowStore;
import dev.currant.core.time.Times;
import dev.currant.core.time.WindowedMaximum;
import dev.currant.core.wire.EntryRecord;
import dev.currant.protocol.Versions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes each entry from arrival to acknowledgement: log it, vote for it in every outgoing stream,
 * make it visible at W votes, and acknowledge it when they have matured. Owned by the replica
 * thread.
 */
public final class Replicator {
  private static final long ACK_DELAY_WINDOW_NANOS = Times.SECOND;

  public final LossAgreement lossAgreement;
  public final VoterRules voterRules;

  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final GroupCommit commit;
  private final VotePublisher publisher;
  private final RowInstaller installer;
  private final ObsoleteEntries obsoleteEntries;
  private final LongSupplier horizonSupplier;
  private final int localIndex;
  private final WindowedMaximum negatedAckDelay = new WindowedMaximum(ACK_DELAY_WINDOW_NANOS);
  private final ArrayDeque<Runnable> capacityWaiters = new ArrayDeque<>();
  private long acknowledgedCount;
  private int lastCountableVoterMask;
  private long lastIncarnationChangeNanos = Times.DISTANT_PAST;

  /**
   * {@code horizonSupplier} gives the time before which no unknown entry can have been acknowledged
   * without this replica's vote.
   */
  public Replicator(
      LocalReplica local,
      PeerSet peers,
      EntryTable table,
      GroupCommit commit,
      VotePublisher publisher,
      RowStore.HistoryUpdater historyUpdater,
      LongSupplier horizonSupplier) {
    this.lossAgreement = new LossAgreement(local, peers, commit);
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.commit = commit;
    this.publisher = publisher;
    this.obsoleteEntries = new ObsoleteEntries(local, peers, table, commit);
    this.installer = new RowInstaller(local, publisher, obsoleteEntries, historyUpdater);
    this.voterRules = new VoterRules(local, peers, table, commit, obsoleteEntries);
    this.horizonSupplier = horizonSupplier;
    this.localIndex = local.config.replicaIndex();
  }

  /** Returns the shortest recent delay from replication to acknowledgement, or 0 without writes. */
  public long getAckDelayNanos() {
    long maximum = negatedAckDelay.getMaximum(local.getNowNanos());
    return maximum == WindowedMaximum.EMPTY ? 0 : -maximum;
  }

  public long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  public void restorePending(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.isExpiryLimit()) {
        local.expiryBound.raiseBound(entry.getVersion());
      } else if (entry.isReservation()) {
        commit.reservations.restoreReservation(
            entry.getKey(), entry.getVersion(), local.getNowNanos());
      } else if (table.findEntry(entry.getVersion()) == null
          && !isPurged(entry)
          && !local.slots.hasObsoleteRow(entry)) {
        local.slots.observePayload(entry);
        commit.enqueueEntry(table.addGatingPending(entry, Times.DISTANT_PAST, local.getNowNanos()));
      }
    }
  }

  /** Handles a record from the peer's stream or from its quorum reply. */
  public void receiveRecord(Peer peer, EntryRecord record, long nowNanos) {
    if (record.committed()
        && record.payload() instanceof Entry row
        && row.isControl()
        && ControlValue.decodeRow(row) instanceof MoveState state) {
      IncomingStream stream = peer.getIncoming();
      stream.settledEpoch = Math.max(stream.settledEpoch, state.getSettledEpoch());
    }
    InFlightEntry inFlight = table.findEntry(record.version());
    if (inFlight == null) {
      Payload payload = record.payload();
      if (payload == null || isPurged(payload)) {
        return;
      }
      if (!record.committed() && local.slots.hasObsoleteRow(payload)) {
        obsoleteEntries.splitPayload(payload);
        obsoleteEntries.requestRepetition(peer, payload);
        return;
      }
      local.slots.observePayload(payload);
      inFlight = addEntry(peer, record, payload, nowNanos);
    }
    boolean ignoresVote = record.voted() && hasMissedMove(peer, inFlight.payload);
    if (inFlight.dueTime != null) {
      publisher.dueTimes.receiveRecord(inFlight.dueTime, peer, record, !ignoresVote, nowNanos);
    }
    table.includeDueTime(inFlight);
    if (ignoresVote) {
      // The voter may keep this vote, so it can commit the entry elsewhere without a new record.
      inFlight.lacksCastVotes = true;
      table.advanceGate(inFlight, Times.DISTANT_PAST);
    } else if (record.voted()) {
      inFlight.voterMask |= 1 << peer.index;
      if (inFlight.write != null) {
        inFlight.write.recordVote(
            peer.index,
            peer.convertToLatest(record.maturityNanos(), nowNanos),
            record.hasFirmTime()
                ? peer.convertToLatest(record.firmNanos(), nowNanos)
                : Times.DISTANT_PAST);
      }
    }
    int peerBit = 1 << peer.index;
    boolean peerWaits = !record.committed() && !local.config.isReadReplica();
    inFlight.waitingPeerMask = (inFlight.waitingPeerMask & ~peerBit) | (peerWaits ? peerBit : 0);
    updateEntry(inFlight, record.committed());
    if (!inFlight.visible && Integer.bitCount(inFlight.voterMask) >= local.config.writeQuorum()) {
      table.advanceGate(inFlight, Times.DISTANT_PAST);
    }
    if (inFlight.payload == null) {
      publisher.notifyWaitingPeers(inFlight);
    }
  }

  /** A voter that missed a slot's release and return may discard what it voted for meanwhile. */
  private boolean hasMissedMove(Peer voter, @Nullable Payload payload) {
    return payload != null
        && local.slots.hasRowAcquiredAfter(payload, voter.getIncoming().settledEpoch);
  }

  /** Handles a {@code ReservationConflict}. */
  public void receiveConflict(Peer voter, long version) {
    InFlightEntry inFlight = table.findEntry(version);
    if (inFlight != null
        && inFlight.write != null
        && !inFlight.write.tryExcludeVoter(voter.index)) {
      inFlight.abandonWrite(
          "a conditional write of the key, or a voter's restart, overtook the write");
    }
  }

  /** Handles an entry that is overdue at a read replica. Nothing else in its record counts. */
  public void receiveRelay(Peer readReplica, EntryRecord record, long nowNanos) {
    Payload payload = record.payload();
    if (payload != null
        && (payload.isControl() || local.purgeBound.tryIntroduceEntry(payload.getVersion()))) {
      // Its coordinator's packets may lag, and this voter's next version must be higher.
      local.clock.observeClock(Versions.getStamp(payload.getHighestVersion()));
      receiveRecord(readReplica, EntryRecord.createUntimed(payload, false), nowNanos);
    }
  }

  /**
   * A read replica has no vote to make durable, so it logs an entry only once that is committed.
   */
  private InFlightEntry addEntry(Peer peer, EntryRecord record, Payload payload, long nowNanos) {
    DueTime dueTime = publisher.dueTimes.createDueTime(payload, peer, record, nowNanos);
    if (local.config.isReadReplica()) {
      return table.addGatingPending(payload, Times.DISTANT_PAST, dueTime, nowNanos);
    }
    InFlightEntry inFlight =
        table.addGatingPending(payload, horizonSupplier.getAsLong(), dueTime, nowNanos);
    long ageNanos = local.clock.getLastClock() - inFlight.getStamp();
    inFlight.needsVote = !record.committed() || ageNanos < EntryTable.RETENTION_NANOS;
    commit.enqueueEntry(inFlight);
    return inFlight;
  }

  /** Logs and installs committed rows, and runs {@code onAccepted} once there is room for more. */
  public void acceptCommittedRows(List<Entry> rows, Runnable onAccepted) {
    for (Entry row : rows) {
      if (!isPurged(row)) {
        acceptCommittedRow(row);
      }
    }
    capacityWaiters.add(onAccepted);
  }

  /**
   * As {@link #acceptCommittedRows}, for a peer's current rows. No purged tombstone lies above
   * those of a peer that has reached the reader clock, so rows of any age can be repaired.
   */
  public void acceptRepairedRows(List<Entry> rows, long donorVisibleThrough, Runnable onAccepted) {
    boolean donorCurrent = donorVisibleThrough >= local.purgeBound.getState().readerClock();
    for (Entry row : rows) {
      if (!isPurged(row) || (donorCurrent && !row.isPurgeable())) {
        installer.repairIfMoved(row);
        acceptCommittedRow(row);
      }
    }
    capacityWaiters.add(onAccepted);
  }

  private void acceptCommittedRow(Entry row) {
    if (local.slots.hasObsoleteRow(row)) {
      return;
    }
    InFlightEntry inFlight = table.findEntry(row.getVersion());
    if (inFlight == null) {
      installPayload(row, /* dueTime= */ null);
      commit.enqueueCommittedRow(row);
    } else {
      updateEntry(inFlight, true);
    }
  }

  /**
   * Logs a new purge state, and discards the pending entries up to its bound. Each is a repetition,
   * or was never committed and now never will be.
   */
  void applyPurgeState() {
    commit.requestBatch();
    for (InFlightEntry inFlight : table.listPendingEntries()) {
      if (isPurged(inFlight.getPayload())) {
        inFlight.discarded = true;
        inFlight.loggedAsCommitted = true;
        table.markVisible(inFlight);
        inFlight.runVisibilityWaiters();
      }
    }
  }

  private boolean isPurged(Payload payload) {
    return !payload.isControl() && local.purgeBound.coversVersion(payload.getVersion());
  }

  /** Discards the votes of a peer's superseded incarnation, whose disk may be gone. */
  public void voidVotes(int voterIndex) {
    // Another coordinator may not have heard of the new incarnation, and still count them.
    // A read replica's gates allow for that, as for any vote of a voter without a watermark.
    if (!local.config.isReadReplica()) {
      table.advanceAllGates();
    }
    for (InFlightEntry inFlight : table.getAllEntries()) {
      inFlight.voterMask &= ~(1 << voterIndex);
      table.markUncovered(inFlight);
      if (inFlight.dueTime != null) {
        inFlight.dueTime.voidVote(voterIndex);
      }
      if (inFlight.write != null) {
        inFlight.write.voidVote(voterIndex);
      }
    }
  }

  /** Opens a stream to each reachable peer that has none, and submits the group commit. */
  public void pollReplication(long nowNanos) {
    publisher.closeAbandonedStreams(nowNanos);
    publisher.openMissingStreams(nowNanos);
    recountVotesIfNeeded();
    publisher.dueTimes.narrowWideBounds(nowNanos);
    commit.submitBatchIfDue(voterRules, this::onFlushed, nowNanos);
    table.removeExpiredEntries(nowNanos);
    while (!capacityWaiters.isEmpty() && !commit.isBacklogged()) {
      capacityWaiters.remove().run();
    }
  }

  /** Fails every write that has no outcome yet. */
  public void abandonWrites(String reason) {
    for (InFlightEntry inFlight : List.copyOf(table.getAllEntries())) {
      inFlight.abandonWrite(reason);
    }
  }

  /** Restarts every stream as a voting one, and votes for what arrived during recovery. */
  void startVoting() {
    commit.reservations.raiseForgottenVersion(
        local.clock.getLastClock() | Versions.REPLICA_INDEX_MASK);
    table.inheritReservations(local.clock.getLastClock() | Versions.REPLICA_INDEX_MASK);
    peers.getAllPeers().forEach(peer -> peer.outgoing.closeStream());
    table.listPendingEntries().forEach(commit::enqueueEntry);
    commit.requestBatch();
  }

  /** Coordinates a row that has its version, and needs no admission. */
  public void replicateRow(
      Entry row, long timeoutNanos, RequestCallback<Long> callback, long nowNanos) {
    WriteRequest.Content content = new WriteRequest.SingleRow(row.getKey(), row.getValue());
    replicateWrite(
        row, WriteRequest.createInternal(content, nowNanos, timeoutNanos, callback), nowNanos);
  }

  /**
   * Makes the entry {@code version} visible, which a voter reports as committed. Returns false if
   * it is unknown.
   */
  public boolean tryCommitEntry(long version) {
    InFlightEntry inFlight = table.findEntry(version);
    if (inFlight != null) {
      updateEntry(inFlight, /* knownCommitted= */ true);
    }
    return inFlight != null;
  }

  void replicateWrite(Payload payload, WriteRequest request, long nowNanos) {
    InFlightEntry inFlight = table.addOwnPending(payload, nowNanos);
    inFlight.dueTime = publisher.dueTimes.createDueTime(payload);
    inFlight.write =
        new PendingWrite(request, local.config.replicaCount(), local.config.writeQuorum());
    commit.enqueueEntry(inFlight);
    local.timers.scheduleTimeout(
        request.deadlineNanos,
        nowNanos,
        () -> inFlight.write == null,
        () -> inFlight.abandonWrite("the write was not confirmed before its deadline"));
  }

  /** The mask can shrink and grow back between two polls, so the time is compared too. */
  private void recountVotesIfNeeded() {
    int countableVoterMask = peers.getCountableVoterMask();
    if (countableVoterMask != lastCountableVoterMask
        || peers.getIncarnationChangeNanos() != lastIncarnationChangeNanos) {
      lastCountableVoterMask = countableVoterMask;
      lastIncarnationChangeNanos = peers.getIncarnationChangeNanos();
      List.copyOf(table.getAllEntries()).forEach(inFlight -> updateEntry(inFlight, false));
    }
  }

  private void onFlushed(InFlightEntry inFlight, boolean votes, boolean committed) {
    if (inFlight.conflicting) {
      publisher.publishConflict(inFlight);
    }
    boolean castsVote = votes && !inFlight.hasVoteOf(localIndex);
    if (castsVote) {
      inFlight.voterMask |= 1 << localIndex;
    }
    makeVisibleIfCommitted(inFlight, committed);
    if (castsVote) {
      publishVote(inFlight, local.getNowNanos());
    }
    acknowledgeIfDue(inFlight);
    if (committed && !inFlight.queuedForLog) {
      checkInvariant(
          inFlight.visible && inFlight.loggedAsCommitted,
          "an entry keeps its rows until they are visible and logged as committed",
          inFlight.version);
      inFlight.payload = null;
      publisher.notifyWaitingPeers(inFlight);
    }
  }

  private void publishVote(InFlightEntry inFlight, long nowNanos) {
    // With this vote the write can be acknowledged whatever the peers' watermarks say.
    table.advanceGate(inFlight, nowNanos);
    publisher.publishVote(inFlight, nowNanos);
    if (inFlight.write != null) {
      inFlight.write.recordVote(localIndex, inFlight.maturityNanos, inFlight.firmNanos);
    }
  }

  private void updateEntry(InFlightEntry inFlight, boolean knownCommitted) {
    makeVisibleIfCommitted(inFlight, knownCommitted);
    acknowledgeIfDue(inFlight);
  }

  private void makeVisibleIfCommitted(InFlightEntry inFlight, boolean knownCommitted) {
    boolean committed = knownCommitted || peers.isWriteQuorum(inFlight.voterMask);
    if (inFlight.visible || !committed) {
      return;
    }
    installPayload(inFlight.getPayload(), inFlight.dueTime);
    table.markVisible(inFlight);
    if (inFlight.write != null) {
      inFlight.write.setLeaseEndNanos(local.leases.getLeaseEndNanos());
    }
    publisher.publishSettleTime(inFlight);
    if (!inFlight.loggedAsCommitted) {
      commit.enqueueEntry(inFlight);
    }
    inFlight.runVisibilityWaiters();
  }

  private void installPayload(Payload payload, @Nullable DueTime dueTime) {
    installer.installPayload(payload, dueTime);
    if (payload instanceof Entry row && row.isResult()) {
      voterRules.observeResult(row);
    }
  }

  private void acknowledgeIfDue(InFlightEntry inFlight) {
    PendingWrite write = inFlight.write;
    if (write == null || !inFlight.visible) {
      return;
    }
    long nowNanos = local.getNowNanos();
    if (write.checkVotes(
        peers.getCountableVoterMask(),
        inFlight.dueTime,
        nowNanos,
        local.timers,
        () -> acknowledgeIfDue(inFlight))) {
      checkInvariant(
          peers.isWriteQuorum(inFlight.voterMask),
          "an acknowledged write has W votes",
          inFlight.version);
      checkInvariant(
          !inFlight.discarded, "a discarded write is not acknowledged", inFlight.version);
      inFlight.write = null;
      if (inFlight.dueTime != null) {
        inFlight.dueTime.markSettled(nowNanos);
      }
      negatedAckDelay.addSample(inFlight.arrivalNanos - nowNanos, nowNanos);
      acknowledgedCount += write.getRequest().getRowCount();
      write.getRequest().reportSuccess(inFlight.version);
    }
  }
}
