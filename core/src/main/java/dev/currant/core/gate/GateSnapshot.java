package dev.currant.core.gate;

import dev.currant.core.estimator.RiskModel;
import dev.currant.core.lease.LeaseSnapshot;
import dev.currant.core.time.Times;

/**
 * What reader threads need to gate a read. Times are on the local monotonic clock.
 *
 * @param horizonNanos every write acknowledged before this time is visible or pending here
 * @param baseHorizonNanos the same for every write that took effect by its due time, or the distant
 *     future without due times
 * @param heldHorizonNanos as {@code horizonNanos}, for the keys that the peers hold at this
 *     replica's request
 * @param wholeShardHeld whether {@code heldHorizonNanos} covers every key
 * @param pendingGateNanos no pending entry can have been acknowledged before this time
 * @param expectedHorizonNanos as {@code horizonNanos}, if the peers acknowledge no faster than they
 *     did recently; an estimate, never a proof
 * @param causalHorizonNanos see {@link Gate#getCausalHorizonNanos}
 * @param visibleThrough every entry committed by this hybrid clock is visible here
 * @param streamClock every entry committed by this hybrid clock is visible or pending here
 * @param shardOffsetNanos shard time minus monotonic time
 */
record GateSnapshot(
    long horizonNanos,
    long baseHorizonNanos,
    long heldHorizonNanos,
    boolean wholeShardHeld,
    long pendingGateNanos,
    long expectedHorizonNanos,
    long causalHorizonNanos,
    long visibleThrough,
    long streamClock,
    ClockSnapshot clock,
    long shardOffsetNanos,
    RiskModel model,
    LeaseSnapshot lease) {

  /**
   * Returns the horizon in shard time. Without one, as after a restart in a cut, it returns the
   * clock through which the disk was complete, which is 0 for an empty disk.
   */
  long getHorizonClock() {
    return horizonNanos > Times.DISTANT_PAST / 2 ? horizonNanos + shardOffsetNanos : streamClock;
  }

  long getHorizonNanos(boolean keyHeld) {
    return keyHeld || wholeShardHeld ? heldHorizonNanos : horizonNanos;
  }

  /** Returns the horizon of a read that must also include the rows settled at other copies. */
  long getHorizonNanos(boolean keyHeld, boolean includesSettledRows) {
    long keyHorizonNanos = getHorizonNanos(keyHeld);
    return includesSettledRows ? Math.min(keyHorizonNanos, baseHorizonNanos) : keyHorizonNanos;
  }
}
