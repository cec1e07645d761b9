package dev.currant.core.replication;

import static dev.currant.core.api.Invariants.checkInvariant;

import dev.currant.core.hold.HeldKeys;
import dev.currant.core.hold.VoteHold;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.StreamRecord;
import java.util.ArrayList;
import java.util.List;

/** Writes this replica's votes and notices to the outgoing streams. Owned by the replica thread. */
public final class VotePublisher {
  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final GroupCommit commit;
  private final VoteHold hold;
  private final HeldKeys heldKeys;
  private final int localIndex;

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
    hold.countVotes(inFlight.getPayload().getEntryCount(), nowNanos);
    EntryRecord record = createVoteRecord(inFlight, nowNanos);
    inFlight.maturityNanos = record.maturityNanos();
    inFlight.firmNanos = record.firmNanos();
    for (Peer peer : peers) {
      peer.appendRecord(inFlight.hasVoteOf(peer.index) ? record.dropPayload() : record);
    }
    if (record.saved()) {
      inFlight.waitingPeerMask = 0;
    }
  }

  /**
   * A peer may never get W votes itself: some went to its previous incarnation or a lost stream.
   */
  void notifyWaitingPeers(InFlightEntry inFlight) {
    if (inFlight.waitingPeerMask == 0) {
      return;
    }
    EntryRecord notice = EntryRecord.createSavedNotice(inFlight.version);
    for (Peer peer : peers) {
      if ((inFlight.waitingPeerMask & (1 << peer.index)) != 0) {
        peer.appendRecord(notice);
      }
    }
    inFlight.waitingPeerMask = 0;
  }

  /**
   * Sends the pending entries to {@code peer} again. The peer's report that one of them is saved
   * may have been lost with its previous stream, and a snapshot import completes no pending entry.
   */
  void repeatPendingEntries(Peer peer) {
    peer.outgoing.appendUnlimited(describePendingEntries(local.getNowNanos()));
  }

  void openMissingStreams(long nowNanos) {
    for (Peer peer : peers) {
      if (peer.getOutgoing() == null && peer.isReachable(nowNanos)) {
        openStream(peer, nowNanos);
      }
    }
  }

  private void openStream(Peer peer, long nowNanos) {
    List<StreamRecord> head = new ArrayList<>(heldKeys.describeRequests());
    head.addAll(table.describeRecentVotes(localIndex, peer.index));
    head.addAll(describePendingEntries(nowNanos));
    peer.outgoing.openStream(head, local.clock.advanceClock(nowNanos, 0));
    commit.requestBatch();
  }

  private List<EntryRecord> describePendingEntries(long nowNanos) {
    return table.listPendingEntries().stream()
        .map(inFlight -> createVoteRecord(inFlight, nowNanos))
        .toList();
  }

  private EntryRecord createVoteRecord(InFlightEntry inFlight, long nowNanos) {
    return new EntryRecord(
        inFlight.version,
        inFlight.hasVoteOf(localIndex),
        inFlight.visible,
        hold.computeMaturityNanos(inFlight.getPayload(), nowNanos),
        hold.getFirmNanos(nowNanos),
        inFlight.getPayload());
  }
}
