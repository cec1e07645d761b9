package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A saturating load against a bottleneck whose queue is reported one interval late. */
class BulkRateTest {
  private static final int INTERVAL_COUNT = 12_000;

  private record Outcome(double utilization, double delayedShare) {}

  @ParameterizedTest
  @ValueSource(doubles = {20e6, 40e6, 150e6})
  void fillsTheBottleneckWithoutReads(double capacityBytesPerSecond) {
    assertThat(runLoad(capacityBytesPerSecond, false).utilization()).isGreaterThan(0.9);
  }

  @ParameterizedTest
  @ValueSource(doubles = {10e6, 40e6, 150e6})
  void rarelyFormsAQueueBesideReads(double capacityBytesPerSecond) {
    Outcome outcome = runLoad(capacityBytesPerSecond, true);
    assertThat(outcome.delayedShare()).isLessThan(0.01);
    assertThat(outcome.utilization()).isGreaterThan(0.7);
  }

  @Test
  void queueBesideReadsLowersTheRateAtOnceAndOnlyWhileItLasts() {
    BulkRate besideReads = new BulkRate();
    BulkRate withoutReads = new BulkRate();
    besideReads.adjustRate(0, true, true, 0);
    withoutReads.adjustRate(0, true, false, 0);

    assertThat(besideReads.getMomentaryBytesPerSecond(10 * MILLISECOND))
        .isPositive()
        .isLessThan(besideReads.getBytesPerSecond() / 2);
    assertThat(besideReads.getMomentaryBytesPerSecond(MILLISECOND))
        .isEqualTo(besideReads.getBytesPerSecond());
    assertThat(withoutReads.getMomentaryBytesPerSecond(10 * MILLISECOND))
        .isEqualTo(withoutReads.getBytesPerSecond());
  }

  @Test
  void isolatedStallsDoNotHoldTheRateDown() {
    BulkRate rate = new BulkRate();
    double initialBytesPerSecond = rate.getBytesPerSecond();

    for (int index = 0; index < 400; index++) {
      long queueNanos = index % 100 == 10 ? SECOND / 100 : 0;
      rate.adjustRate(queueNanos, true, true, index * BulkRate.INTERVAL_NANOS);
    }

    assertThat(rate.getBytesPerSecond()).isGreaterThan(4 * initialBytesPerSecond);
  }

  private static Outcome runLoad(double capacityBytesPerSecond, boolean hasReads) {
    BulkRate rate = new BulkRate();
    double loadSum = 0;
    long queueNanos = 0;
    int delayedCount = 0;
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      double load = rate.getBytesPerSecond() / capacityBytesPerSecond;
      rate.adjustRate(queueNanos, true, hasReads, index * BulkRate.INTERVAL_NANOS);
      queueNanos = Math.max(0, queueNanos + (long) ((load - 1) * BulkRate.INTERVAL_NANOS));
      loadSum += load;
      delayedCount += queueNanos > SECOND / 250 ? 1 : 0;
    }
    return new Outcome(loadSum / INTERVAL_COUNT, (double) delayedCount / INTERVAL_COUNT);
  }
}
