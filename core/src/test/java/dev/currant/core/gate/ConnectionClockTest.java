package dev.currant.core.gate;

import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.RequestOptions;
import org.junit.jupiter.api.Test;

class ConnectionClockTest {
  private static final long CLIENT_OFFSET = 1_800_000_000L * SECOND;
  private static final long UNKNOWN_LOSS = 3_600 * SECOND;

  private final ConnectionClock clock = new ConnectionClock();

  private long measureLost(long stoppedNanos, long nowNanos, long confirmedNanos) {
    return applyClock(
            nowNanos + CLIENT_OFFSET + stoppedNanos,
            nowNanos,
            new ClockSnapshot(confirmedNanos, 0, 0, 0))
        .lostNanos;
  }

  private RequestOptions applyClock(long clientClockNanos, long nowNanos, ClockSnapshot snapshot) {
    RequestOptions options = new RequestOptions();
    clock.applyClientClock(clientClockNanos, nowNanos, snapshot, options);
    return options;
  }

  @Test
  void nearestPeersProveOnlyTheReadsThatWereSentBeforeTheirHorizon() {
    ClockSnapshot snapshot = new ClockSnapshot(0, 0, SECOND + 1, SECOND + 30);
    assertThat(
            applyClock(SECOND, SECOND, new ClockSnapshot(0, 0, SECOND, SECOND + 30)).provenByEcho)
        .isFalse();
    assertThat(applyClock(SECOND + 30, SECOND + 10, snapshot).provenByEcho).isTrue();
    assertThat(applyClock(SECOND + 31, SECOND + 10, snapshot).provenByEcho).isFalse();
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

  /** The local oscillator gains 200 ms while the connection is idle, and then stops for as long. */
  @Test
  void gainedTimeDoesNotHideAStop() {
    long gainedNanos = SECOND / 5;
    measureLost(0, SECOND, 0);
    ClockSnapshot snapshot = new ClockSnapshot(999 * SECOND, gainedNanos, 0, 0);

    assertThat(applyClock(1000 * SECOND + CLIENT_OFFSET, 1000 * SECOND, snapshot).lostNanos)
        .isEqualTo(gainedNanos);
  }

  @Test
  void boundsExtremeClientClocks() {
    measureLost(0, SECOND, 0);
    ClockSnapshot snapshot = new ClockSnapshot(SECOND + 1, 0, 0, 0);
    assertThat(applyClock(Long.MAX_VALUE, 2 * SECOND, snapshot).lostNanos).isEqualTo(UNKNOWN_LOSS);
    assertThat(applyClock(Long.MIN_VALUE, 2 * SECOND, snapshot).lostNanos).isZero();
  }

  @Test
  void earlierStopOfTheClientsClockDoesNotHideALocalStop() {
    measureLost(0, SECOND, 0);
    for (long nowNanos = 2 * SECOND; nowNanos <= 5 * SECOND; nowNanos += SECOND / 10) {
      measureLost(-20 * SECOND, nowNanos, nowNanos - 1);
    }

    assertThat(measureLost(-12 * SECOND, 5 * SECOND + 10, 5 * SECOND)).isEqualTo(8 * SECOND);
  }
}
