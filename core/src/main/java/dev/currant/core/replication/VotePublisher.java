package dev.currant.core.replication;

import static dev.currant.core.api.Invariants.checkInvariant;

import dev.currant.core.due.DueTime;
import dev.currant.core.hold.HeldKeys;
import dev.currant.core.hold.VoteHold;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.Times;
import dev.currant.core.wire.DueBounds;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.ExpiryBoundRecord;
import dev.currant.core.wire.RenewalRecord;
import dev.currant.core.wire.ReservationConflict;
import dev.currant.core.wire.ReservationRecord;
import dev.currant.core.wire.StreamRecord;
import dev.currant.protocol.Versions;
import java.util.ArrayList;
import java.util.List;

/** Writes this replica's votes and notices to the outgoing streams. Owned by the replica thread. */
public final class VotePublisher {
  /**
   * A peer votes for each old entry in a stream, and relays it to members that have forgotten it. A
   * catch-up needs neither step, and no datagrams. See journal/waking-peers.md.
   */
  private static final long MAX_SILENT_BACKLOG_BYTES = 512 << 10;

  final DueTimes dueTimes;

  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final GroupCommit commit;
  private final VoteHold hold;
  private final HeldKeys heldKeys;
  private final int localIndex;
  private int publishedEpoch;

  public VotePublisher(
      LocalReplica local,
      PeerSet peers,
      EntryTable table,
      GroupCommit commit,
      VoteHold hold,
      HeldKeys heldKeys) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.commit = commit;
    this.hold = hold;
    this.dueTimes = new DueTimes(local, peers);
    this.heldKeys = heldKeys;
    this.localIndex = local.config.replicaIndex();
  }

  /** Appends the vote to every stream, and sets {@link InFlightEntry#maturityNanos}. */
  void publishVote(InFlightEntry inFlight, long nowNanos) {
    checkInvariant(local.isVoting(), "only a recovered replica votes", inFlight.version);
    checkInvariant(
        inFlight.visible || !inFlight.gating || inFlight.gateAdvanced,
        "an entry is visible or gates every read before this replica votes for it",
        inFlight.version);
    checkInvariant(
        inFlight.hasVoteOf(localIndex)
            && (inFlight.loggedAsCommitted || inFlight.pendingBatchClock != 0),
        "a replica publishes a vote only for an entry in its log",
        inFlight.version);
    // A snapshot import brings control rows that no stream has carried.
    int settledEpoch = local.slots.getView().committed.getSettledEpoch();
    if (settledEpoch > publishedEpoch) {
      publishedEpoch = settledEpoch;
      local.slots.getControlRows().forEach(this::publishControlRow);
    }
    hold.countVote(inFlight.getPayload(), nowNanos);
    inFlight.maturityNanos = hold.computeMaturityNanos(inFlight.getPayload(), nowNanos);
    inFlight.firmNanos = hold.computeFirmNanos(inFlight.getPayload(), nowNanos);
    DueTime dueTime = inFlight.dueTime;
    if (dueTime != null) {
      dueTimes.recordOwnVote(
          inFlight, dueTime, hold.computeBaseMaturityNanos(inFlight.firmNanos, nowNanos), nowNanos);
    }
    table.includeDueTime(inFlight);
    EntryRecord record =
        createVoteRecord(inFlight, inFlight.maturityNanos, inFlight.firmNanos, nowNanos);
    if (inFlight.getPayload().isControl()) {
      peers.forEach(Peer::appendExpiryBound);
    }
    for (Peer peer : peers.getAllPeers()) {
      peer.appendRecord(inFlight.hasVoteOf(peer.index) ? record.dropPayload() : record);
      // A peer without a vote sends no record of the entry, and may hear no other voter.
      if (!peer.isReachableVoter(nowNanos)) {
        inFlight.waitingPeerMask |= 1 << peer.index;
      }
    }
    inFlight.waitingPeerMask =
        record.committed() ? 0 : inFlight.waitingPeerMask | peers.getReadReplicaMask();
  }

  /**
   * Tells the peers that have not voted yet when an entry of this coordinator takes effect. Their
   * own votes mature later, so one late stream from another voter would otherwise delay their reads
   * of the key.
   */
  void publishSettleTime(InFlightEntry inFlight) {
    DueTime dueTime = inFlight.dueTime;
    if (inFlight.gating || dueTime == null || dueTime.getSettleNanos() == Times.DISTANT_FUTURE) {
      return;
    }
    EntryRecord notice =
        EntryRecord.createCommittedNotice(
            inFlight.version, dueTimes.describeBounds(dueTime, /* excessNanos= */ 0));
    for (Peer peer : peers.getAllPeers()) {
      if (peer.hasTokenlessReads() && !inFlight.hasVoteOf(peer.index)) {
        peer.appendRecord(notice);
      }
    }
  }

  /**
   * A peer may never get W votes itself: some went to its previous incarnation or a lost stream.
   */
  void notifyWaitingPeers(InFlightEntry inFlight) {
    if (inFlight.waitingPeerMask == 0) {
      return;
    }
    EntryRecord notice = EntryRecord.createCommittedNotice(inFlight.version);
    for (Peer peer : peers.getAllPeers()) {
      if ((inFlight.waitingPeerMask & (1 << peer.index)) != 0) {
        peer.appendRecord(notice);
      }
    }
    inFlight.waitingPeerMask = 0;
  }

  /**
   * Sends the pending entries to {@code peer} again. The peer's report that one of them is
   * committed may have been lost with its previous stream, and a snapshot import completes no
   * pending entry.
   */
  void repeatPendingEntries(Peer peer) {
    peer.outgoing.appendUnlimited(describePendingEntries(peer, local.getNowNanos()));
  }

  /**
   * Keeps every stream in causal order: a committed step of a move precedes all that it allowed.
   */
  void publishControlRow(Entry row) {
    if (!local.config.isReadReplica()) {
      peers.getAllPeers().forEach(peer -> peer.appendRecord(describeCommittedRow(row)));
    }
  }

  private static EntryRecord describeCommittedRow(Entry row) {
    return EntryRecord.createCommittedNotice(row.getVersion()).replacePayload(row);
  }

  /** Call it before {@link #publishVote}. */
  void publishConflict(InFlightEntry inFlight) {
    int coordinatorIndex = Versions.getCoordinatorIndex(inFlight.version);
    if (peers.containsPeer(coordinatorIndex)) {
      peers.getPeer(coordinatorIndex).appendRecord(new ReservationConflict(inFlight.version));
    }
  }

  /** Closes each stream whose silent receiver would be better off with a catch-up. */
  void closeAbandonedStreams(long nowNanos) {
    for (Peer peer : peers.getAllPeers()) {
      StreamSender sender = peer.getOutgoing();
      if (sender != null
          && sender.getUnsentBytes() > MAX_SILENT_BACKLOG_BYTES
          && !peer.isReachable(nowNanos)) {
        peer.outgoing.closeStream();
      }
    }
  }

  void openMissingStreams(long nowNanos) {
    if (mayBeBehindAPurge(nowNanos)) {
      return;
    }
    for (Peer peer : peers.getAllPeers()) {
      if (peer.getOutgoing() == null && peer.isReachable(nowNanos)) {
        openStream(peer, nowNanos);
      }
    }
  }

  /**
   * Another old disk must not take this one's pending entries. Of any W disks one is intact, and
   * shows in its packets whether this one is behind a purge.
   */
  private boolean mayBeBehindAPurge(long nowNanos) {
    return !local.isDiskComplete()
        && !local.config.isReadReplica()
        && table.getPendingCount() > 0
        && peers.countPeers(peer -> peer.isReachable(nowNanos))
            < local.config.getWriteQuorumPeerCount();
  }

  private void openStream(Peer peer, long nowNanos) {
    List<StreamRecord> head =
        new ArrayList<>(peer.isReadReplica() ? List.of() : heldKeys.describeRequests());
    if (!local.config.isReadReplica()) {
      local.slots.getControlRows().forEach(row -> head.add(describeCommittedRow(row)));
    }
    if (!peer.isReadReplica()) {
      commit
          .reservations
          .streamReservations()
          .forEach(
              reservation ->
                  head.add(
                      new ReservationRecord(
                          reservation.key,
                          reservation.version,
                          /* isCopy= */ true,
                          reservation.mayRenew)));
    }
    if (local.expiryBound.getClock() != 0) {
      head.add(new ExpiryBoundRecord(local.expiryBound.getClock()));
    }
    if (local.environment.featureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)) {
      commit
          .reservations
          .streamRenewals()
          .forEach(held -> head.add(new RenewalRecord(held.key, held.version)));
    }
    head.addAll(table.describeConflicts(peer.index));
    head.addAll(table.describeRecentVotes(localIndex, peer.index));
    head.addAll(describePendingEntries(peer, nowNanos));
    peer.outgoing.openStream(head, local.clock.advanceClock(nowNanos, 0));
    commit.requestBatch();
  }

  /**
   * A read replica relies on a vote's firm time, and the coordinator may hold this vote with an
   * earlier one. Its own pending entries are left to {@link OverdueRelay}.
   */
  private List<EntryRecord> describePendingEntries(Peer receiver, long nowNanos) {
    if (local.config.isReadReplica()) {
      return List.of();
    }
    List<InFlightEntry> entries = table.listPendingEntries();
    entries.forEach(inFlight -> inFlight.sentBeforeVote |= !inFlight.hasVoteOf(localIndex));
    return entries.stream()
        .map(
            inFlight ->
                receiver.isReadReplica()
                    ? EntryRecord.createUntimed(
                        inFlight.getPayload(), inFlight.hasVoteOf(localIndex))
                    : createVoteRecord(
                        inFlight,
                        hold.computeMaturityNanos(inFlight.getPayload(), nowNanos),
                        hold.computeFirmNanos(inFlight.getPayload(), nowNanos),
                        nowNanos))
        .toList();
  }

  private EntryRecord createVoteRecord(
      InFlightEntry inFlight, long maturityNanos, long firmNanos, long nowNanos) {
    DueBounds dueBounds =
        inFlight.dueTime == null
            ? null
            : dueTimes.describeBounds(
                inFlight.dueTime,
                maturityNanos - hold.computeBaseMaturityNanos(firmNanos, nowNanos));
    return new EntryRecord(
        inFlight.version,
        inFlight.hasVoteOf(localIndex),
        inFlight.visible,
        maturityNanos,
        firmNanos,
        dueBounds,
        inFlight.getPayload());
  }
}
