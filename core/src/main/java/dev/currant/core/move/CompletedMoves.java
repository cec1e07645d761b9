package dev.currant.core.move;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One shard's slots after the moves that the topology records as complete. Its control rows have
 * those moves too, unless they lag or a forced recovery gave them up. Immutable.
 */
public final class CompletedMoves {
  static final CompletedMoves NONE = new CompletedMoves(_ -> false, _ -> 0);

  private final SlotRangeMap<SlotOwnership> ownership;

  /** Takes, for each slot, whether this shard owns it, and the epoch of its last move or 0. */
  public CompletedMoves(IntPredicate ownedSlots, IntUnaryOperator epochs) {
    ownership =
        SlotRangeMap.createFromSlots(
            slot ->
                new SlotOwnership(
                    ownedSlots.test(slot),
                    epochs.applyAsInt(slot),
                    CopyMark.LOST,
                    0,
                    PurgeHistory.NONE,
                    CopyMark.LOST));
  }

  /** Returns the slots that moved into or out of the shard after {@code state}. */
  BitSet selectMissedSlots(SlotRangeMap<SlotOwnership> state) {
    return state.combineWith(ownership, CompletedMoves::isMissed).selectSlots(missed -> missed);
  }

  /**
   * Returns {@code state} with the moves that it lacks, or null if it lacks none. A slot that one
   * of them brought is empty, unless it was readable in {@code state}.
   *
   * @param maxEpoch below that of the shard's active move
   */
  public @Nullable MoveState applyMissedMoves(MoveState state, int maxEpoch) {
    BitSet slots = selectMissedSlots(state.ownership());
    if (slots.isEmpty()) {
      return null;
    }
    int epoch = slots.stream().map(slot -> ownership.getValue(slot).epoch()).max().orElseThrow();
    MoveState applied =
        new MoveState(
            new SlotMove(Math.min(epoch, maxEpoch), -1, -1, new BitSet()),
            CopyMark.LOST,
            MovePhase.RELEASED,
            0,
            0,
            state.fenceClock(),
            state
                .computeReadOwnership()
                .combineWith(
                    ownership, (last, next) -> isMissed(last, next) ? applyMove(last, next) : last),
            0,
            ExpiryHistory.NONE);
    return applied.isAfter(state) ? applied : null;
  }

  private static SlotOwnership applyMove(SlotOwnership last, SlotOwnership completed) {
    return last.owned() && completed.owned()
        ? new SlotOwnership(
            true,
            completed.epoch(),
            CopyMark.encodeRetainingAttempt(last.epoch()),
            last.handoffClock(),
            last.purges(),
            completed.lossSequence(),
            last.expiry())
        : completed.addPurges(last.purges());
  }

  private static boolean isMissed(SlotOwnership last, SlotOwnership completed) {
    return completed.epoch() > last.epoch() && (completed.owned() || last.owned());
  }
}
