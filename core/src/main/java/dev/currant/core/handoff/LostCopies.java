package dev.currant.core.handoff;

import dev.currant.core.move.SlotView;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.spi.PurgeState;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After {@code FORCERECOVERY}, gives up the moved rows that every voter lacks. Their slots would
 * otherwise never be readable. Owned by the replica thread.
 */
final class LostCopies {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostCopies.class);

  private final LocalReplica local;
  private boolean isLossPermitted;

  // A round fetches every peer's copy, under one move state and one list of incarnations.
  private SlotView roundView;
  private long[] roundIncarnations = {};
  private long roundStartNanos;
  private boolean roundFollowsRelease;
  private int fetchedPeerMask;

  /** That of the record which rebuilds the read replicas, or 0. */
  private int lossSequence;

  LostCopies(LocalReplica local) {
    this.local = local;
    this.roundView = local.slots.getView();
  }

  void permitLoss() {
    isLossPermitted = !local.config.isReadReplica();
  }

  void recordPeerCopy(int donorIndex, long fetchStartNanos) {
    if (fetchStartNanos > roundStartNanos) {
      fetchedPeerMask |= 1 << donorIndex;
    }
  }

  /** {@code hasSourceReleased} refers to a move to this shard that is not open yet. */
  void abandonRowsIfLost(boolean hasSourceReleased, long nowNanos) {
    isLossPermitted &= !local.isVoting() || !local.slots.hasAllCopies();
    if (!isLossPermitted || !local.isVoting()) {
      return;
    }
    SlotView view = local.slots.getView();
    if (!view.known.equals(roundView.known)
        || hasSourceReleased != roundFollowsRelease
        || !Arrays.equals(roundIncarnations, local.incarnations)) {
      roundFollowsRelease = hasSourceReleased;
      roundView = view;
      roundIncarnations = local.incarnations.clone();
      roundStartNanos = nowNanos;
      fetchedPeerMask = 0;
    }
    if (Integer.bitCount(fetchedPeerMask) < local.config.replicaCount() - 1
        || (view.committed.getSettledEpoch() < view.known.getEpoch() && !hasSourceReleased)) {
      return;
    }
    if (lossSequence == 0) {
      LOGGER.warn(
          "No voter has all rows of {} moved slots; the missing ones are given up",
          view.incompleteSlots.cardinality());
      PurgeState state =
          local.purgeBound.getState().addReadReplicaLoss(0, local.clock.getLastClock());
      local.purgeBound.setState(state);
      lossSequence = state.loss().sequence();
    } else if (local.purgeBound.getDurableState().loss().sequence() >= lossSequence) {
      local.slots.copies.declareCopiesComplete(view.known, view.incompleteSlots);
      isLossPermitted = false;
      lossSequence = 0;
    }
  }
}
