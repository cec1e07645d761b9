package dev.currant.server.request;

import dev.currant.core.api.WaitReason;
import dev.currant.core.time.Times;
import dev.currant.core.update.Update;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.SessionToken;
import dev.currant.server.forward.RelayedWrites;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One read, write, delete or update of one key, as part of a request. Owned by the I/O thread. */
final class Operation {
  static final String EXPIRED_IN_QUEUE = "the deadline passed in a queue";

  private static final int OVERHEAD_BYTES = 384;

  final KeyRequest request;
  final byte[] key;
  final int slot;
  final boolean write;

  /** Null for a read or a delete. */
  final byte @Nullable [] value;

  /** What {@code ATTRIBUTES} has given for this write. */
  KeyAttributes attributes = KeyAttributes.NONE;

  /** Null unless this write is an atomic update. */
  @Nullable List<Update> updates;

  /** The writes for which this update is routed, starting with itself. */
  @Nullable UpdateGroup group;

  /** Where a read's item belongs among the request's already encoded bytes. */
  int replyOffset;

  /** A read that must succeed for this write to start. */
  @Nullable Operation precondition;

  /** Null if no order applies. */
  @Nullable KeyLane lane;

  long deadlineNanos;

  /** Whether the next attempt of a write keeps {@link #deadlineNanos}. */
  boolean hasDeadline;

  /** Orders the operations of its lane. */
  long sequence;

  /** How often the write was refused and kept for a delayed attempt. */
  int retryCount;

  /** Whether the lane has started an attempt of this write that has not ended. */
  boolean running;

  /** Whether that attempt started before the earlier writes of the key had ended. */
  boolean startedEarly;

  /** Whether an earlier write of the lane had reached the row when that attempt started. */
  boolean followsOwnWrite;

  /** Whether the forwarded attempt has the option {@code WAITED}. */
  boolean reportsDelay;

  /** Why the local replica has refused this write, which must therefore go to another one. */
  @Nullable String refusal;

  /** Null unless another node may have to wait for this write. */
  RelayedWrites.@Nullable Batch relayBatch;

  /** Whether this write has waited for its connection's {@link FormerRoutes}. */
  boolean followsDrain;

  /** Rejects this write unless its next attempt starts first. */
  @Nullable Future<?> waitTimer;

  /** The previous write of the key, if this one runs instead of it. */
  @Nullable Operation replacedWrite;

  /** The earlier operations that this write finishes too, or null. */
  @Nullable WriteRun run;

  /** Whether an attempt of a {@link WriteRun} has started this operation's deadline. */
  boolean joinedRun;

  /** Whether a renewal of the key has entered the lane during this update's attempt. */
  volatile boolean delaysRenewal;

  /** Whether the local gate made this read wait for another replica. */
  boolean refused;

  /** Set by a read that omitted its value: completes the operation again, with the value. */
  @Nullable Runnable valueFetcher;

  /** The reason of the current wait. See {@link KeyRequest#beginWait}. */
  WaitReason waitReason = WaitReason.EARLIER_COMMAND;

  long waitStartNanos = Times.DISTANT_PAST;

  /** Whether an attempt was sent to another node. */
  boolean forwarded;

  /** The memory that the request was charged in advance for the omitted value. */
  int preallocatedBytes;

  @Nullable Outcome outcome;

  Operation(KeyRequest request, byte[] key, int slot, boolean write, byte @Nullable [] value) {
    this.request = request;
    this.key = key;
    this.slot = slot;
    this.write = write;
    this.value = value;
  }

  Outcome getOutcome() {
    if (outcome == null) {
      throw new IllegalStateException("the operation has no outcome yet");
    }
    return outcome;
  }

  /**
   * Returns the token that a forwarded attempt carries, and that takes the reply's clocks. Only a
   * lane adds members to a group, and passes the group's token on to them.
   */
  SessionToken getToken() {
    return group == null || lane == null ? request.settings.token : group.replyToken;
  }

  /**
   * Returns whether this write must not replace a version from the time that it waited in its
   * socket. One that follows its connection's own write has that write's check, unless a forwarding
   * node's connection carries both.
   */
  boolean needsDelayCheck() {
    return request.inputWaitNanos > 0
        && (!followsOwnWrite || request.settings.waitedNanos > 0)
        && !request.settings.options.bulk;
  }

  /** Returns how long ago a write that {@link #needsDelayCheck} reached its first socket. */
  long measureDelayNanos(long nowNanos) {
    return request.inputWaitNanos + (nowNanos - request.settings.arrivalNanos);
  }

  void startDeadline(long nowNanos) {
    if (!hasDeadline) {
      hasDeadline = true;
      deadlineNanos = request.settings.computeDeadlineNanos(nowNanos);
    }
  }

  /** Returns whether the sender has given up this write, or one of its group. Thread-safe. */
  boolean wasAbandoned() {
    return group == null ? request.wasAbandoned() : group.wasAbandoned();
  }

  /** Returns whether this operation can change the deadline of a key that exists. */
  boolean renewsKey() {
    return updates == null ? value != null : updates.stream().anyMatch(Update::renewsKey);
  }

  /** Returns false also while the {@link #precondition} has no outcome. */
  boolean hasFailedPrecondition() {
    return precondition != null && precondition.outcome != null && precondition.outcome.isFailure();
  }

  /** Finishes this write and those that it has replaced. */
  void finishWrites(Outcome result) {
    for (Operation each = this; each != null; each = each.replacedWrite) {
      each.outcome = result;
      each.request.finishOperation();
    }
  }

  void cancelWaitTimer() {
    if (waitTimer != null) {
      waitTimer.cancel(false);
      waitTimer = null;
    }
  }

  int getSizeBytes() {
    return OVERHEAD_BYTES
        + key.length
        + (updates == null ? 0 : UpdateGroup.measureUpdates(updates))
        + (value == null ? 0 : value.length);
  }

  void completeOperation(Outcome result) {
    request.beginWait(this, WaitReason.EARLIER_REPLY);
    if (request.deferOutcome(this, result)) {
      return;
    }
    cancelWaitTimer();
    outcome = request.admitOutcome(result, preallocatedBytes);
    if (lane == null) {
      request.finishOperation();
    } else {
      lane.observeOutcome(this);
    }
  }
}
