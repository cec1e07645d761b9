package dev.currant.core.move;

/**
 * The steps of one attempt at a move, in the order in which a shard takes them. That order is part
 * of the disk format.
 */
public enum MovePhase {
  /** Source: the destination's members copy the rows and follow the log. */
  COPYING,
  /** Source: no write of the slots is stamped. */
  SEALED,
  /** Source: no entry of the slots gets a vote. */
  CLOSED,
  /** Source: a Paxos proposal to commit this attempt, or to reopen the slots for the next. */
  PROPOSED,
  /** Source: the rows of this attempt are final. */
  COMMITTED,
  /** Source: it no longer answers, and deletes the rows. */
  RELEASED,
  /** Destination: it answers reads. Only a voter with a complete copy votes for this. */
  READABLE,
  /** Destination: it owns the slots. */
  OPEN;

  public boolean isBetween(MovePhase first, MovePhase last) {
    return compareTo(first) >= 0 && compareTo(last) <= 0;
  }
}
