package dev.currant.protocol.routing;

import static dev.currant.protocol.routing.Times.NANOS_PER_MILLI;

/**
 * When, and how often, a read may go to a second copy in the client's region. Packets are the cost,
 * and the requests of one millisecond count as one. It is handed the time. Owned by one I/O thread.
 */
final class LocalHedgePolicy {
  static final long MIN_DELAY_NANOS = NANOS_PER_MILLI;

  /** A later hedge could not answer within 10 ms. */
  static final long MAX_DELAY_NANOS = 5 * NANOS_PER_MILLI;

  static final int MAX_BURST_PACKET_COUNT = 32;
  static final double PACKET_BUDGET_RATIO = 0.2;

  /** The delay settles where one read in this many exceeds it. */
  private static final int TIMELY_TO_LATE_RATIO = 32;

  private static final long DELAY_STEP_NANOS = 500;

  private long delayNanos = MAX_DELAY_NANOS / 2;
  private double packetBudget = MAX_BURST_PACKET_COUNT;
  private long lastReadMillis;
  private long lastHedgeMillis;

  long getDelayNanos() {
    return delayNanos;
  }

  void recordRead(long nowNanos) {
    delayNanos = Math.max(MIN_DELAY_NANOS, delayNanos - DELAY_STEP_NANOS);
    if (nowNanos / NANOS_PER_MILLI != lastReadMillis) {
      lastReadMillis = nowNanos / NANOS_PER_MILLI;
      packetBudget = Math.min(MAX_BURST_PACKET_COUNT, packetBudget + PACKET_BUDGET_RATIO);
    }
  }

  void recordLateRead() {
    delayNanos = Math.min(MAX_DELAY_NANOS, delayNanos + TIMELY_TO_LATE_RATIO * DELAY_STEP_NANOS);
  }

  boolean tryHedge(long nowNanos) {
    if (nowNanos / NANOS_PER_MILLI != lastHedgeMillis) {
      if (packetBudget < 1) {
        return false;
      }
      packetBudget--;
      lastHedgeMillis = nowNanos / NANOS_PER_MILLI;
    }
    return true;
  }
}
