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

  @Test
  void congestionLastsUntilTheQueueIsNearlyEmpty() {
    recordTransits(BASE_TRANSIT_NANOS, 0, SECOND);
    recordTransits(BASE_TRANSIT_NANOS + 6 * MILLISECOND, SECOND, 2 * SECOND);
    recordTransits(BASE_TRANSIT_NANOS + 2_500_000, 2 * SECOND, 3 * SECOND);

    assertThat(pacer.getCongestionEndNanos()).isGreaterThan(3 * SECOND);
  }

  @Test
  void delayThatOutlastsThePauseOfTheTransfersIsNoCongestion() {
    recordTransits(BASE_TRANSIT_NANOS, 0, SECOND);
    recordTransits(BASE_TRANSIT_NANOS + 30 * MILLISECOND, SECOND, 20 * SECOND);

    assertThat(pacer.getCongestionEndNanos()).isBetween(5 * SECOND, 11 * SECOND);
  }

  @Test
  void noticesThatOutlastThePauseOfTheTransfersDoNotHideAQueue() {
    for (long nowNanos = 0; nowNanos < 20 * SECOND; nowNanos += 2 * MILLISECOND) {
      pacer.recordCongestionNotice(nowNanos);
      pacer.recordTransit(BASE_TRANSIT_NANOS, nowNanos);
    }
    assertThat(pacer.getCongestionEndNanos()).isBetween(5 * SECOND, 6 * SECOND);

    recordTransits(BASE_TRANSIT_NANOS + 6 * MILLISECOND, 20 * SECOND, 21 * SECOND);
    assertThat(pacer.getCongestionEndNanos()).isGreaterThan(21 * SECOND);
  }

  private void recordTransits(long transitNanos, long startNanos, long endNanos) {
    for (long nowNanos = startNanos; nowNanos < endNanos; nowNanos += 2 * MILLISECOND) {
      pacer.recordTransit(transitNanos, nowNanos);
    }
  }
}
