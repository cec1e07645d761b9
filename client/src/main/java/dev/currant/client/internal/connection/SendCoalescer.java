package dev.currant.client.internal.connection;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;
import static dev.currant.protocol.routing.Times.NEVER;

import dev.currant.client.internal.loop.NetworkDelay;

/**
 * Limits a busy connection to one send per interval of 2 to 4 times the lesser of its round trip
 * and the {@link NetworkDelay}, and at most 2.1 to 4.2 ms by the number of shards. Where the
 * network costs the hosts more per packet than a node spends per read, both are long. Intervals are
 * aligned, so all connections send in one burst: that costs the host less, and a batch waits once
 * rather than for its latest connection. It does no I/O and is handed the time. Owned by one I/O
 * thread. See journal/scale.md and journal/client-delays.md.
 */
public final class SendCoalescer {
  static final long MAX_INTERVAL_NANOS = 1 << 21;
  static final long MIN_CONGESTED_DELAY_NANOS = 1 << 20;

  /** A longer round trip is distance rather than cost per packet. */
  public static final long MAX_ROUND_TRIP_NANOS = 4 * NANOS_PER_MILLI;

  /** On a distant link, fewer packets mean fewer losses, each of which stalls the connection. */
  static final long DISTANT_INTERVAL_NANOS = 1 << 20;

  /** With more shards, a delay that persists at the longest interval lengthens it by half. */
  static final int MAX_SMALL_SHARD_COUNT = 4;

  static final long MIN_PERSISTENT_DELAY_NANOS = MAX_INTERVAL_NANOS * 3 / 4;

  /** With more shards, the client's own host is the limit, and the interval doubles. */
  static final int MAX_SHORT_INTERVAL_SHARD_COUNT = 16;

  private static final long MAX_CONGESTED_INTERVAL_NANOS = 1 << 25;

  /** Up to this standing delay, a longer interval costs more than the queue. */
  private static final long TOLERATED_DELAY_NANOS = 3 * NANOS_PER_MILLI;

  private static final int INTERVAL_TO_EXCESS_DELAY_RATIO = 8;

  private final boolean hasManyShards;
  private final long longestIntervalNanos;
  private final NetworkDelay networkDelay;
  private long nextSendNanos;
  private boolean holding;

  SendCoalescer(int shardCount, NetworkDelay networkDelay) {
    this.networkDelay = networkDelay;
    hasManyShards = shardCount > MAX_SHORT_INTERVAL_SHARD_COUNT;
    longestIntervalNanos =
        shardCount > MAX_SMALL_SHARD_COUNT && !hasManyShards
            ? MAX_INTERVAL_NANOS * 3 / 2
            : MAX_INTERVAL_NANOS;
  }

  /** Returns whether the queued requests must wait until {@link #getHoldEndNanos}. */
  boolean holdRequests(long nowNanos) {
    holding = nowNanos < nextSendNanos;
    return holding;
  }

  public long getHoldEndNanos() {
    return holding ? nextSendNanos : NEVER;
  }

  long getNextSendNanos() {
    return nextSendNanos;
  }

  void recordProbeReply(long shortestRoundTripNanos, long meanDelayNanos) {
    if (shortestRoundTripNanos < MAX_ROUND_TRIP_NANOS) {
      networkDelay.recordConnectionMean(meanDelayNanos);
    }
  }

  /**
   * With many shards, a standing queue lengthens the interval up to 34 ms, on a distant link too: a
   * small node with many clients runs out of CPU from packets long before it does from reads. With
   * few, that would only delay reads and let leases lapse. See journal/thousand-nodes.md.
   */
  void recordSend(long shortestRoundTripNanos, long standingDelayNanos, long nowNanos) {
    long intervalNanos = DISTANT_INTERVAL_NANOS;
    if (shortestRoundTripNanos < MAX_ROUND_TRIP_NANOS) {
      long costNanos = Math.min(shortestRoundTripNanos, networkDelay.getMeanNanos());
      intervalNanos =
          Math.min(MAX_INTERVAL_NANOS, Long.highestOneBit(4 * costNanos | 1))
              * (hasManyShards ? 2 : 1);
    }
    if (intervalNanos == MAX_INTERVAL_NANOS
        && networkDelay.getMeanNanos() >= MIN_PERSISTENT_DELAY_NANOS) {
      intervalNanos = longestIntervalNanos;
    }
    long unalignedIntervalNanos =
        Math.min(
            MAX_CONGESTED_INTERVAL_NANOS,
            INTERVAL_TO_EXCESS_DELAY_RATIO * (standingDelayNanos - TOLERATED_DELAY_NANOS));
    if (hasManyShards && unalignedIntervalNanos >= intervalNanos) {
      // A burst to that many nodes is a queue itself, which would sustain the long interval.
      nextSendNanos = nowNanos + unalignedIntervalNanos;
    } else {
      // An interval's last nanosecond, since a timer fires at the end of the tick that holds it.
      nextSendNanos = ((nowNanos + 1) / intervalNanos + 1) * intervalNanos - 1;
    }
  }

  /** Records a flush, which leaves nothing to hold. */
  void endHold() {
    holding = false;
  }
}
