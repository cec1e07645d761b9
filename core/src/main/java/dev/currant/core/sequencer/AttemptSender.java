package dev.currant.core.sequencer;

import dev.currant.core.peer.Peer;
import dev.currant.core.wire.AttemptRecord;
import dev.currant.core.wire.ConfirmationRecord;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/** The sequencer's end of one {@link SequencerLink}. Owned by the replica thread. */
final class AttemptSender {
  final Peer peer;

  /** The attempts that have no outcome and are not withdrawn. */
  private final LongOpenHashSet awaitedAttemptIds = new LongOpenHashSet();

  private long reservedClock;

  AttemptSender(Peer peer) {
    this.peer = peer;
  }

  Attempt createAttempt(AttemptRecord record, long nowNanos) {
    Attempt attempt =
        new Attempt(
            record,
            peer.index,
            this,
            () -> !awaitedAttemptIds.contains(record.attemptId()),
            outcome -> {
              awaitedAttemptIds.remove(record.attemptId());
              peer.appendRecord(outcome);
            },
            nowNanos);
    awaitedAttemptIds.add(record.attemptId());
    return attempt;
  }

  void receiveConfirmation(ConfirmationRecord record) {
    awaitedAttemptIds.remove(record.withdrawnAttemptId());
    reservedClock = Math.max(reservedClock, record.reservedClock());
  }

  /** See {@link ConfirmationRecord}. */
  long getReservedClock() {
    return reservedClock;
  }
}
