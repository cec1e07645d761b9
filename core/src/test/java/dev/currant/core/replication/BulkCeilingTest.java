package dev.currant.core.replication;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A saturating load against a bottleneck whose queue is reported one interval late. */
class BulkCeilingTest {
  private static final int INTERVAL_COUNT = 12_000;

  private record Outcome(double utilization, double delayedShare) {}

  @ParameterizedTest
  @ValueSource(doubles = {10e6, 40e6, 150e6})
  void rarelyFormsAQueueBesideReads(double capacityBytesPerSecond) {
    Outcome outcome = runLoad(capacityBytesPerSecond);
    assertThat(outcome.delayedShare()).isLessThan(0.01);
    assertThat(outcome.utilization()).isGreaterThan(0.7);
  }

  @Test
  void isolatedStallsDoNotHoldTheRateDown() {
    BulkCeiling rate = new BulkCeiling();
    double initialBytesPerSecond = rate.getBytesPerSecond();

    for (int index = 0; index < 400; index++) {
      rate.adjustCeiling(index % 100 == 10, index * BulkCeiling.INTERVAL_NANOS);
    }

    assertThat(rate.getBytesPerSecond()).isGreaterThan(4 * initialBytesPerSecond);
  }

  private static Outcome runLoad(double capacityBytesPerSecond) {
    BulkCeiling rate = new BulkCeiling();
    double loadSum = 0;
    long queueNanos = 0;
    int delayedCount = 0;
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      double load = rate.getBytesPerSecond() / capacityBytesPerSecond;
      rate.adjustCeiling(queueNanos > 4 * MILLISECOND, index * BulkCeiling.INTERVAL_NANOS);
      queueNanos = Math.max(0, queueNanos + (long) ((load - 1) * BulkCeiling.INTERVAL_NANOS));
      loadSum += load;
      delayedCount += queueNanos > SECOND / 250 ? 1 : 0;
    }
    return new Outcome(loadSum / INTERVAL_COUNT, (double) delayedCount / INTERVAL_COUNT);
  }
}
