package dev.currant.core.handoff;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.move.ControlValue;
import dev.currant.core.move.MoveState;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.ControlEntries;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Versions;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One voter's writes of control rows in one move. Any voter may take any step. To save duplicates,
 * each leaves some time to the live voters with lower indexes.
 */
final class ControlWriter {
  private static final long TAKEOVER_MARGIN_NANOS = 60 * Times.MILLISECOND;
  private static final int MAX_TAKEOVER_DOUBLINGS = 7;

  private final LocalReplica local;
  private final PeerSet peers;
  private final ControlEntries entries;
  private @Nullable Write lastWrite;
  private long ballot;
  private boolean ballotConfirmed;
  private long stepDueNanos = Times.DISTANT_FUTURE;
  private long observedBallot;
  private int preemptionCount;
  private @Nullable MoveState observedState;

  private final class Write implements RequestCallback<Long> {
    final ControlValue value;
    long version;
    boolean confirmed;
    boolean ended;
    long acknowledgedClock;
    long acknowledgedNanos;

    Write(ControlValue value) {
      this.value = value;
    }

    @Override
    public void onSuccess(Long acknowledgedVersion) {
      ended = true;
      acknowledgedClock = local.getSessionClock();
      acknowledgedNanos = local.getNowNanos();
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      ended = true;
    }
  }

  ControlWriter(LocalReplica local, PeerSet peers, ControlEntries entries) {
    this.local = local;
    this.peers = peers;
    this.entries = entries;
  }

  /** Writes the result of {@code stepFinder}, if it has one and this voter is next. */
  void takeDueStep(Supplier<@Nullable ControlValue> stepFinder, long nowNanos) {
    if (!local.isVoting() || isWriteInProgress()) {
      return;
    }
    ControlValue step = stepFinder.get();
    MoveState known = local.slots.getView().known;
    if (step == null
        || !known.equals(observedState)
        || local.slots.getHighestBallot() != observedBallot) {
      if (ballot != 0 && observedBallot <= ballot && local.slots.getHighestBallot() > ballot) {
        preemptionCount++;
      }
      observedState = known;
      observedBallot = local.slots.getHighestBallot();
      stepDueNanos = Times.DISTANT_FUTURE;
    }
    if (step != null) {
      stepDueNanos = Math.min(stepDueNanos, nowNanos);
      if (isPrepared() || nowNanos - stepDueNanos >= computeTakeoverNanos(nowNanos)) {
        writeValue(step, nowNanos);
      }
    }
  }

  /**
   * Returns {@code step} if this voter knows every state that was committed before the move began,
   * and else a write without effect, whose votes show that it does.
   */
  @Nullable ControlValue requireCurrentState(@Nullable MoveState step) {
    return ballotConfirmed ? step : new ControlValue.Promise(0);
  }

  /** As {@link #requireCurrentState}, and this voter must also hold the highest ballot. */
  ControlValue requireBallot(MoveState step, long nowNanos) {
    return isPrepared()
        ? step
        : new ControlValue.Promise(
            local.clock.advanceClock(nowNanos, local.slots.getHighestBallot())
                | local.config.replicaIndex());
  }

  /** Lets the next step start although the last write may never be confirmed. */
  void abandonWrite() {
    lastWrite = null;
  }

  long getBallot() {
    return ballot;
  }

  /** Returns whether W voters accepted this voter's {@code proposal} before any higher promise. */
  boolean isChosen(MoveState proposal) {
    Write write = findWrite(proposal);
    return write != null && write.confirmed && isPrepared();
  }

  /** Returns whether this voter's write of {@code state} is acknowledged or may still be. */
  boolean hasWritten(MoveState state) {
    Write write = findWrite(state);
    return write != null && (!write.ended || write.acknowledgedClock != 0);
  }

  /** Returns the clock at which this voter's write of {@code state} was acknowledged, or 0. */
  long getAcknowledgedClock(MoveState state) {
    Write write = findWrite(state);
    return write == null ? 0 : write.acknowledgedClock;
  }

  /** Returns whether that write is acknowledged, and has had time to reach every live member. */
  boolean hasPropagated(MoveState state, long nowNanos) {
    Write write = findWrite(state);
    return write != null
        && write.acknowledgedClock != 0
        && (entries.hasAllReachableVotes(write.version, nowNanos)
            || nowNanos - write.acknowledgedNanos > peers.getLongestRoundTripNanos(nowNanos));
  }

  private @Nullable Write findWrite(MoveState state) {
    return lastWrite != null
            && lastWrite.value instanceof MoveState written
            && !written.isAfter(state)
            && !state.isAfter(written)
        ? lastWrite
        : null;
  }

  private boolean isPrepared() {
    return ballotConfirmed && ballot != 0 && ballot == local.slots.getHighestBallot();
  }

  private boolean isWriteInProgress() {
    if (lastWrite == null) {
      return false;
    }
    lastWrite.confirmed |= entries.isConfirmed(lastWrite.version);
    ballotConfirmed |= lastWrite.confirmed && lastWrite.value instanceof ControlValue.Promise;
    return !lastWrite.confirmed && entries.isTracked(lastWrite.version);
  }

  /**
   * The holder of the highest ballot counts as the first voter, so that ballots do not alternate. A
   * voter waits twice as long after each loss of its ballot, since slow flushes can make a step
   * outlast any fixed timeout.
   */
  private long computeTakeoverNanos(long nowNanos) {
    int holderIndex = observedBallot == 0 ? -1 : Versions.getCoordinatorIndex(observedBallot);
    if (holderIndex == local.config.replicaIndex()) {
      return 0;
    }
    int rank =
        peers.countPeers(
            peer ->
                (peer.index < local.config.replicaIndex() || peer.index == holderIndex)
                    && !peer.isSuspectedVoter(nowNanos));
    long stepNanos = TAKEOVER_MARGIN_NANOS + 2 * peers.getLongestRoundTripNanos(nowNanos);
    return (rank * stepNanos) << Math.min(preemptionCount, MAX_TAKEOVER_DOUBLINGS);
  }

  private void writeValue(ControlValue value, long nowNanos) {
    if (value instanceof ControlValue.Promise promise) {
      ballot = promise.ballot();
      ballotConfirmed = false;
    }
    Write write = new Write(value);
    lastWrite = write;
    write.version = entries.writeRow(value.encodeValue(), write, nowNanos);
  }
}
