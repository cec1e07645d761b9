package dev.currant.cluster.emulator;

import static dev.currant.cluster.emulator.Links.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LossRecoveryTest {
  private static final long RTT_NANOS = 80 * MILLI;

  @Test
  void onlySegmentWaitsForTheRtoWithBackoff() {
    assertThat(new LossRecovery(0, RTT_NANOS, 0, true).getRetransmissionNanos())
        .isEqualTo(280 * MILLI);
    assertThat(new LossRecovery(0, RTT_NANOS, 2, true).getRetransmissionNanos())
        .isGreaterThan(3 * 280 * MILLI);
  }

  @Test
  void tailSegmentWaitsForTheProbe() {
    assertThat(new LossRecovery(0, RTT_NANOS, 0, false).getRetransmissionNanos())
        .isEqualTo(160 * MILLI);
  }

  @Test
  void oneLaterSegmentNeedsTheReorderWindowAndThreeDoNot() {
    LossRecovery recovery = new LossRecovery(0, RTT_NANOS, 0, true);
    recovery.recordLaterSegments(1, MILLI);
    assertThat(recovery.getRetransmissionNanos()).isEqualTo(100 * MILLI);
    recovery.recordLaterSegments(2, 2 * MILLI);
    assertThat(recovery.getRetransmissionNanos()).isEqualTo(82 * MILLI);
  }

  @Test
  void lostRetransmissionInABusyStreamCostsOneMoreRoundTrip() {
    LossRecovery recovery = new LossRecovery(0, RTT_NANOS, 1, false);
    recovery.recordLaterSegments(10, 0);
    assertThat(recovery.getRetransmissionNanos()).isEqualTo(160 * MILLI);
  }
}
