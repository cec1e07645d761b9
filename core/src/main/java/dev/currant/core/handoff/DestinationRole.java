package dev.currant.core.handoff;

import dev.currant.core.move.ControlValue;
import dev.currant.core.move.MoveMessage;
import dev.currant.core.move.MovePhase;
import dev.currant.core.move.MoveState;
import dev.currant.core.move.SlotMove;
import dev.currant.core.move.SlotView;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.ControlEntries;
import dev.currant.core.time.HybridClock;
import org.jspecify.annotations.Nullable;

/** Reports a destination member's copy, and takes the steps of a destination voter. */
final class DestinationRole implements MoveRole {
  final SourceCopy copy;
  private final SlotMove move;
  private final LocalReplica local;
  private final ControlWriter writer;
  private final StatusSender sender;
  private @Nullable MoveState committedState;
  private long releaseClock;
  private int highestLossSequence;

  DestinationRole(SlotMove move, LocalReplica local, PeerSet peers, ControlEntries entries) {
    this.move = move;
    this.local = local;
    this.copy = new SourceCopy(move, local, peers);
    this.writer = new ControlWriter(local, peers, entries);
    this.sender = new StatusSender(local);
  }

  @Override
  public SlotMove getMove() {
    return move;
  }

  @Override
  public void receiveMessage(MoveMessage message, long nowNanos) {
    if (!(message instanceof MoveMessage.SourceStatus status)
        || status.state().getEpoch() != move.epoch()) {
      return;
    }
    // Shard time follows during the copy already, since a step in it delays votes for a while.
    local.clock.raiseShardOffset(status.clock() - nowNanos);
    local.clock.observeClock(status.clock());
    if (status.state().hasCommittedAttempt()) {
      committedState = status.state();
      copy.recordCommit(committedState);
    }
    releaseClock = Math.max(releaseClock, status.releaseClock());
  }

  @Override
  public void advanceMove(long nowNanos) {
    MoveState known = local.slots.getView().known;
    int lossSequence =
        Math.max(
            known.getEpoch() == move.epoch() ? known.lossSequence() : 0,
            committedState == null ? 0 : committedState.lossSequence());
    // The voters with rows of a later commit withhold their votes for an earlier one.
    if (lossSequence > highestLossSequence) {
      highestLossSequence = lossSequence;
      writer.abandonWrite();
    }
    writer.takeDueStep(this::findStep, nowNanos);
    SlotView view = local.slots.getView();
    MoveMessage status =
        new MoveMessage.DestinationStatus(
            move.epoch(),
            local.config.replicaIndex(),
            local.config.writeQuorum(),
            copy.isFollowing(nowNanos),
            copy.getCompleteAttempt(),
            copy.getLossSequence(),
            copy.hasFinalRows() || committedState != null || view.known.getEpoch() >= move.epoch(),
            view.known.getEpoch() == move.epoch() && writer.hasPropagated(view.known, nowNanos),
            move.equals(local.slots.findCompletedMove()),
            computeExpiryFloor(nowNanos));
    sender.sendIfDue(move.sourceShard(), status, status, nowNanos);
  }

  /**
   * While the shard's time leads, the bound stands still and may be ahead of the Unix time. A voter
   * that restarts can still raise it to its logged limit.
   */
  private long computeExpiryFloor(long nowNanos) {
    long bound = local.expiryBound.getClock();
    return bound == 0 || local.deadlineClock.getShardLeadMillis(nowNanos) <= 0
        ? 0
        : (bound / HybridClock.RESERVATION_NANOS + 3) * HybridClock.RESERVATION_NANOS;
  }

  boolean hasSourceReleased() {
    return releaseClock != 0;
  }

  private @Nullable ControlValue findStep() {
    MoveState state = local.slots.getView().known;
    if (state.getEpoch() < move.epoch()) {
      return writer.requireCurrentState(
          committedState == null ? null : state.acceptSlots(committedState));
    }
    if (state.phase() != MovePhase.READABLE) {
      return null;
    }
    if (committedState != null
        && committedState.lossSequence() > state.lossSequence()
        && local.slots.getView().committed.getEpoch() < move.epoch()) {
      return state.acceptSlots(committedState);
    }
    if (releaseClock != 0) {
      return state.openSlots(releaseClock);
    }
    return writer.hasWritten(state) ? null : state;
  }
}
