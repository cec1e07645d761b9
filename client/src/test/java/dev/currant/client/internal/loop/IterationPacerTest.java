package dev.currant.client.internal.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IterationPacerTest {
  private static final long INTERVAL_NANOS = 200_000;

  private long nowNanos;

  @Test
  void pacesOnlyWhileAnIntervalHoldsARequest() {
    IterationPacer pacer = new IterationPacer(INTERVAL_NANOS, nowNanos);
    runSample(pacer, IterationPacer.MIN_REQUESTS_PER_INTERVAL - 1);
    assertThat(pacer.isPacing()).isFalse();
    runSample(pacer, IterationPacer.MIN_REQUESTS_PER_INTERVAL);
    assertThat(pacer.isPacing()).isTrue();
    assertThat(pacer.getNextIterationNanos()).isEqualTo(nowNanos + INTERVAL_NANOS);
    runSample(pacer, 0);
    assertThat(pacer.isPacing()).isFalse();
  }

  @Test
  void stallOfTenMillisecondsKeepsPacing() {
    IterationPacer pacer = new IterationPacer(INTERVAL_NANOS, nowNanos);
    runSample(pacer, IterationPacer.MIN_REQUESTS_PER_INTERVAL);
    pacer.recordIteration(nowNanos + 10_000_000);
    assertThat(pacer.isPacing()).isTrue();
  }

  @Test
  void burstAfterIdleTimeDoesNotStartPacing() {
    IterationPacer pacer = new IterationPacer(INTERVAL_NANOS, nowNanos);
    for (int count = 0; count < 100; count++) {
      pacer.recordRequest();
    }
    pacer.recordIteration(1000 * INTERVAL_NANOS);
    assertThat(pacer.isPacing()).isFalse();
  }

  @Test
  void intervalOfZeroNeverPaces() {
    IterationPacer pacer = new IterationPacer(0, nowNanos);
    runSample(pacer, 1000);
    assertThat(pacer.isPacing()).isFalse();
  }

  private void runSample(IterationPacer pacer, int requestsPerInterval) {
    for (int index = 0; index < IterationPacer.INTERVALS_PER_SAMPLE; index++) {
      for (int count = 0; count < requestsPerInterval; count++) {
        pacer.recordRequest();
      }
      nowNanos += INTERVAL_NANOS;
      pacer.recordIteration(nowNanos);
    }
  }
}
