package dev.currant.core.gate;

import dev.currant.core.estimator.RiskModel;
import dev.currant.core.lease.LeaseSnapshot;

/**
 * What reader threads need to gate a read. Times are on the local monotonic clock.
 *
 * @param horizonNanos every write acknowledged before this time is visible or pending here
 * @param heldHorizonNanos the same, for the keys that the peers hold at this replica's request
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

  long getHorizonNanos(boolean keyHeld) {
    return keyHeld || wholeShardHeld ? heldHorizonNanos : horizonNanos;
  }
}
