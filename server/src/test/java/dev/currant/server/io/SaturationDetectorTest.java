package dev.currant.server.io;

import static dev.currant.server.io.StallDetector.TICK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SaturationDetectorTest {
  private final SaturationDetector detector = new SaturationDetector();
  private long nowNanos = 1;

  @Test
  void oneBusyTickIsNoSaturation() {
    runTicks(10, 0.5);
    runTicks(1, 0);

    assertThat(detector.isSaturated()).isFalse();
  }

  @Test
  void saturationFollowsBusyTicksAndEndsWithAnIdleOne() {
    runTicks(4, 0.03);
    assertThat(detector.isSaturated()).isTrue();

    runTicks(1, 0.5);
    assertThat(detector.isSaturated()).isFalse();
  }

  @Test
  void threadThatReportsNoWaitIsNeverSaturated() {
    for (int tick = 0; tick < 10; tick++) {
      detector.observeTick(TICK_NANOS);
    }

    assertThat(detector.isSaturated()).isFalse();
  }

  private void runTicks(int tickCount, double idleShare) {
    for (int tick = 0; tick < tickCount; tick++) {
      detector.beginWait(nowNanos);
      detector.endWait(nowNanos + (long) (idleShare * TICK_NANOS));
      nowNanos += TICK_NANOS;
      detector.observeTick(TICK_NANOS);
    }
  }
}
