package dev.currant.core.replication;

import dev.currant.core.time.TokenBucket;

/**
 * Limits the write rate while a peer's stream is behind. Writes are not stopped, since the peer may
 * be draining a freeze or have a slow disk. Owned by the replica thread.
 */
final class WriteThrottle {
  private static final double BYTES_PER_SECOND = 3e6;
  private static final double BURST_SECONDS = 0.1;
  private static final int LARGE_WRITE_BYTES = 16 << 10;

  private final TokenBucket smallWriteBudget = new TokenBucket(BURST_SECONDS);

  /** Separate, because one 1 MiB value overdraws its bucket for 250 ms. */
  private final TokenBucket largeWriteBudget = new TokenBucket(BURST_SECONDS);

  boolean tryAdmitWrite(int sizeBytes, long nowNanos) {
    TokenBucket budget = sizeBytes >= LARGE_WRITE_BYTES ? largeWriteBudget : smallWriteBudget;
    budget.refillTokens(BYTES_PER_SECOND, nowNanos);
    return budget.tryTakeTokens(sizeBytes);
  }
}
