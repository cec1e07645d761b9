package dev.currant.core.handoff;

import dev.currant.core.move.CompletedMoves;
import dev.currant.core.move.MoveState;
import org.jspecify.annotations.Nullable;

/**
 * Writes the outcome of the completed moves of one topology again, if a forced recovery gave up
 * their control rows. Those were committed before the topology recorded the moves, so they are lost
 * if they are still missing after a write that began later. Owned by the replica thread.
 */
final class MissedMoves {
  private final CompletedMoves completedMoves;
  private final int maxEpoch;
  private final ControlWriter writer;
  private @Nullable MoveState checkedState;
  private @Nullable MoveState step;

  /** {@code writer} must be new. */
  MissedMoves(CompletedMoves completedMoves, int maxEpoch, ControlWriter writer) {
    this.completedMoves = completedMoves;
    this.maxEpoch = maxEpoch;
    this.writer = writer;
  }

  /** Returns whether {@code known} lacks none of the moves. */
  boolean advanceRepair(MoveState known, long nowNanos) {
    if (!known.equals(checkedState)) {
      checkedState = known;
      step = completedMoves.applyMissedMoves(known, maxEpoch);
    }
    if (step == null) {
      return true;
    }
    writer.takeDueStep(() -> writer.requireCurrentState(step), nowNanos);
    return false;
  }
}
