package dev.currant.bench.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClockEstimateTest {
  private static final long OFFSET_NANOS = 40_000_000;

  @Test
  void combinesFastestRequestWithFastestReply() {
    ClockEstimate slowReply = measureOffset(0, OFFSET_NANOS, 500_000, 9_000_000);
    ClockEstimate slowRequest = measureOffset(20_000_000, OFFSET_NANOS, 9_000_000, 500_000);
    ClockEstimate estimate = slowReply.intersectEstimate(slowRequest);
    assertThat(estimate.errorNanos()).isBetween(500_000L, 502_000L);
    assertThat(estimate.offsetNanos()).isBetween(OFFSET_NANOS - 2_000, OFFSET_NANOS + 2_000);
  }

  @Test
  void boundsOffsetOfDriftingClock() {
    SplittableRandom random = new SplittableRandom(1);
    ClockEstimate estimate = measureOffset(0, OFFSET_NANOS, 1_000_000, 1_000_000);
    for (long timeNanos = 20_000_000; timeNanos < 600_000_000_000L; timeNanos += 20_000_000) {
      long offsetNanos = OFFSET_NANOS + timeNanos / 12_500;
      ClockEstimate sample =
          measureOffset(
              timeNanos,
              offsetNanos,
              random.nextLong(10_000, 9_000_000),
              random.nextLong(10_000, 3_000_000));
      assertThat(estimate.contradictsEstimate(sample)).isFalse();
      estimate = estimate.intersectEstimate(sample);
      assertThat(timeNanos)
          .isBetween(
              estimate.computeEarliestNanos(timeNanos - offsetNanos),
              estimate.computeLatestNanos(timeNanos - offsetNanos));
    }
  }

  private static ClockEstimate measureOffset(
      long referenceNanos, long offsetNanos, long requestNanos, long replyNanos) {
    long localNanos = referenceNanos - offsetNanos;
    return ClockEstimate.measureOffset(
        localNanos - requestNanos, referenceNanos, localNanos + replyNanos);
  }
}
