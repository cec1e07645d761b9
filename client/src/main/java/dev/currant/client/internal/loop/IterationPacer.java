package dev.currant.client.internal.loop;

/**
 * Decides when an I/O thread runs at a fixed interval instead of waking for each request and reply.
 * A wake-up and a system call cost several times as much as a request, so above a request rate of
 * one per interval, requests share both. It does no I/O and is handed the time. Owned by one I/O
 * thread. See journal/client-io.md.
 */
final class IterationPacer {
  static final int MIN_REQUESTS_PER_INTERVAL = 1;

  /** Spans the usual stalls, which finish no request: they must not cause a packet per request. */
  static final int INTERVALS_PER_SAMPLE = 512;

  private final long intervalNanos;
  private long sampleStartNanos;
  private long sampleRequestCount;
  private long iterationStartNanos;
  private boolean pacing;

  /** An {@code intervalNanos} of 0 never paces. */
  IterationPacer(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.sampleStartNanos = nowNanos;
  }

  /**
   * Records a finished request on which no thread blocked: pacing would only slow such a thread.
   */
  void recordRequest() {
    sampleRequestCount++;
  }

  void recordIteration(long startNanos) {
    iterationStartNanos = startNanos;
    long sampleNanos = startNanos - sampleStartNanos;
    if (intervalNanos > 0 && sampleNanos >= INTERVALS_PER_SAMPLE * intervalNanos) {
      pacing = sampleRequestCount * intervalNanos >= MIN_REQUESTS_PER_INTERVAL * sampleNanos;
      sampleStartNanos = startNanos;
      sampleRequestCount = 0;
    }
  }

  boolean isPacing() {
    return pacing;
  }

  /** Returns when the next iteration starts while pacing. A busy thread finds it in the past. */
  long getNextIterationNanos() {
    return iterationStartNanos + intervalNanos;
  }
}
