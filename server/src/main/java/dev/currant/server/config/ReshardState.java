package dev.currant.server.config;

import dev.currant.core.move.SlotMove;
import dev.currant.server.config.Topology.SlotRange;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Topology} records about resharding. See journal/resharding.md.
 *
 * @param ballot the highest that any command has announced
 * @param proposal the highest proposed step by number and then ballot, unless it is applied
 * @param appliedStep the number of the last chosen step, or 0
 * @param activeMoves that step's moves whose slots have not been handed off yet
 * @param movedRanges the slots that have ever moved, in ascending order
 */
public record ReshardState(
    long ballot,
    @Nullable ReshardStep proposal,
    int appliedStep,
    List<SlotMove> activeMoves,
    List<MovedRange> movedRanges) {
  public static final ReshardState INITIAL = new ReshardState(0, null, 0, List.of(), List.of());

  private static final Comparator<ReshardStep> PROPOSAL_ORDER =
      Comparator.comparingInt(ReshardStep::number).thenComparingLong(ReshardStep::ballot);

  /**
   * Slots with a common history.
   *
   * @param epoch that of their last move, which was from {@code previousShard}
   * @param previousEpoch that of the move before, or 0
   * @param initialShard their shard when the cluster was created
   */
  public record MovedRange(
      SlotRange slots, int epoch, int previousEpoch, int previousShard, int initialShard) {}

  public ReshardState {
    activeMoves = List.copyOf(activeMoves);
    movedRanges = List.copyOf(movedRanges);
    proposal = proposal != null && proposal.number() > appliedStep ? proposal : null;
  }

  /** Returns this state with the higher ballot and the higher proposal. */
  public ReshardState raiseRegisters(long otherBallot, @Nullable ReshardStep otherProposal) {
    boolean isOtherHigher =
        proposal == null
            || (otherProposal != null && PROPOSAL_ORDER.compare(otherProposal, proposal) > 0);
    return new ReshardState(
        Math.max(ballot, otherBallot),
        isOtherHigher ? otherProposal : proposal,
        appliedStep,
        activeMoves,
        movedRanges);
  }
}
