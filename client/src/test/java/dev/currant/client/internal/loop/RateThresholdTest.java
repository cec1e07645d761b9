package dev.currant.client.internal.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateThresholdTest {
  private static final long INTERVAL_NANOS = 200_000;

  private long nowNanos;

  @Test
  void isReachedOnlyWhileAnIntervalHoldsAnEvent() {
    RateThreshold threshold = new RateThreshold(INTERVAL_NANOS, nowNanos);
    runSample(threshold, 0);
    assertThat(threshold.isReached()).isFalse();
    runSample(threshold, 1);
    assertThat(threshold.isReached()).isTrue();
    runSample(threshold, 0);
    assertThat(threshold.isReached()).isFalse();
  }

  @Test
  void staysReachedThroughAStallOfTenMilliseconds() {
    RateThreshold threshold = new RateThreshold(INTERVAL_NANOS, nowNanos);
    runSample(threshold, 1);
    threshold.updateRate(nowNanos + 10_000_000);
    assertThat(threshold.isReached()).isTrue();
  }

  @Test
  void burstAfterIdleTimeDoesNotReachIt() {
    RateThreshold threshold = new RateThreshold(INTERVAL_NANOS, nowNanos);
    for (int count = 0; count < 100; count++) {
      threshold.recordEvent();
    }
    threshold.updateRate(1000 * INTERVAL_NANOS);
    assertThat(threshold.isReached()).isFalse();
  }

  @Test
  void intervalOfZeroIsNeverReached() {
    RateThreshold threshold = new RateThreshold(0, nowNanos);
    runSample(threshold, 1000);
    assertThat(threshold.isReached()).isFalse();
  }

  private void runSample(RateThreshold threshold, int eventsPerInterval) {
    for (int index = 0; index < RateThreshold.INTERVALS_PER_SAMPLE; index++) {
      for (int count = 0; count < eventsPerInterval; count++) {
        threshold.recordEvent();
      }
      nowNanos += INTERVAL_NANOS;
      threshold.updateRate(nowNanos);
    }
  }
}
