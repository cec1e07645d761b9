package dev.currant.core.sequencer;

import dev.currant.core.time.Times;
import java.util.List;

/** Attempts of one key that share a version, a reservation and a result. */
final class Batch {
  final KeyQueue queue;
  final List<Attempt> attempts;

  /** The streams that were synchronized before the key's row was read. */
  final SynchronizedStreams streams;

  /** The last move of the key's slot at that time. */
  final int slotEpoch;

  /** At least 1 once stamps are requested, and at least the number of updates. */
  int updateCount;

  /** The number of consecutive stamps that end at {@link #version}. */
  int stampCount;

  long version;

  /** When the batch stops waiting for the voters' grants. */
  long waitEndNanos;

  /** When a granted batch stops waiting for its senders' confirmations. */
  long confirmationEndNanos = Times.DISTANT_FUTURE;

  /** Whether the reservation is announced as one that may extend a deadline. */
  boolean mayRenew;

  int grantMask;
  int refusalMask;

  Batch(KeyQueue queue, List<Attempt> attempts, SynchronizedStreams streams, int slotEpoch) {
    this.queue = queue;
    this.attempts = attempts;
    this.streams = streams;
    this.slotEpoch = slotEpoch;
  }

  boolean hasRewrite() {
    return attempts.stream().anyMatch(Attempt::isRewrite);
  }
}
