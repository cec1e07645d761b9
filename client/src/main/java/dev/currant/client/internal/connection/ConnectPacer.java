package dev.currant.client.internal.connection;

import dev.currant.protocol.routing.Times;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Limits the rate of one client's connection attempts, so that reconnecting to hundreds of nodes
 * neither floods the network nor stalls the I/O threads. Each region has its own two token buckets:
 * nodes that keep failing delay no other node's first attempt. Thread-safe.
 */
public final class ConnectPacer {
  public static final int BURST_COUNT = 32;
  public static final long FIRST_ATTEMPT_INTERVAL_NANOS = 2 * Times.NANOS_PER_MILLI;
  public static final long REPEATED_ATTEMPT_INTERVAL_NANOS = 10 * Times.NANOS_PER_MILLI;

  /** For each bucket, the time at which it will be full again. */
  private final AtomicLongArray refillNanos;

  public ConnectPacer(int regionCount) {
    refillNanos = new AtomicLongArray(2 * regionCount);
  }

  /**
   * Takes a token, and returns the time from which the attempt may start.
   *
   * @param repeated whether the node's previous attempt failed
   */
  public long reserveAttempt(int regionIndex, boolean repeated, long nowNanos) {
    long intervalNanos = repeated ? REPEATED_ATTEMPT_INTERVAL_NANOS : FIRST_ATTEMPT_INTERVAL_NANOS;
    long newRefillNanos =
        refillNanos.updateAndGet(
            2 * regionIndex + (repeated ? 1 : 0),
            oldNanos -> Math.max(oldNanos, nowNanos) + intervalNanos);
    return newRefillNanos - BURST_COUNT * intervalNanos;
  }
}
