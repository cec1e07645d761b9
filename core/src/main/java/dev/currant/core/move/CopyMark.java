package dev.currant.core.move;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * What one disk holds of one slot.
 *
 * @param epoch the disk has no row of the slot from before this move
 * @param settled whether that move has opened or released the slot
 * @param attempt the last attempt whose final rows the disk holds, or {@link #INCOMPLETE} or {@link
 *     #RELEASED}
 * @param lossSequence that of the source voters from which the rows came; 0 once settled
 */
record CopyMark(int epoch, boolean settled, int attempt, int lossSequence) {
  static final CopyMark NEVER_MOVED = new CopyMark(0, true, 0, 0);
  static final int INCOMPLETE = 0;
  static final int RELEASED = -1;

  /** The attempt of a move whose rows a forced recovery gave up, so that no disk lacks any. */
  static final int LOST = Integer.MAX_VALUE;

  /**
   * A source reuses its attempt numbers after a loss. A copy of another loss sequence has other
   * rows.
   */
  boolean isCompleteFor(SlotOwnership ownership) {
    return epoch == ownership.epoch()
        && (settled || lossSequence == ownership.lossSequence())
        && attempt >= ownership.attempt();
  }

  boolean isSupersededBy(CopyMark newCopy) {
    return epoch < newCopy.epoch
        || (epoch == newCopy.epoch && !settled && lossSequence != newCopy.lossSequence);
  }

  /** Returns 0 unless the disk has begun to copy the move {@code moveEpoch}. */
  int getLossSequence(int moveEpoch) {
    return epoch == moveEpoch ? lossSequence : 0;
  }

  CopyMark replaceLossSequence(int sequence) {
    return new CopyMark(epoch, settled, attempt, sequence);
  }

  /**
   * Returns the mark under a committed {@code ownership}. A copy that is incomplete at the opening
   * starts again, since the peers may then purge the tombstones that it lacks.
   */
  CopyMark settleMark(SlotOwnership ownership) {
    if (ownership.epoch() < epoch || (ownership.epoch() == epoch && settled)) {
      return this;
    }
    int keptAttempt =
        isCompleteFor(ownership) ? Math.max(attempt, ownership.attempt()) : INCOMPLETE;
    if (ownership.attempt() == LOST || isRetainedBy(ownership.attempt())) {
      keptAttempt = ownership.attempt();
    }
    return new CopyMark(ownership.epoch(), true, ownership.owned() ? keptAttempt : RELEASED, 0);
  }

  /** Returns whether the rows that the disk had under {@code earlier} must be deleted. */
  boolean discardsRowsOf(CopyMark earlier) {
    return (epoch != earlier.epoch && !earlier.isRetainedBy(attempt))
        || (!settled && lossSequence != earlier.lossSequence)
        || (settled && !earlier.settled && (attempt == INCOMPLETE || attempt == LOST));
  }

  /**
   * Returns the attempt of a lost move whose slot had left by a lost move too. Its complete copies
   * are those from {@code formerEpoch}.
   */
  static int encodeRetainingAttempt(int formerEpoch) {
    return LOST - 1 - formerEpoch;
  }

  private boolean isRetainedBy(int nextAttempt) {
    return nextAttempt == encodeRetainingAttempt(epoch) && (epoch == 0 || attempt > INCOMPLETE);
  }

  /** Returns whether rows are still arriving, or are not yet this shard's. */
  boolean isInTransit() {
    return !settled || (epoch > 0 && attempt == INCOMPLETE);
  }

  /** Returns whether rows from a disk with the mark {@code donor} belong on this one. */
  boolean acceptsRowsOf(CopyMark donor) {
    return epoch == donor.epoch
        && settled == donor.settled
        && lossSequence == donor.lossSequence
        && attempt != RELEASED;
  }

  /** Returns the mark after all rows of a disk with the mark {@code donor} were added. */
  CopyMark mergeMark(CopyMark donor) {
    return acceptsRowsOf(donor) && donor.attempt > attempt ? donor : this;
  }

  void encodeTo(DataOutput output) throws IOException {
    output.writeInt(epoch);
    output.writeBoolean(settled);
    output.writeInt(attempt);
  }

  static CopyMark decodeFrom(ByteBuffer input) {
    return new CopyMark(input.getInt(), input.get() != 0, input.getInt(), 0);
  }
}
