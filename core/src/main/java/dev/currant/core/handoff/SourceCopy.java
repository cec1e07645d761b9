package dev.currant.core.handoff;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.move.MoveState;
import dev.currant.core.move.MoveTransport;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.move.SlotMove;
import dev.currant.core.move.SlotView;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import java.util.BitSet;

/** How far a destination member has copied the source's rows. A new process starts again. */
final class SourceCopy {
  private static final long FOLLOW_INTERVAL_NANOS = 5 * Times.MILLISECOND;

  /** With two round trips, the longest fetch of changes after which few are left. */
  private static final long SHORT_FETCH_NANOS = 100 * Times.MILLISECOND;

  /** Rows are flushed ahead of the handoff, so that the flush within it is short. */
  private static final long FLUSH_INTERVAL_NANOS = 5 * Times.SECOND;

  private final SlotMove move;
  private final LocalReplica local;
  private final PeerSet peers;
  private final long startNanos;
  private final BitSet missingSlots = new BitSet();

  /** The imported slots have every entry that the source had committed by this clock. */
  private long sinceClock = Long.MAX_VALUE;

  private long fetchStartNanos = Times.DISTANT_PAST;
  private long followingUntilNanos = Times.DISTANT_PAST;
  private long flushEndNanos = Times.DISTANT_PAST;
  private int finalAttempt;
  private boolean flushing;
  private boolean knowsEarlierMoves;
  private boolean hadFinalRows;

  /** The loss sequence of the source's commit, or -1. */
  private int committedLossSequence = -1;

  private int refusedDonorCount;

  /** One bit per peer that has shown a complete copy for that commit. */
  private int completePeerMask;

  SourceCopy(SlotMove move, LocalReplica local, PeerSet peers) {
    this.move = move;
    this.local = local;
    this.peers = peers;
    this.startNanos = local.getNowNanos();
    missingSlots.or(move.slots());
  }

  /** The next snapshot may delete the final rows, and come from a donor that lacks them. */
  void restartCopy() {
    hadFinalRows = hasFinalRows();
    finalAttempt = 0;
    missingSlots.clear();
    missingSlots.or(move.slots());
    sinceClock = Long.MAX_VALUE;
  }

  /** A member first applies every earlier move, whose rows would otherwise mix with the copy. */
  boolean isNeeded() {
    SlotView view = local.slots.getView();
    if (view.known.getEpoch() == move.epoch()) {
      return !move.equals(local.slots.findCompletedMove())
          && view.incompleteSlots.intersects(move.slots());
    }
    return view.known.getEpoch() < move.epoch() && knowsEarlierMoves;
  }

  /**
   * Every entry that was committed before {@code causalHorizonNanos} is visible or pending here.
   */
  void recordCausalHorizon(long causalHorizonNanos) {
    SlotView view = local.slots.getView();
    knowsEarlierMoves |=
        causalHorizonNanos > startNanos
            && local.getState() != ReplicaState.RECOVERING
            && !view.known.isAfter(view.committed);
  }

  /**
   * A snapshot may delete an unfinished copy, so it waits for a flush that makes the copy final.
   */
  long getNextFetchNanos() {
    return flushing && hadFinalRows && !missingSlots.isEmpty()
        ? Times.DISTANT_FUTURE
        : fetchStartNanos + FOLLOW_INTERVAL_NANOS;
  }

  CatchUpSource.Fetch startFetch(int donorIndex, MoveTransport.Listener listener, long nowNanos) {
    MoveTransport transport = local.slots.transport;
    fetchStartNanos = nowNanos;
    int lossSequence = getLossSequence();
    if (missingSlots.isEmpty()) {
      return transport.fetchChanges(move, lossSequence, sinceClock, donorIndex, listener);
    }
    local.slots.copies.beginCopy(move, lossSequence);
    return transport.fetchSnapshot(
        move, lossSequence, (BitSet) missingSlots.clone(), donorIndex, listener);
  }

  /** Notes that W voters had complete copies for {@code state}, a commit or the step after it. */
  void recordCommit(MoveState state) {
    if (state.lossSequence() > committedLossSequence) {
      committedLossSequence = state.lossSequence();
      refusedDonorCount = 0;
      completePeerMask = 0;
    }
  }

  /**
   * Gives the incomplete slots the loss sequence of the readable copies, so that they accept those
   * rows. Call it between fetches.
   */
  void prepareFetch() {
    MoveState known = local.slots.getView().known;
    if (known.getEpoch() == move.epoch()) {
      recordCommit(known);
      if (requiresCommittedRows() && !awaitsLaterCommit(committedLossSequence)) {
        tryChangeLossSequence(committedLossSequence);
      }
    }
  }

  /** Returns whether a changed row of the source belongs to the slots that are being copied. */
  boolean acceptsRow(Entry row) {
    return row.hasRowIn(move.slots());
  }

  /**
   * Starts again with a donor of another loss sequence, since either side may have writes that the
   * source has given up. A donor has not released the slots, so it has all other rows.
   */
  boolean tryFollowDonor(int donorSequence) {
    if ((requiresCommittedRows() && donorSequence > committedLossSequence)
        || donorSequence < committedLossSequence
        || (donorSequence < getLossSequence() && hasFinalRows())) {
      // Peers are asked only once the step is known.
      refusedDonorCount += local.slots.hasAllCopies() ? 0 : 1;
      return false;
    }
    return tryChangeLossSequence(donorSequence);
  }

  /** Notes that a peer has the rows of the known commit, which this disk did not accept. */
  void recordCompletePeer(int peerIndex) {
    completePeerMask |= 1 << peerIndex;
    refusedDonorCount = 0;
  }

  /**
   * Returns whether the source can count this voter's final rows toward a commit that replaces the
   * one with {@code sequence}. It must then not vote for that one, or both could become readable.
   */
  boolean awaitsLaterCommit(int sequence) {
    SlotView view = local.slots.getView();
    return !local.config.isReadReplica()
        && getCompleteAttempt() > 0
        && getLossSequence() > sequence
        && view.committed.getEpoch() < move.epoch()
        && view.known.getSettledEpoch() < move.epoch()
        && local.config.replicaCount() - Integer.bitCount(completePeerMask)
            >= local.config.writeQuorum();
  }

  /**
   * The peers may have deleted their copies of a commit that is not readable, so each gets one
   * turn.
   */
  private boolean requiresCommittedRows() {
    return local.slots.getView().committed.getEpoch() == move.epoch()
        || (committedLossSequence >= 0 && refusedDonorCount <= local.config.replicaCount());
  }

  /** Deletes the copy and starts again under {@code sequence}. Call it between fetches. */
  private boolean tryChangeLossSequence(int sequence) {
    local.slots.refreshView();
    if (flushing || !isNeeded() || sequence == getLossSequence()) {
      return false;
    }
    resetProgress();
    local.slots.copies.beginCopy(move, sequence);
    local.slots.refreshView();
    return true;
  }

  private void resetProgress() {
    followingUntilNanos = Times.DISTANT_PAST;
    flushEndNanos = Times.DISTANT_PAST;
    restartCopy();
  }

  int getLossSequence() {
    return local.slots.copies.getManifest().getLossSequence(move);
  }

  void recordImport(BitSet slots, long visibleThrough) {
    missingSlots.andNot(slots);
    sinceClock = Math.min(sinceClock, visibleThrough);
  }

  void recordChanges(long visibleThrough, int donorFinalAttempt, long nowNanos) {
    sinceClock = Math.max(sinceClock, visibleThrough);
    finalAttempt = Math.max(finalAttempt, donorFinalAttempt);
    long shortFetchNanos = SHORT_FETCH_NANOS + 2 * peers.getLongestRoundTripNanos(nowNanos);
    boolean wasShort = nowNanos - fetchStartNanos <= shortFetchNanos;
    if (wasShort) {
      followingUntilNanos = nowNanos + 2 * shortFetchNanos;
    }
    if (!flushing
        && (finalAttempt > getCompleteAttempt()
            || (wasShort && nowNanos - flushEndNanos > FLUSH_INTERVAL_NANOS))) {
      flushing = true;
      local.slots.copies.completeCopiesAsync(
          SlotManifest.describeSource(move, getLossSequence(), finalAttempt),
          move.slots(),
          () -> local.executeUnlessStopped(this::finishFlush));
    }
  }

  private void finishFlush() {
    flushing = false;
    flushEndNanos = local.getNowNanos();
  }

  boolean isFollowing(long nowNanos) {
    return nowNanos < followingUntilNanos
        && flushEndNanos != Times.DISTANT_PAST
        && peers.countReachableVoters(nowNanos) >= local.config.getWriteQuorumPeerCount();
  }

  boolean hasFinalRows() {
    return hadFinalRows || finalAttempt > 0 || getCompleteAttempt() > 0;
  }

  int getCompleteAttempt() {
    return local.slots.copies.getManifest().getCompleteAttempt(move);
  }

  int countCopiedSlots() {
    return move.slots().cardinality() - missingSlots.cardinality();
  }
}
