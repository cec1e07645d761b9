package dev.currant.bench.distributed;

import dev.currant.bench.runtime.Timeline;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Calibrates this process's monotonic clock against the hub's for the whole run, and keeps the
 * intersection of all samples' bounds. One thread calibrates; any thread may read.
 */
final class ReferenceClock {
  private static final double SAMPLE_INTERVAL_SECONDS = 0.02;
  private static final int INITIAL_SAMPLE_COUNT = 50;

  private final Channel channel;
  private final AtomicLong maxErrorNanos = new AtomicLong();
  private volatile ClockEstimate estimate;

  /** Makes the first estimate. */
  ReferenceClock(Channel channel) throws IOException {
    this.channel = channel;
    estimate = measureOffset(channel);
    for (int index = 1; index < INITIAL_SAMPLE_COUNT; index++) {
      addSample(measureOffset(channel));
    }
  }

  /** The hub's side: answers until the connection is closed. */
  static void answerRequests(Channel channel) {
    try {
      while (true) {
        channel.receiveLong();
        channel.sendLong(System.nanoTime());
      }
    } catch (IOException _) {
      // The process has ended. If that was early, its data connection reports it.
    }
  }

  void calibrateUntilInterrupted() throws IOException, InterruptedException {
    while (true) {
      Timeline.sleepSeconds(SAMPLE_INTERVAL_SECONDS);
      addSample(measureOffset(channel));
    }
  }

  ClockEstimate getEstimate() {
    return estimate;
  }

  /** Returns the largest error bound since the previous call. */
  long takeMaxErrorNanos() {
    return Math.max(maxErrorNanos.getAndSet(0), estimate.computeErrorNanos(System.nanoTime()));
  }

  private void addSample(ClockEstimate sample) {
    ClockEstimate current = estimate;
    long errorNanos = current.computeErrorNanos(sample.localNanos());
    if (current.contradictsEstimate(sample)) {
      errorNanos = Math.abs(sample.offsetNanos() - current.offsetNanos()) + sample.errorNanos();
      estimate = sample;
    } else {
      estimate = current.intersectEstimate(sample);
    }
    maxErrorNanos.accumulateAndGet(errorNanos, Math::max);
  }

  private static ClockEstimate measureOffset(Channel channel) throws IOException {
    long sentNanos = System.nanoTime();
    channel.sendLong(sentNanos);
    long referenceNanos = channel.receiveLong();
    return ClockEstimate.measureOffset(sentNanos, referenceNanos, System.nanoTime());
  }
}
