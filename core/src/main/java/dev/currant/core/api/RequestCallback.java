package dev.currant.core.api;

import dev.currant.protocol.ErrorCode;

/** Receives exactly one outcome of a request. */
public interface RequestCallback<T> {
  String WITHDRAWAL_MESSAGE = "the update waited for its key's deadline, and delayed a renewal";

  void onSuccess(T result);

  void onFailure(ErrorCode code, String message);

  /** Precedes {@link #onFailure} of a read, with the reason of its longest wait. */
  default void observeFailedWait(WaitReason reason) {}

  /** Says that a write is committed, and will succeed by the monotonic time {@code dueNanos}. */
  default void observeAcknowledgementTime(long dueNanos) {}

  /** Returns whether an update that returns a value may start another attempt. Thread-safe. */
  default boolean hasRoomForValue() {
    return true;
  }

  /**
   * Returns whether a renewal of the key waits behind these updates. If they wait for the key's
   * deadline, they then fail with {@link #WITHDRAWAL_MESSAGE}. Thread-safe.
   */
  default boolean delaysRenewal() {
    return false;
  }

  /** Returns whether the sender has given a write up, which then gets no version. Thread-safe. */
  default boolean isAbandoned() {
    return false;
  }
}
