package dev.currant.server.io;

import static dev.currant.core.time.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Bugs 1462 and 1703. */
class MultiplexingDetectorTest {
  private final MultiplexingDetector detector = new MultiplexingDetector();

  @Test
  void steadyInputIsMultiplexedUntilNoReplyIsPending() {
    for (int index = 0; index < 100; index++) {
      detector.recordShortInput(index > 0, index * MILLISECOND);
    }
    assertThat(detector.isMultiplexed()).isTrue();

    detector.recordShortInput(false, 100 * MILLISECOND);
    assertThat(detector.isMultiplexed()).isFalse();
  }

  @Test
  void batchOverSeveralRoundTripsIsNotMultiplexed() {
    for (int index = 0; index < 200; index++) {
      detector.recordShortInput(index > 0, index / 40 * 70L * MILLISECOND + index * 10_000L);
    }

    assertThat(detector.isMultiplexed()).isFalse();
  }
}
