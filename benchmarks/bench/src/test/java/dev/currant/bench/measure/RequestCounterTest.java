package dev.currant.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class RequestCounterTest {
  @Test
  void countsErrorsAsInfinitelySlowAndTimesFromScheduledSend() {
    RequestCounter counter = new RequestCounter();
    for (int millis = 1; millis <= 100; millis++) {
      long receivedNanos = millis * 1_000_000L;
      counter.addSample(
          new RequestSample(
              0,
              0,
              false,
              0,
              receivedNanos,
              receivedNanos,
              new BitSet(),
              20,
              millis <= 2 ? 1 : 0,
              0,
              0,
              0));
    }
    RequestSummary summary = counter.buildSummary();
    assertThat(summary.p50Millis()).isCloseTo(52, within(1.5));
    assertThat(summary.p99Millis()).isInfinite();
    assertThat(summary.failedRequestCount()).isEqualTo(2);
  }
}
