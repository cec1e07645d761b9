package dev.currant.core.replication;

import dev.currant.core.time.Times;

/** A voter's promise to vote for no entry of a key below one version. See {@link VoterRules}. */
final class Reservation {
  final byte[] key;
  final long version;

  /**
   * An entry that was queued for the log at a lower {@link ReservationTable#getSequence} may get a
   * vote.
   */
  final long sequence;

  /** Whether the result may extend a deadline. */
  final boolean mayRenew;

  final long arrivalNanos;

  /** The clock of the log batch that holds the reservation, or 0. */
  long batchClock;

  /** Other threads read it through {@link ReservationTable#watchReservations}. */
  volatile boolean ended;

  /** When an overdue reservation is next compared with the key's row. */
  long nextCheckNanos = Times.DISTANT_PAST;

  /** When a plain row above the reservation was first found. */
  long coveredNanos = Times.DISTANT_FUTURE;

  Reservation(byte[] key, long version, long sequence, boolean mayRenew, long arrivalNanos) {
    this.mayRenew = mayRenew;
    this.key = key;
    this.version = version;
    this.sequence = sequence;
    this.arrivalNanos = arrivalNanos;
  }
}
