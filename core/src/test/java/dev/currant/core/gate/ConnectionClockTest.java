package dev.currant.core.gate;

import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionClockTest {
  private static final long CLIENT_OFFSET = 1_800_000_000L * SECOND;
  private static final long UNKNOWN_LOSS = 3_600 * SECOND;

  private final ConnectionClock clock = new ConnectionClock();

  private long measureLost(long stoppedNanos, long nowNanos, long confirmedNanos) {
    return clock.measureLostNanos(
        nowNanos + CLIENT_OFFSET + stoppedNanos, nowNanos, confirmedNanos);
  }

  @Test
  void trustsNewConnectionOnlyAfterRoundTripToPeers() {
    assertThat(measureLost(0, SECOND, 0)).isEqualTo(UNKNOWN_LOSS);
    assertThat(measureLost(0, SECOND + 10, SECOND)).isEqualTo(UNKNOWN_LOSS);
    assertThat(measureLost(0, SECOND + 20, SECOND + 1)).isZero();
  }

  @Test
  void reportsStoppedClockUntilPeersConfirmIt() {
    measureLost(0, SECOND, 0);
    assertThat(measureLost(8 * SECOND, SECOND + 10, SECOND + 1)).isEqualTo(8 * SECOND);
    assertThat(measureLost(8 * SECOND, SECOND + 20, SECOND + 1)).isEqualTo(8 * SECOND);
    assertThat(measureLost(8 * SECOND, 2 * SECOND, SECOND + 11)).isZero();
  }

  @Test
  void boundsExtremeClientClocks() {
    measureLost(0, SECOND, 0);
    assertThat(clock.measureLostNanos(Long.MAX_VALUE, 2 * SECOND, SECOND + 1))
        .isEqualTo(UNKNOWN_LOSS);
    assertThat(clock.measureLostNanos(Long.MIN_VALUE, 2 * SECOND, SECOND + 1)).isZero();
  }
}
