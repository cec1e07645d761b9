package dev.currant.server.io;

/**
 * Limits the rate of one I/O thread's {@code BUSY} replies. Clients that resend at once would
 * otherwise take a whole core from replication. Owned by that thread. See
 * journal/write-admission.md.
 */
final class RefusalLimiter {
  /** About seven times the cost of a refusal. */
  private static final long NANOS_PER_REFUSAL = 5_000;

  /** A shorter delay is not worth a timer, and stays charged. */
  private static final long MIN_DELAY_NANOS = 1_000_000;

  private long chargedUntilNanos;

  RefusalLimiter(long nowNanos) {
    this.chargedUntilNanos = nowNanos;
  }

  /** Returns for how long the connection that got the refusals must not be read, or 0. */
  long chargeRefusals(int refusalCount, long nowNanos) {
    long delayNanos = Math.max(0, chargedUntilNanos - nowNanos) + refusalCount * NANOS_PER_REFUSAL;
    chargedUntilNanos = nowNanos + delayNanos;
    return delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos;
  }
}
