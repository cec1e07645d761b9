package dev.currant.server.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PipelineWindowTest {
  private static final long REQUEST_BYTES = 1000;
  private static final long BASE_LATENCY_NANOS = 60_000_000;

  /** A window's latency is the base latency, or the time to serve it if that is longer. */
  @ParameterizedTest
  @ValueSource(longs = {2_000, 10_000, 100_000})
  void windowFillsTheServerAndStaysWithinTheDeadline(long requestsPerSecond) {
    PipelineWindow window = new PipelineWindow();
    for (int round = 0; round < 100; round++) {
      long requestCount = window.getSizeBytes() / REQUEST_BYTES;
      long serviceNanos = requestCount * 1_000_000_000 / requestsPerSecond;
      assertThat(serviceNanos).isBetween(round < 10 ? 0 : BASE_LATENCY_NANOS, 500_000_000L);
      for (long index = 0; index < requestCount; index++) {
        window.observeReply(
            REQUEST_BYTES, Math.max(BASE_LATENCY_NANOS, serviceNanos), window.getSizeBytes());
      }
    }
  }
}
