package dev.currant.core.gate;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.due.VersionSelector;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A read that the gate did not pass at once. Its reader and the replica thread race to prove it,
 * and the one that claims it reports the outcome.
 */
final class WaitingRead {
  static final String DEADLINE_MESSAGE = "the confidence was not reached in time";

  /**
   * Allows a read of the local row.
   *
   * @param gapNanos the part of the time before the read's start that remains unproven
   * @param cutoffNanos pending entries that can have been acknowledged before this must be visible
   * @param minVersion a read without a token selects at least this version
   */
  record Permit(boolean quorum, long gapNanos, long cutoffNanos, long minVersion) {
    /** A quorum read rests on no clock, so it ignores the gate times. */
    static final Permit QUORUM =
        new Permit(true, 0, Times.DISTANT_FUTURE, VersionSelector.NEWEST_VERSION);

    Permit requireVersion(long version) {
      return version > minVersion ? new Permit(quorum, gapNanos, cutoffNanos, version) : this;
    }
  }

  /** Null when the read waits for the whole shard. */
  final byte @Nullable [] key;

  final int slot;
  final long arrivalNanos;
  final long startNanos;
  final long deadlineNanos;
  final long toleratedGapNanos;
  final long sessionClock;
  final long reservedStamp;
  final boolean quorumRequired;

  /** See {@link RequestOptions#includesSettledRows}. */
  final boolean tokenless;

  /** Whether the key has no value, and so gets its version from the purge bound. */
  final boolean awaitsPurgeBound;

  /** Whether the read no longer relies on the next watermark. Owned by the reader. */
  boolean escalated;

  /** When the read escalates, and after that when it asks the peers. Owned by the reader. */
  long overdueNanos = Times.DISTANT_PAST;

  private final AtomicBoolean claimed = new AtomicBoolean();

  private @Nullable RequestCallback<Permit> callback;

  WaitingRead(
      byte @Nullable [] key,
      RequestOptions options,
      long arrivalNanos,
      long toleratedGapNanos,
      boolean awaitsPurgeBound,
      RequestCallback<Permit> callback) {
    this.key = key;
    this.slot = key == null ? 0 : Slots.computeSlot(key);

    this.arrivalNanos = arrivalNanos;
    this.startNanos = arrivalNanos + options.lostNanos;
    this.deadlineNanos = arrivalNanos + options.timeoutNanos;
    this.toleratedGapNanos = toleratedGapNanos;
    this.quorumRequired = options.quorum;
    this.tokenless = options.includesSettledRows();
    // Like a session that may have seen every pending entry.
    this.sessionClock =
        quorumRequired && options.awaitsOwnWrites ? Long.MAX_VALUE : options.sessionClock;
    this.reservedStamp = options.reservedStamp;
    this.awaitsPurgeBound = awaitsPurgeBound;
    this.callback = callback;
  }

  long getRequiredHorizonNanos() {
    return acceptsAnyGap() ? Times.DISTANT_PAST : startNanos - toleratedGapNanos;
  }

  /** Returns true at confidence 0, where only the session can make a read wait. */
  private boolean acceptsAnyGap() {
    return toleratedGapNanos == Times.DISTANT_FUTURE;
  }

  boolean isCovered(long horizonNanos, long streamClock) {
    return !quorumRequired
        && getRequiredHorizonNanos() <= horizonNanos
        && sessionClock <= streamClock;
  }

  Permit createPermit(long horizonNanos) {
    return acceptsAnyGap()
        ? new Permit(false, Times.DISTANT_FUTURE, Times.DISTANT_PAST, 0)
        : new Permit(false, Math.max(0, startNanos - horizonNanos), startNanos, 0);
  }

  boolean needsProof() {
    return !claimed.get();
  }

  boolean tryClaim() {
    return claimed.compareAndSet(false, true);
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

  /** On a replica that is {@code serving}, only its deadline fails a read. */
  void reportFailure(boolean serving) {
    reportFailure(
        serving ? ErrorCode.DEADLINE : ErrorCode.UNAVAILABLE,
        serving ? DEADLINE_MESSAGE : WaitingReads.NOT_SERVING_MESSAGE);
  }

  void reportFailure(ErrorCode code, String message) {
    if (callback != null) {
      callback.onFailure(code, message);
      callback = null;
    }
  }
}
