package dev.currant.core.replication;

import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteThrottleTest {
  private final WriteThrottle throttle = new WriteThrottle();

  @Test
  void admitsSmallWritesAfterALargeOne() {
    assertThat(throttle.tryAdmitWrite(1 << 20, 0)).isTrue();
    assertThat(throttle.tryAdmitWrite(1 << 20, 0)).isFalse();
    assertThat(throttle.tryAdmitWrite(200, 0)).isTrue();
  }

  @Test
  void refusesSmallWritesPastTheBurstUntilTimePasses() {
    for (int index = 0; index < 300; index++) {
      assertThat(throttle.tryAdmitWrite(1_000, 0)).isTrue();
    }
    assertThat(throttle.tryAdmitWrite(1_000, 0)).isFalse();
    assertThat(throttle.tryAdmitWrite(1_000, SECOND)).isTrue();
  }
}
