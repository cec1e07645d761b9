package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Bug 1461. */
class CongestionSignalTest {
  private static final long BASE_TRANSIT_NANOS = 60 * MILLISECOND;

  private final Random random = new Random(1);
  private final LinkSimulation link = new LinkSimulation(random, FeatureLevel.NEWEST);
  private final Pacer pacer = link.pacer;

  @Test
  void lastingQueueIsCongestionUntilItDrains() {
    recordTransits(BASE_TRANSIT_NANOS, 0, SECOND);
    recordTransits(BASE_TRANSIT_NANOS + 6 * MILLISECOND, SECOND, 2 * SECOND);
    recordTransits(BASE_TRANSIT_NANOS, 2 * SECOND, 3 * SECOND);

    assertThat(pacer.getCongestionEndNanos()).isBetween(2 * SECOND, 2050 * MILLISECOND);
  }

  @Test
  void stallIsNoCongestion() {
    recordTransits(BASE_TRANSIT_NANOS, 0, SECOND);
    for (long delayNanos = 200 * MILLISECOND; delayNanos >= 0; delayNanos -= 2 * MILLISECOND) {
      pacer.recordTransit(BASE_TRANSIT_NANOS + delayNanos, 1200 * MILLISECOND);
    }
    recordTransits(BASE_TRANSIT_NANOS, 1200 * MILLISECOND, 2 * SECOND);

    assertThat(pacer.getCongestionEndNanos()).isNegative();
  }

  @Test
  void onlyARiseOfTheLossIsCongestion() {
    link.lossModel = _ -> random.nextDouble() < 0.01;
    link.measureLateShare(5_000, 5);
    long settledEndNanos = pacer.getCongestionEndNanos();
    link.measureLateShare(5_000, 30);
    assertThat(pacer.getCongestionEndNanos()).isEqualTo(settledEndNanos);

    link.lossModel = _ -> random.nextDouble() < 0.1;
    link.measureLateShare(5_000, 1);
    assertThat(pacer.getCongestionEndNanos()).isGreaterThan(36 * SECOND);
  }

  private void recordTransits(long transitNanos, long startNanos, long endNanos) {
    for (long nowNanos = startNanos; nowNanos < endNanos; nowNanos += 2 * MILLISECOND) {
      pacer.recordTransit(transitNanos, nowNanos);
    }
  }
}
