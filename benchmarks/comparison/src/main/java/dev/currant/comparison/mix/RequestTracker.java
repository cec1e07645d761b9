package dev.currant.comparison.mix;

import dev.currant.comparison.workload.Measurement;
import dev.currant.comparison.workload.Stopwatch;
import dev.currant.comparison.workload.WrongValueException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Bounds the outstanding requests of one run, and records their outcomes. Thread-safe. */
public final class RequestTracker {
  private static final long MAX_SEND_DELAY_NANOS = 5_000_000;

  private final int windowSize;
  private final Semaphore window;
  private final Recorder latencyMicros = new Recorder(Measurement.FAILED_MICROS, 3);
  private final LongAdder itemCount = new LongAdder();
  private final LongAdder errorCount = new LongAdder();
  private final LongAdder lateRequestCount = new LongAdder();
  private volatile @Nullable WrongValueException wrongValue;

  public RequestTracker(int windowSize) {
    this.windowSize = windowSize;
    this.window = new Semaphore(windowSize);
  }

  /** Sends a request that was due at {@code dueNanos}. With a full window, it counts as failed. */
  public void sendOrFail(
      long dueNanos, int requestItemCount, Supplier<CompletionStage<?>> request) {
    if (System.nanoTime() - dueNanos > MAX_SEND_DELAY_NANOS) {
      lateRequestCount.increment();
    }
    if (window.tryAcquire()) {
      trackRequest(dueNanos, requestItemCount, request.get());
    } else {
      recordFailure(requestItemCount);
    }
  }

  /** Returns how many requests the generator itself sent over 5 ms after their due time. */
  long getLateRequestCount() {
    return lateRequestCount.sum();
  }

  /** Sends a request for one item, as soon as the window has room. */
  public void sendWhenAdmitted(Supplier<CompletionStage<?>> request) throws InterruptedException {
    window.acquire();
    trackRequest(System.nanoTime(), 1, request.get());
  }

  /** Waits for the outstanding requests, and throws if any request got a wrong value. */
  public Measurement finishRun(Stopwatch stopwatch) throws InterruptedException {
    window.acquire(windowSize);
    WrongValueException exception = wrongValue;
    if (exception != null) {
      throw exception;
    }
    return stopwatch.createMeasurement(
        itemCount.sum(), errorCount.sum(), latencyMicros.getIntervalHistogram());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The action records every outcome.
  private void trackRequest(long dueNanos, int requestItemCount, CompletionStage<?> reply) {
    reply.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            long micros = (System.nanoTime() - dueNanos) / 1000;
            latencyMicros.recordValue(Math.min(micros, Measurement.FAILED_MICROS));
            itemCount.add(requestItemCount);
          } else if (failure.getCause() instanceof WrongValueException exception) {
            wrongValue = exception;
          } else {
            recordFailure(requestItemCount);
          }
          window.release();
        });
  }

  private void recordFailure(int requestItemCount) {
    latencyMicros.recordValue(Measurement.FAILED_MICROS);
    errorCount.add(requestItemCount);
  }
}
