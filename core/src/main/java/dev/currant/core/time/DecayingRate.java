package dev.currant.core.time;

/** An exponentially weighted rate of recent amounts. */
public final class DecayingRate {
  private final double memoryNanos;
  private double weightedSum;
  private long lastDecayNanos = Times.DISTANT_PAST;

  public DecayingRate(long memoryNanos) {
    this.memoryNanos = (double) memoryNanos;
  }

  public void addAmount(long amount, long nowNanos) {
    decaySum(nowNanos);
    weightedSum += (double) amount;
  }

  public double getRatePerSecond(long nowNanos) {
    decaySum(nowNanos);
    return weightedSum * Times.SECOND / memoryNanos;
  }

  private void decaySum(long nowNanos) {
    if (nowNanos - lastDecayNanos >= Times.MILLISECOND) {
      weightedSum *= StrictMath.exp((lastDecayNanos - nowNanos) / memoryNanos);
      lastDecayNanos = nowNanos;
    }
  }
}
