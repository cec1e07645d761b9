package dev.currant.core.time;

/** The maximum of the samples of the last one to two periods. */
public final class WindowedMaximum {
  public static final long EMPTY = Long.MIN_VALUE;

  private final long periodNanos;
  private long periodStartNanos = Times.DISTANT_PAST;
  private long currentMaximum = EMPTY;
  private long previousMaximum = EMPTY;

  public WindowedMaximum(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  public void addSample(long sample, long nowNanos) {
    rotatePeriods(nowNanos);
    currentMaximum = Math.max(currentMaximum, sample);
  }

  /** Returns the maximum, or {@link #EMPTY} if the window has no sample. */
  public long getMaximum(long nowNanos) {
    rotatePeriods(nowNanos);
    return Math.max(currentMaximum, previousMaximum);
  }

  private void rotatePeriods(long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= periodNanos) {
      boolean adjacent = elapsedNanos < 2 * periodNanos;
      previousMaximum = adjacent ? currentMaximum : EMPTY;
      currentMaximum = EMPTY;
      periodStartNanos = adjacent ? periodStartNanos + periodNanos : nowNanos;
    }
  }
}
