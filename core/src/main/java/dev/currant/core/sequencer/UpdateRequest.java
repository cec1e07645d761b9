package dev.currant.core.sequencer;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.time.Times;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateCodec;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's group of updates, and its outcome. Handed to the replica thread at submission. */
final class UpdateRequest {
  /** A request also holds its command, its callbacks and its attempt. */
  private static final int OVERHEAD_BYTES = 1024;

  private static final int OVERHEAD_BYTES_PER_UPDATE = 256;

  final byte[] key;
  final boolean isRewrite;
  final boolean returnsValue;
  final long submitNanos;
  final long deadlineNanos;
  final long beforeClock;
  final int memoryBytes;

  /** Emptied at the outcome, since timers may keep this object for longer. */
  byte[] encodedUpdates;

  long requestId;

  /** The next attempt waits for this clock, above which no result has an earlier attempt. */
  long afterClock;

  /** No result below this clock has an earlier attempt. It is 0 while no result has one. */
  long firstAfterClock;

  /** The attempt in flight, or 0. A result with it lies between the two clocks. */
  long attemptId;

  /** What the attempt takes of the {@link AttemptWindow}, or 0. */
  int attemptCost;

  long attemptSendNanos = Times.DISTANT_PAST;
  long attemptAfterClock;
  long attemptBeforeClock;

  /** When a wait in {@link DeferredRequests} ends. */
  long deferralEndNanos = Times.DISTANT_PAST;

  int refusalCount;
  String lastFailure = "no sequencer answered before the deadline";

  /** The ended attempts that may be in a result, at this voter or, counted as one, at others. */
  private int possibleResultCount;

  private final AdmittedRequests admitted;
  private @Nullable RequestCallback<List<UpdateReply>> callback;

  UpdateRequest(
      byte[] key,
      List<Update> updates,
      RequestOptions options,
      long submitNanos,
      AdmittedRequests admitted,
      RequestCallback<List<UpdateReply>> callback) {
    this.key = key;
    this.encodedUpdates = UpdateCodec.encodeUpdates(updates);
    this.isRewrite = updates.isEmpty();
    this.returnsValue = Attempt.returnsValue(updates);
    this.submitNanos = submitNanos;
    this.deadlineNanos = submitNanos + options.timeoutNanos;
    this.beforeClock = options.beforeClock;
    this.afterClock = options.afterClock;
    this.requestId = options.requestId;
    this.firstAfterClock = options.firstAfterClock;
    this.possibleResultCount = firstAfterClock == 0 ? 0 : 1;
    this.memoryBytes =
        OVERHEAD_BYTES
            + OVERHEAD_BYTES_PER_UPDATE * updates.size()
            + key.length
            + 2 * encodedUpdates.length;
    this.admitted = admitted;
    this.callback = callback;
  }

  /**
   * Ends the attempt in flight, which may be in a result from {@code startClock} to before {@code
   * endClock}. A rewrite may apply twice.
   */
  void recordPossibleResult(long startClock, long endClock) {
    attemptId = 0;
    if (!isRewrite) {
      firstAfterClock = firstAfterClock == 0 ? startClock : firstAfterClock;
      afterClock = endClock;
      possibleResultCount++;
    }
  }

  /** Takes back {@link #recordPossibleResult} for an attempt that was refused after its timeout. */
  void recordLateRefusal() {
    if (!isRewrite && --possibleResultCount == 0) {
      firstAfterClock = 0;
    }
  }

  boolean mayHaveApplied() {
    return firstAfterClock != 0 || attemptId != 0;
  }

  boolean isPastHalfDeadline(long nowNanos) {
    return nowNanos >= getHalfDeadlineNanos();
  }

  long getHalfDeadlineNanos() {
    return deadlineNanos - (deadlineNanos - submitNanos) / 2;
  }

  boolean hasRoomForReplies() {
    return !returnsValue || callback == null || callback.hasRoomForValue();
  }

  boolean hasOutcome() {
    return callback == null;
  }

  boolean isAbandoned() {
    return callback != null && callback.isAbandoned();
  }

  boolean delaysRenewal() {
    return callback != null && callback.delaysRenewal();
  }

  boolean isAwaited() {
    return !hasOutcome() && !isAbandoned();
  }

  void reportSuccess(List<UpdateReply> replies) {
    RequestCallback<List<UpdateReply>> receiver = takeCallback();
    if (receiver != null) {
      receiver.onSuccess(replies);
    }
  }

  /** Reports {@code UNKNOWN} instead of {@code code} if an attempt may be in a result. */
  void reportFailure(ErrorCode code, String message) {
    RequestCallback<List<UpdateReply>> receiver = takeCallback();
    if (receiver != null && mayHaveApplied()) {
      receiver.onFailure(ErrorCode.UNKNOWN, message + "; the update may have applied");
    } else if (receiver != null) {
      receiver.onFailure(code, message);
    }
  }

  private @Nullable RequestCallback<List<UpdateReply>> takeCallback() {
    RequestCallback<List<UpdateReply>> receiver = callback;
    callback = null;
    if (receiver != null) {
      admitted.removeRequest(memoryBytes);
      encodedUpdates = new byte[0];
    }
    return receiver;
  }
}
