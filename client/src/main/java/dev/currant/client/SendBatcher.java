package dev.currant.client;

import static dev.currant.client.MonotonicClock.NANOS_PER_MILLI;
import static dev.currant.client.MonotonicClock.NEVER;

/**
 * Limits a busy connection to one send per interval of 2 to 4 round trips, and at most 2.1 ms.
 * Where the network costs the hosts more per packet than a node spends per read, its round trip is
 * long too. Intervals are powers of two and aligned, so all connections send in one burst: that
 * costs the host less, and a batch waits once rather than for its latest connection. It does no I/O
 * and is handed the time. Owned by one I/O thread. See journal/scale.md.
 */
final class SendBatcher {
  static final long MAX_INTERVAL_NANOS = 1 << 21;
  static final long MIN_CONGESTED_DELAY_NANOS = 1 << 20;

  /** A longer round trip is distance rather than cost per packet, and a hold only adds to it. */
  static final long MAX_ROUND_TRIP_NANOS = 4 * NANOS_PER_MILLI;

  /** With more shards, the client's own host is the limit, and the interval doubles. */
  static final int MAX_SHORT_INTERVAL_SHARD_COUNT = 16;

  private final int intervalFactor;

  /** The minimum over the connection's life, so that congestion never passes for distance. */
  private long shortestRoundTripNanos = NEVER;

  private long nextSendNanos;
  private boolean holding;

  SendBatcher(int shardCount) {
    intervalFactor = shardCount > MAX_SHORT_INTERVAL_SHARD_COUNT ? 2 : 1;
  }

  /** Returns whether the queued requests must wait until {@link #getHoldEndNanos}. */
  boolean holdRequests(long nowNanos) {
    holding = nowNanos < nextSendNanos;
    return holding;
  }

  long getHoldEndNanos() {
    return holding ? nextSendNanos : NEVER;
  }

  void recordRoundTrip(long roundTripNanos) {
    shortestRoundTripNanos = Math.min(shortestRoundTripNanos, roundTripNanos);
  }

  /**
   * A standing queue lengthens the interval up to 34 ms, on a distant link too: a small node with
   * many clients runs out of CPU from packets long before it does from reads. See
   * journal/thousand-nodes.md.
   */
  void recordSend(long standingDelayNanos, long nowNanos) {
    long intervalNanos = 0;
    if (shortestRoundTripNanos < MAX_ROUND_TRIP_NANOS) {
      intervalNanos =
          Math.min(MAX_INTERVAL_NANOS, Long.highestOneBit(4 * shortestRoundTripNanos | 1))
              * intervalFactor;
    }
    if (standingDelayNanos >= MIN_CONGESTED_DELAY_NANOS) {
      intervalNanos = Math.max(intervalNanos, Long.highestOneBit(2 * standingDelayNanos));
    }
    if (intervalNanos > 0) {
      // An interval's last nanosecond, since a timer fires at the end of the tick that holds it.
      nextSendNanos = (nowNanos + 1) | (intervalNanos - 1);
    }
  }

  /** Records a flush, which leaves nothing to hold. */
  void endHold() {
    holding = false;
  }
}
