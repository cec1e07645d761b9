package dev.currant.server.metrics;

import dev.currant.core.spi.Clock;
import dev.currant.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * One sampled request.
 *
 * @param weight how many requests it stands for
 */
public record RequestSample(
    Clock clock,
    RequestHistogram histogram,
    FrequentKeys refusedKeys,
    WaitingKeys waitingKeys,
    long arrivalNanos,
    int weight) {
  public void recordRefusedKey(byte[] key) {
    refusedKeys.recordKey(key, weight, arrivalNanos);
  }

  public void recordWait(RequestWait wait) {
    waitingKeys.recordWait(wait, weight, arrivalNanos + wait.durationNanos());
  }

  /** {@code errorCode} is null for a success. */
  public void recordCompletion(@Nullable ErrorCode errorCode) {
    histogram.recordRequest(clock.getMonotonicNanos() - arrivalNanos, errorCode, weight);
  }
}
