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

  private final Pacer pacer = new Pacer(FeatureLevel.createFixed(FeatureLevel.NEWEST));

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

  /** Bug 1700. */
  @Test
  void jitterIsNoCongestion() {
    Random random = new Random(1);
    for (long nowNanos = 0; nowNanos < 60 * SECOND; nowNanos += 2 * MILLISECOND) {
      long jitterNanos = random.nextLong(20 * MILLISECOND) + random.nextLong(20 * MILLISECOND);
      pacer.recordTransit(BASE_TRANSIT_NANOS + jitterNanos, nowNanos);
    }

    assertThat(pacer.getCongestionEndNanos()).isLessThan(SECOND);
  }

  private void recordTransits(long transitNanos, long startNanos, long endNanos) {
    for (long nowNanos = startNanos; nowNanos < endNanos; nowNanos += 2 * MILLISECOND) {
      pacer.recordTransit(transitNanos, nowNanos);
    }
  }
}
