package dev.currant.core.replication;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Replicates the control rows of slot moves, and reads their votes. Owned by the replica thread.
 */
public final class ControlEntries {
  private static final long WRITE_TIMEOUT_NANOS = 2 * Times.SECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final GroupCommit commit;
  private final Replicator replicator;

  public ControlEntries(
      LocalReplica local,
      PeerSet peers,
      EntryTable table,
      GroupCommit commit,
      Replicator replicator) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.commit = commit;
    this.replicator = replicator;
  }

  /**
   * Coordinates a control row and returns its version. It bypasses admission, and needs no version
   * floor, since control rows are ordered by value.
   */
  public long writeRow(byte[] value, @Nullable RequestCallback<Long> callback, long nowNanos) {
    long version = local.clock.takeStamp(local.clock.readClock()) | local.config.replicaIndex();
    Entry row = Entry.createControl(value, version);
    local.slots.observePayload(row);
    if (callback == null) {
      commit.enqueueEntry(table.addOwnPending(row, nowNanos));
    } else {
      replicator.replicateRow(row, WRITE_TIMEOUT_NANOS, callback, nowNanos);
    }
    return version;
  }

  /** Returns whether the votes for {@code version} are still recorded. */
  public boolean isTracked(long version) {
    return table.findEntry(version) != null;
  }

  /**
   * Returns whether W voters voted for {@code version} in trusted streams. All that they had voted
   * for earlier is then visible or pending here.
   */
  public boolean isConfirmed(long version) {
    int voterMask = getVoterMask(version);
    for (Peer peer : peers) {
      if (peer.getTrustedWatermark() == null || peer.getIncoming().isBroken()) {
        voterMask &= ~(1 << peer.index);
      }
    }
    return peers.isWriteQuorum(voterMask);
  }

  public boolean hasAllReachableVotes(long version, long nowNanos) {
    int voterMask = getVoterMask(version);
    return peers.countPeers(
            peer -> !peer.isSuspectedVoter(nowNanos) && (voterMask & (1 << peer.index)) == 0)
        == 0;
  }

  private int getVoterMask(long version) {
    InFlightEntry inFlight = table.findEntry(version);
    return inFlight == null ? 0 : inFlight.voterMask;
  }

  /** Returns whether a client's write is pending in one of {@code slots}. */
  public boolean hasPendingRows(BitSet slots) {
    for (InFlightEntry inFlight : table.listPendingEntries()) {
      if (inFlight.getPayload().hasRowIn(slots)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reports UNKNOWN for the pending writes of slots that a lost handoff may have moved without
   * them.
   */
  public void abandonUnwritableRows() {
    for (InFlightEntry inFlight : table.listPendingEntries()) {
      if (local.slots.refusesWrite(inFlight.getPayload())) {
        inFlight.abandonWrite("the slot may have moved before a forced recovery");
      }
    }
  }

  /** Runs {@code action} once every entry that is visible now is logged as committed. */
  public void awaitLoggedRows(Runnable action) {
    commit.awaitNextBatch(_ -> action.run());
  }

  /** Votes for the pending entries that no longer need to wait for a step of a move. */
  public void castWithheldVotes() {
    for (InFlightEntry inFlight : table.listPendingEntries()) {
      if (inFlight.voteWithheld && !local.slots.withholdsVote(inFlight.getPayload())) {
        commit.enqueueEntry(inFlight);
      }
    }
  }
}
