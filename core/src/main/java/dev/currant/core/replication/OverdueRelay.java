package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.Times;
import dev.currant.core.wire.EntryRecord;
import java.util.List;

/**
 * Sends a read replica's overdue pending entries to the voters, which complete them or report them
 * as committed. A read replica cannot vote, and the only voter that knew an entry may be gone.
 * Owned by the replica thread.
 */
public final class OverdueRelay {
  private static final long CHECK_INTERVAL_NANOS = 20 * MILLISECOND;

  /** The time for a voter's flush, beyond the round trip within which its vote would arrive. */
  private static final long GRACE_NANOS = 50 * MILLISECOND;

  private static final long RETRY_INTERVAL_NANOS = 500 * MILLISECOND;

  /** Bounds the work that a read replica gives a voter in one round trip. */
  private static final long MAX_BUFFERED_BYTES = 256 << 10;

  private final PeerSet peers;
  private final EntryTable table;
  private long nextCheckNanos = Times.DISTANT_PAST;

  public OverdueRelay(PeerSet peers, EntryTable table) {
    this.peers = peers;
    this.table = table;
  }

  /**
   * Age is counted up to {@code causalHorizonNanos}, so that nothing is relayed while the missing
   * votes may be in a backlog, as after a pause.
   */
  public void relayOverdueEntries(long causalHorizonNanos, long nowNanos) {
    if (nowNanos < nextCheckNanos) {
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    table
        .streamGatingEntries()
        .takeWhile(inFlight -> inFlight.arrivalNanos + GRACE_NANOS < causalHorizonNanos)
        .filter(inFlight -> nowNanos - inFlight.relayNanos >= RETRY_INTERVAL_NANOS)
        .forEach(inFlight -> relayEntry(inFlight, nowNanos));
  }

  private void relayEntry(InFlightEntry inFlight, long nowNanos) {
    for (Peer peer : peers) {
      StreamSender sender = peer.getOutgoing();
      if (sender != null
          && sender.getBufferedBytes() < MAX_BUFFERED_BYTES
          && peer.isReachableVoter(nowNanos)) {
        peer.outgoing.appendUnlimited(
            List.of(EntryRecord.createUntimed(inFlight.getPayload(), false)));
        inFlight.relayNanos = nowNanos;
      }
    }
  }
}
