package dev.currant.core.time;

/** A rate limit that may be overdrawn by one request. */
public final class TokenBucket {
  private final double burstSeconds;
  private double tokens;
  private long lastRefillNanos = Times.DISTANT_PAST;

  public TokenBucket(double burstSeconds) {
    this.burstSeconds = burstSeconds;
  }

  public void refillTokens(double tokensPerSecond, long nowNanos) {
    refillTokens(tokensPerSecond, burstSeconds, nowNanos);
  }

  /**
   * Adds the tokens earned since the last refill, up to a balance of {@code maxSeconds} of them.
   */
  public void refillTokens(double tokensPerSecond, double maxSeconds, long nowNanos) {
    double elapsedSeconds = (double) (nowNanos - lastRefillNanos) / Times.SECOND;
    lastRefillNanos = nowNanos;
    tokens =
        Math.max(
            tokens,
            Math.min(tokens + elapsedSeconds * tokensPerSecond, maxSeconds * tokensPerSecond));
  }

  public boolean tryTakeTokens(int count) {
    if (tokens <= 0) {
      return false;
    }
    tokens -= count;
    return true;
  }
}
