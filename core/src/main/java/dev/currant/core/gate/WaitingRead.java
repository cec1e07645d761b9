package dev.currant.core.gate;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/** A read that the gate did not pass at once. Handed from its reader to the replica thread. */
final class WaitingRead {
  /**
   * Allows a read of the local row.
   *
   * @param gapNanos the part of the time before the read's start that remains unproven
   */
  record Permit(boolean quorum, long gapNanos) {}

  /** Null when the read waits for the whole shard. */
  final byte @Nullable [] key;

  final long arrivalNanos;
  final long startNanos;
  final long deadlineNanos;
  final long toleratedGapNanos;
  final long sessionClock;
  final boolean quorumRequired;

  /** Whether the read has its proof, and waits at most for pending entries. */
  boolean released;

  private @Nullable RequestCallback<Permit> callback;

  WaitingRead(
      byte @Nullable [] key,
      RequestOptions options,
      long arrivalNanos,
      long toleratedGapNanos,
      RequestCallback<Permit> callback) {
    this.key = key;

    this.arrivalNanos = arrivalNanos;
    this.startNanos = arrivalNanos + options.lostNanos;
    this.deadlineNanos = arrivalNanos + options.timeoutNanos;
    this.toleratedGapNanos = toleratedGapNanos;
    this.sessionClock = options.sessionClock;
    this.quorumRequired = options.quorum && key != null;
    this.callback = callback;
  }

  long getRequiredHorizonNanos() {
    return acceptsAnyGap() ? Times.DISTANT_PAST : startNanos - toleratedGapNanos;
  }

  /** Returns true at confidence 0, where only the session can make a read wait. */
  boolean acceptsAnyGap() {
    return toleratedGapNanos == Times.DISTANT_FUTURE;
  }

  boolean needsProof() {
    return !released && !isDone();
  }

  boolean isDone() {
    return callback == null;
  }

  void grantPermit(Permit permit) {
    if (callback != null) {
      callback.onSuccess(permit);
      callback = null;
    }
  }

  void reportFailure(ErrorCode code, String message) {
    if (callback != null) {
      callback.onFailure(code, message);
      callback = null;
    }
  }
}
