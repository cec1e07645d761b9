package dev.currant.protocol.routing;

import static dev.currant.protocol.routing.Times.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.HealthState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FailureDetectorTest {
  private static final long MILLI = Times.NANOS_PER_MILLI;

  private static FailureDetector createServingDetector() {
    FailureDetector detector = new FailureDetector(/* probeTimeoutNanos= */ 3 * MILLI);
    for (int count = 0; count < 3; count++) {
      answerProbe(detector, 0, 0);
    }
    detector.recordReceive(0, false);
    return detector;
  }

  private static void answerProbe(FailureDetector detector, long sentNanos, long roundTripNanos) {
    detector.recordProbeSent(sentNanos);
    detector.recordProbeReply(sentNanos + roundTripNanos, HealthState.READY);
    detector.recordReceive(sentNanos + roundTripNanos, true);
  }

  @Test
  void lastingQueueDoesNotRaiseTheShortestRoundTrip() {
    FailureDetector congested = new FailureDetector(/* probeTimeoutNanos= */ 3 * MILLI);
    for (long index = 0; index < 100; index++) {
      long sentNanos = index * 1_000_000_000;
      congested.recordProbeSent(sentNanos);
      congested.recordProbeReply(
          sentNanos + (index == 0 ? 100_000 : 40_000_000), HealthState.READY);
    }
    assertThat(congested.getRoundTripNanos()).isEqualTo(40_000_000);
    assertThat(congested.getShortestRoundTripNanos()).isEqualTo(100_000);
  }

  @Test
  void suspectsOnlyAfterSilentProbe() throws Exception {
    FailureDetector detector = createServingDetector();
    detector.recordRequestSent(10 * MILLI);
    assertThat(detector.getProbeDueNanos()).isEqualTo(12 * MILLI);
    assertThat(detector.getSuspicionDueNanos()).isEqualTo(NEVER);
    detector.recordProbeSent(12 * MILLI);
    assertThat(detector.getSuspicionDueNanos()).isEqualTo(15 * MILLI);
    detector.recordSuspicion(15 * MILLI);
    assertThat(detector.isHealthy()).isFalse();
    detector.recordReceive(16 * MILLI, false);
    assertThat(detector.isHealthy()).isTrue();
  }

  @Test
  void ownStallRestartsTheProbeTimeoutButNotForEver() {
    FailureDetector detector = createServingDetector();
    detector.recordProbeSent(12 * MILLI);
    detector.recordOwnStall(30 * MILLI);
    assertThat(detector.getSuspicionDueNanos()).isEqualTo(33 * MILLI);
    detector.recordOwnStall(60 * MILLI);
    assertThat(detector.getSuspicionDueNanos()).isEqualTo(33 * MILLI);
  }

  @Test
  void waitsLongerOnlyWhileProbesAreUsuallyDelayed() {
    FailureDetector detector = createServingDetector();
    answerProbe(detector, 0, 5 * MILLI);
    assertThat(detector.delay.getStandingNanos()).isZero();
    for (int index = 1; index <= 30; index++) {
      answerProbe(detector, index * 50L * MILLI, index % 4 == 0 ? 0 : 4 * MILLI);
    }
    detector.recordReceive(2000 * MILLI, false);
    detector.recordRequestSent(2000 * MILLI);
    assertThat(detector.getProbeDueNanos()).isBetween(2008 * MILLI, 2012 * MILLI);
    detector.recordProbeSent(2010 * MILLI);
    assertThat(detector.getSuspicionDueNanos()).isBetween(2020 * MILLI, 2026 * MILLI);

    detector.recordProbeReply(2010 * MILLI, HealthState.READY);
    for (int index = 0; index < 12; index++) {
      answerProbe(detector, 3000 * MILLI, 0);
    }
    detector.recordProbeSent(3000 * MILLI);
    assertThat(detector.getSuspicionDueNanos()).isEqualTo(3003 * MILLI);
  }

  @Test
  void overloadedNodeGetsALongerProbeTimeoutForOneSecond() {
    FailureDetector detector = createServingDetector();
    detector.recordOverload(10 * MILLI);
    detector.recordProbeSent(12 * MILLI);
    assertThat(detector.getSuspicionDueNanos()).isEqualTo(262 * MILLI);
    detector.recordProbeReply(12 * MILLI, HealthState.READY);
    detector.recordProbeSent(1010 * MILLI);
    assertThat(detector.getSuspicionDueNanos()).isEqualTo(1013 * MILLI);
  }

  @Test
  void readWaitingAtTheGateCausesFewProbesAndNoSuspicion() throws Exception {
    FailureDetector detector = createServingDetector();
    detector.recordRequestSent(MILLI);
    int probeCount = 0;
    while (detector.getProbeDueNanos() < 63 * MILLI) {
      answerProbe(detector, detector.getProbeDueNanos(), 0);
      assertThat(detector.getSuspicionDueNanos()).isEqualTo(NEVER);
      probeCount++;
    }
    assertThat(probeCount).isBetween(1, 6);
  }

  @Test
  void keepsProbingWhileOnlyWritesAreUnanswered() {
    FailureDetector detector = createServingDetector();
    assertThat(detector.getProbeDueNanos()).isEqualTo(1000 * MILLI);
    detector.recordUnansweredWrites(MILLI);
    assertThat(detector.getProbeDueNanos()).isEqualTo(101 * MILLI);
  }

  @Test
  void freezeDoesNotRaiseTheRoundTrip() throws Exception {
    FailureDetector detector = createServingDetector();
    answerProbe(detector, MILLI, 8000 * MILLI);
    assertThat(detector.getRoundTripNanos()).isZero();
  }

  @Test
  void repeatedSuspicionsLengthenTheTimeoutTemporarily() throws Exception {
    FailureDetector detector = createServingDetector();
    for (int count = 0; count < FailureDetector.SUSPICION_BURST_COUNT; count++) {
      detector.recordSuspicion(MILLI);
      detector.recordReceive(MILLI, true);
    }
    detector.recordProbeSent(2 * MILLI);
    assertThat(detector.getSuspicionDueNanos()).isEqualTo(42 * MILLI);
    detector.recordReceive(200 * MILLI, true);
    assertThat(detector.getSuspicionDueNanos()).isEqualTo(203 * MILLI);
  }
}
