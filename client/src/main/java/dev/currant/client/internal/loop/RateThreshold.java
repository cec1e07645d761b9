package dev.currant.client.internal.loop;

/**
 * Tells whether events occur at least once per interval, on average over the last sample. It is
 * handed the time. Owned by one I/O thread. See journal/client-io.md.
 */
final class RateThreshold {
  /** Spans the usual stalls, which finish no request: they must not cause a packet per request. */
  static final int INTERVALS_PER_SAMPLE = 512;

  private final long intervalNanos;
  private long sampleStartNanos;
  private long sampleEventCount;
  private boolean reached;

  /** With an {@code intervalNanos} of 0, the threshold is never reached. */
  RateThreshold(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.sampleStartNanos = nowNanos;
  }

  void recordEvent() {
    sampleEventCount++;
  }

  void updateRate(long nowNanos) {
    long sampleNanos = nowNanos - sampleStartNanos;
    if (intervalNanos > 0 && sampleNanos >= INTERVALS_PER_SAMPLE * intervalNanos) {
      reached = sampleEventCount * intervalNanos >= sampleNanos;
      sampleStartNanos = nowNanos;
      sampleEventCount = 0;
    }
  }

  boolean isReached() {
    return reached;
  }
}
