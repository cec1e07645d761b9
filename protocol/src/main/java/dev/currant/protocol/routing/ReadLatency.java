package dev.currant.protocol.routing;

/** The recent read latency of one node. It is handed the time. Owned by one I/O thread. */
final class ReadLatency {
  /** What a read counts for that failed or had to be hedged. */
  static final long LATE_NANOS = 10 * Times.NANOS_PER_MILLI;

  private static final double MIN_WEIGHT = 1.0 / 16;
  private static final double MAX_WEIGHT = 0.5;

  /** A node with few reads is judged by about this period. */
  private static final double MEMORY_NANOS = 400 * Times.NANOS_PER_MILLI;

  private final double minWeight;
  private double meanNanos;
  private long lastTimelyNanos;
  private long lastLateNanos;

  /** With a near cache, a short stall must not move the mean: a change of copy voids its rows. */
  ReadLatency(boolean hasNearCache) {
    minWeight = hasNearCache ? 0 : MIN_WEIGHT;
  }

  long getMeanNanos() {
    return (long) meanNanos;
  }

  /** The reads of one packet share their fate, so a millisecond gives one sample of each kind. */
  void recordSample(long latencyNanos, long nowNanos) {
    boolean late = latencyNanos >= LATE_NANOS;
    if (nowNanos - (late ? lastLateNanos : lastTimelyNanos) < Times.NANOS_PER_MILLI) {
      return;
    }
    double weight = (nowNanos - Math.max(lastLateNanos, lastTimelyNanos)) / MEMORY_NANOS;
    meanNanos +=
        Math.min(MAX_WEIGHT, Math.max(minWeight, weight))
            * (Math.min(LATE_NANOS, latencyNanos) - meanNanos);
    if (late) {
      lastLateNanos = nowNanos;
    } else {
      lastTimelyNanos = nowNanos;
    }
  }
}
