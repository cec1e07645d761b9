package dev.currant.core.wire;

/**
 * A voter's promise to one peer, on the voter's monotonic clock.
 *
 * @param safeUntilNanos no acknowledgement that counts a later vote of the sender comes earlier,
 *     unless all replicas voted or the receiver coordinates the write
 * @param baseSafeUntilNanos no write that counts a later vote of the sender takes effect earlier.
 *     This promise has no exception, so it leaves out most of the busy margin.
 * @param heldSafeUntilNanos the same, for the keys that the receiver has asked the sender to hold
 * @param holdSequence the last {@link HoldRecord} that defines those keys, or 0
 */
public record HoldPromise(
    long safeUntilNanos, long baseSafeUntilNanos, long heldSafeUntilNanos, long holdSequence) {
  public HoldPromise(long safeUntilNanos, long heldSafeUntilNanos, long holdSequence) {
    this(safeUntilNanos, safeUntilNanos, heldSafeUntilNanos, holdSequence);
  }
}
