package dev.currant.server.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RefusalLimiterTest {
  private final RefusalLimiter limiter = new RefusalLimiter(0);

  @Test
  void refusalsBelowTheRateDelayNoConnection() {
    for (long millis = 0; millis < 1_000; millis++) {
      assertThat(limiter.chargeRefusals(100, millis * 1_000_000)).isZero();
    }
  }

  @Test
  void connectionsShareTheRate() {
    assertThat(limiter.chargeRefusals(400, 0)).isEqualTo(2_000_000);
    assertThat(limiter.chargeRefusals(400, 0)).isEqualTo(4_000_000);
    assertThat(limiter.chargeRefusals(400, 4_000_000)).isEqualTo(2_000_000);
  }
}
