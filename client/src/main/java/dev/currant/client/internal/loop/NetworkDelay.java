package dev.currant.client.internal.loop;

/**
 * The mean time by which the probes of an I/O thread's nearby nodes exceed their shortest round
 * trips. The connections share it, so that their send intervals are equal. Owned by that thread.
 */
public final class NetworkDelay {
  private static final int SMOOTHING_DIVISOR = 8;

  private long meanNanos;

  public void recordConnectionMean(long connectionMeanNanos) {
    meanNanos += (connectionMeanNanos - meanNanos) / SMOOTHING_DIVISOR;
  }

  public long getMeanNanos() {
    return meanNanos;
  }
}
