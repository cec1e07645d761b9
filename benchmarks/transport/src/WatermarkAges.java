/** The time-weighted distribution of the age of the newest usable watermark. Thread-safe. */
final class WatermarkAges {
  private static final long SAMPLE_NANOS = 100_000;

  /** The one-way delay plus 10 ms. */
  private static final int LATE_INDEX = 450;

  private final long[] counts = new long[1_000_000];
  private long newestSendNanos = System.nanoTime();
  private long nextSampleNanos = Long.MAX_VALUE;

  synchronized void startRecording() {
    nextSampleNanos = System.nanoTime();
  }

  synchronized void recordWatermark(long sendNanos) {
    for (long now = System.nanoTime(); nextSampleNanos < now; nextSampleNanos += SAMPLE_NANOS) {
      counts[Math.clamp((nextSampleNanos - newestSendNanos) / SAMPLE_NANOS, 0, counts.length - 1)]++;
    }
    newestSendNanos = Math.max(newestSendNanos, sendNanos);
  }

  synchronized String formatSummary() {
    recordWatermark(newestSendNanos);
    for (int index = 1; index < counts.length; index++) {
      counts[index] += counts[index - 1];
    }
    return "p50=%.1f p99=%.1f p99.9=%.1f late=%.2f%% "
        .formatted(
            getQuantileMillis(0.5),
            getQuantileMillis(0.99),
            getQuantileMillis(0.999),
            100 - 100.0 * counts[LATE_INDEX] / counts[counts.length - 1]);
  }

  private double getQuantileMillis(double fraction) {
    int index = 0;
    while (counts[index] < fraction * counts[counts.length - 1]) {
      index++;
    }
    return index * SAMPLE_NANOS / 1e6;
  }
}
