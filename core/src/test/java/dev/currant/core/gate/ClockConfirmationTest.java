package dev.currant.core.gate;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.time.PeerClock;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockConfirmationTest {
  private static final long HEARTBEAT_NANOS = 2 * MILLISECOND;
  private static final long DELAY_NANOS = 5 * MILLISECOND;

  private final PeerClock restartedPeer = new PeerClock(2 * MILLISECOND, HEARTBEAT_NANOS);
  private final PeerClock otherPeer = new PeerClock(2 * MILLISECOND, HEARTBEAT_NANOS);
  private final ClockConfirmation confirmation =
      new ClockConfirmation(List.of(restartedPeer, otherPeer));
  private long nowNanos = SECOND;
  private long offsetNanos;
  private int horizonResetCount;

  @Test
  void onePeerConfirmsTheClockWhileTheOtherIsSilent() {
    exchangeHeartbeats(SECOND, List.of(restartedPeer, otherPeer));
    long silenceStartNanos = nowNanos;

    exchangeHeartbeats(20 * MILLISECOND, List.of(otherPeer));

    assertThat(confirmation.getConfirmedNanos()).isGreaterThan(silenceStartNanos);
  }

  @Test
  void offsetMeasuredAfterAStopConfirmsNothingWhileAnOlderOffsetIsInUse() {
    exchangeHeartbeats(SECOND, List.of(otherPeer));
    long stopNanos = nowNanos;
    offsetNanos += 8 * SECOND;
    horizonResetCount = 0;

    exchangeHeartbeats(SECOND / 2, List.of(restartedPeer));
    assertThat(restartedPeer.hasOffset(nowNanos)).isTrue();
    assertThat(confirmation.getConfirmedNanos()).isLessThan(stopNanos);

    exchangeHeartbeats(SECOND, List.of(restartedPeer));
    assertThat(otherPeer.hasOffset(nowNanos)).isFalse();
    assertThat(horizonResetCount).isEqualTo(2);
    assertThat(confirmation.getConfirmedNanos()).isGreaterThan(stopNanos);
  }

  private void exchangeHeartbeats(long durationNanos, List<PeerClock> clocks) {
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
      nowNanos += HEARTBEAT_NANOS;
      long report = -offsetNanos - DELAY_NANOS;
      for (PeerClock clock : clocks) {
        clock.recordPacket(nowNanos + offsetNanos - DELAY_NANOS, report, nowNanos);
        clock.recordStatus(report, offsetNanos, nowNanos);
        clock.recordEcho(nowNanos - 2 * DELAY_NANOS, report, nowNanos);
      }
      horizonResetCount += confirmation.updateConfirmation(nowNanos) ? 1 : 0;
    }
  }
}
