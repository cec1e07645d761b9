package dev.currant.core.replication;

import dev.currant.core.move.SlotView;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import dev.currant.protocol.Versions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Ends the pending entries of slots that have moved. The destination has each of their rows that
 * got W votes, and no other can get them any more. Owned by the replica thread.
 */
final class ObsoleteEntries {
  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final GroupCommit commit;
  private SlotView lastView;

  ObsoleteEntries(LocalReplica local, PeerSet peers, EntryTable table, GroupCommit commit) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.commit = commit;
    this.lastView = local.slots.getView();
  }

  /** Call this as soon as a control row is installed, before any further vote. */
  void discardPendingEntries() {
    BitSet movedSlots = local.slots.getView().selectMovedSlots(lastView);
    lastView = local.slots.getView();
    for (InFlightEntry inFlight : table.listPendingEntries()) {
      Payload payload = inFlight.getPayload();
      if (!payload.hasRowIn(movedSlots)) {
        continue;
      }
      inFlight.abandonWrite("the slot moved before the write was confirmed");
      if (local.slots.hasObsoleteRow(payload) && !inFlight.loggedAsCommitted) {
        replaceWithRows(inFlight);
        peers.forEach(peer -> requestRepetition(peer, payload));
      }
    }
  }

  /** Forgets a pending entry. Its readers wait for the entries of {@link #splitPayload} instead. */
  void replaceWithRows(InFlightEntry inFlight) {
    List<InFlightEntry> remainder = splitPayload(inFlight.getPayload());
    table.removePending(inFlight);
    runWaitersAfter(remainder, inFlight);
  }

  /** Makes each row of {@code payload} that is not obsolete a pending entry, and returns those. */
  List<InFlightEntry> splitPayload(Payload payload) {
    List<InFlightEntry> remainder = new ArrayList<>();
    for (Entry row : local.slots.removeObsoleteRows(payload)) {
      InFlightEntry inFlight = table.findEntry(row.getVersion());
      if (inFlight == null) {
        inFlight = table.addGatingPending(row, Times.DISTANT_PAST, local.getNowNanos());
        if (!local.config.isReadReplica()) {
          commit.enqueueEntry(inFlight);
        }
      }
      table.advanceGate(inFlight, Times.DISTANT_PAST);
      inFlight.lacksCastVotes = true;
      remainder.add(inFlight);
    }
    return remainder;
  }

  /**
   * A row that a coordinator with an old map stamped after the handoff can become valid when its
   * slot returns. The stream's watermarks must not cover it, so a new stream is requested.
   */
  void requestRepetition(Peer peer, Payload discarded) {
    for (Entry row : discarded.getEntries()) {
      if (!peer.isReadReplica()
          && local.slots.hasObsoleteRow(row)
          && Versions.getStamp(row.getVersion()) > local.slots.getHandoffClock(row.getSlot())) {
        peer.getIncoming().markBroken();
      }
    }
  }

  private static void runWaitersAfter(List<InFlightEntry> remainder, InFlightEntry discarded) {
    int[] remainingCount = {remainder.size() + 1};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            discarded.runVisibilityWaiters();
          }
        };
    remainder.forEach(inFlight -> inFlight.awaitVisibility(countDown));
    countDown.run();
  }
}
