package dev.currant.core.gate;

import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionClockTest {
  private static final long WALL_OFFSET = 1_800_000_000L * SECOND;

  private final ConnectionClock clock = new ConnectionClock(2_000_000);

  private long measureLost(long clientLead, long nowNanos, long confirmedNanos) {
    return clock.measureLostNanos(
        nowNanos + WALL_OFFSET + clientLead, nowNanos, WALL_OFFSET, confirmedNanos);
  }

  @Test
  void reportsStoppedClockUntilPeersConfirmIt() {
    assertThat(measureLost(0, SECOND, 0)).isZero();
    assertThat(measureLost(8 * SECOND, SECOND + 10, SECOND + 1)).isGreaterThanOrEqualTo(8 * SECOND);
    assertThat(measureLost(8 * SECOND, SECOND + 20, SECOND + 1)).isGreaterThanOrEqualTo(8 * SECOND);
    assertThat(measureLost(8 * SECOND, 2 * SECOND, SECOND + 11)).isZero();
  }

  @Test
  void reportsStoppedClockToClientWhoseClockIsBehind() {
    assertThat(measureLost(-60 * SECOND, SECOND, 0)).isEqualTo(3_600 * SECOND);
    assertThat(measureLost(-60 * SECOND, SECOND + 10, SECOND + 1)).isZero();
    assertThat(measureLost(-52 * SECOND, SECOND + 20, SECOND + 1)).isEqualTo(8 * SECOND);
  }

  @Test
  void boundsExtremeClientClocks() {
    assertThat(clock.measureLostNanos(Long.MAX_VALUE, SECOND, WALL_OFFSET, 0))
        .isEqualTo(3_600 * SECOND);
    assertThat(clock.measureLostNanos(Long.MIN_VALUE, SECOND, WALL_OFFSET, 0))
        .isEqualTo(3_600 * SECOND);
  }
}
