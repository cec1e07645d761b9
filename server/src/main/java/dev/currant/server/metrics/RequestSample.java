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
    long arrivalNanos,
    int weight) {
  public void recordRefusedKey(byte[] key) {
    refusedKeys.recordKey(key, weight, arrivalNanos);
  }

  /** {@code errorCode} is null for a success. */
  public void recordCompletion(@Nullable ErrorCode errorCode) {
    histogram.recordRequest(clock.getMonotonicNanos() - arrivalNanos, errorCode, weight);
  }
}
