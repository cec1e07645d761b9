package dev.currant.server.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private static final long RESUME_NANOS = 1_000_000_000;

  @Test
  void settlesTwoTickIntervalsAfterAStallThatATickDetects() {
    StallDetector detector = new StallDetector(0, () -> {});
    detector.observeTick(RESUME_NANOS);
    detector.observeTick(RESUME_NANOS + StallDetector.TICK_NANOS);
    assertThat(detector.isSettling()).isTrue();
    detector.observeTick(RESUME_NANOS + 2 * StallDetector.TICK_NANOS);
    assertThat(detector.isSettling()).isFalse();
  }

  @Test
  void stallIsRecentForOneSecond() {
    StallDetector detector = new StallDetector(0, () -> {});
    assertThat(detector.hasRecentStallAfter(0)).isFalse();

    for (long nanos = RESUME_NANOS; nanos < 2 * RESUME_NANOS; nanos += StallDetector.TICK_NANOS) {
      detector.observeTick(nanos);
      assertThat(detector.hasRecentStallAfter(0)).isTrue();
      assertThat(detector.hasRecentStallAfter(1)).isFalse();
    }
    detector.observeTick(2 * RESUME_NANOS);

    assertThat(detector.hasRecentStallAfter(0)).isFalse();
  }
}
