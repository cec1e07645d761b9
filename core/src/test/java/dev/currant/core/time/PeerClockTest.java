package dev.currant.core.time;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerClockTest {
  private static final long CLOCK_ERROR = 2 * MILLISECOND;
  private static final long HEARTBEAT = 2 * MILLISECOND;

  private final PeerClock clock = new PeerClock(CLOCK_ERROR, HEARTBEAT);
  private long trueOffset = 77 * SECOND;
  private long nowNanos = 5 * SECOND;
  private long lostNanos;
  private long localSlewPpm;
  private long peerSlewPpm;
  private long streamLagNanos;

  private void exchangeHeartbeats(long duration, long inbound, long outbound, long wallSkew) {
    for (long end = nowNanos + duration; nowNanos < end; nowNanos += HEARTBEAT) {
      long report = -trueOffset - outbound;
      lostNanos += clock.recordPacket(nowNanos + trueOffset - inbound, report, nowNanos);
      clock.recordStatus(
          report,
          trueOffset + wallSkew + nowNanos * localSlewPpm / 1_000_000,
          (nowNanos - inbound) * peerSlewPpm / 1_000_000,
          nowNanos);
      long sendNanos = nowNanos + trueOffset - inbound;
      clock.recordExchange(nowNanos - inbound - outbound, report, sendNanos, nowNanos);
      clock.resumeOffsetIfConfirmed(sendNanos - streamLagNanos);
    }
  }

  private void assertBoundsContainTrueOffset(long maxWidth) {
    assertThat(clock.hasOffset(nowNanos)).isTrue();
    long lowest = clock.getLowestOffset(nowNanos);
    long highest = clock.getHighestOffset(nowNanos);
    assertThat(trueOffset).isBetween(lowest, highest);
    assertThat(highest - lowest).isLessThan(maxWidth);
  }

  @Test
  void ignoresImpossibleWallClocksOnSymmetricLink() {
    exchangeHeartbeats(SECOND, 35 * MILLISECOND, 35 * MILLISECOND, 10 * SECOND);
    assertBoundsContainTrueOffset(5 * MILLISECOND);
  }

  @Test
  void usesWallClocksOnAsymmetricLink() {
    exchangeHeartbeats(SECOND, 10 * MILLISECOND, 60 * MILLISECOND, MILLISECOND);
    assertBoundsContainTrueOffset(31 * MILLISECOND);
  }

  /** The peer does not hear this replica, so no report shows that its monotonic clock stopped. */
  @Test
  void keepsAdoptedWallClockOffsetAfterThePeersClockStops() {
    exchangeHeartbeats(SECOND, 60 * MILLISECOND, 10 * MILLISECOND, 0);
    clock.recordStatus(WindowedMaximum.EMPTY, trueOffset, 300 * MILLISECOND, nowNanos);
    assertBoundsContainTrueOffset(31 * MILLISECOND);
  }

  /**
   * The peer's step arrives one inbound delay after the local one, at any phase of a measurement.
   */
  @Test
  void simultaneousWallClockStepIsNotAdopted() {
    for (int phaseMillis = 0; phaseMillis < 320; phaseMillis += 20) {
      exchangeHeartbeats(
          SECOND + phaseMillis * MILLISECOND, 111 * MILLISECOND, 31 * MILLISECOND, 0);
      exchangeHeartbeats(111 * MILLISECOND, 111 * MILLISECOND, 31 * MILLISECOND, -SECOND);
      assertBoundsContainTrueOffset(45 * MILLISECOND);
    }
  }

  /** The wall clocks agree throughout, but the peer's reading is one inbound delay old. */
  @ParameterizedTest
  @CsvSource({"83333, 60, 150", "-83333, 150, 60"})
  void boundsCoverACommonSlewOnAnAsymmetricLink(
      int slewPpm, int inboundMillis, int outboundMillis) {
    localSlewPpm = slewPpm;
    peerSlewPpm = slewPpm;
    exchangeHeartbeats(SECOND, inboundMillis * MILLISECOND, outboundMillis * MILLISECOND, 0);
    assertBoundsContainTrueOffset(75 * MILLISECOND);
  }

  @Test
  void slewOfOneWallClockDelaysNoMeasurement() {
    peerSlewPpm = 83_333;
    exchangeHeartbeats(SECOND / 4, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    assertBoundsContainTrueOffset(5 * MILLISECOND);
  }

  @Test
  void hasNoOffsetBeforeMeasurementIsStable() {
    exchangeHeartbeats(100 * MILLISECOND, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    assertThat(clock.hasOffset(nowNanos)).isFalse();
  }

  @Test
  void keepsOffsetWhileOneDirectionSlowsBeforeTheOther() {
    exchangeHeartbeats(SECOND, 35 * MILLISECOND, 35 * MILLISECOND, 10 * SECOND);
    exchangeHeartbeats(450 * MILLISECOND, 350 * MILLISECOND, 35 * MILLISECOND, 10 * SECOND);
    assertBoundsContainTrueOffset(5 * MILLISECOND);
  }

  /** The 4 ms cannot be told from a stop, so the bounds widen until the next measurement. */
  @Test
  void keepsOffsetWhenTheLinkBecomesSlightlyFaster() {
    exchangeHeartbeats(SECOND, 39 * MILLISECOND, 39 * MILLISECOND, 0);
    exchangeHeartbeats(HEARTBEAT, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    assertBoundsContainTrueOffset(8 * MILLISECOND);
    exchangeHeartbeats(SECOND / 2, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    assertThat(lostNanos).isZero();
    assertBoundsContainTrueOffset(5 * MILLISECOND);
  }

  @Test
  void boundsCoverAShortStopFromTheFirstPacket() {
    exchangeHeartbeats(SECOND, 39 * MILLISECOND, 39 * MILLISECOND, 10 * SECOND);
    trueOffset += 7 * MILLISECOND;
    exchangeHeartbeats(HEARTBEAT, 39 * MILLISECOND, 39 * MILLISECOND, 10 * SECOND);
    assertBoundsContainTrueOffset(11 * MILLISECOND);
  }

  @Test
  void shortStopIsNotConfirmedUntilTheNextMeasurement() {
    exchangeHeartbeats(SECOND, 39 * MILLISECOND, 39 * MILLISECOND, 0);
    trueOffset += 4 * MILLISECOND;
    long echoSample = -trueOffset - 39 * MILLISECOND;
    clock.recordEcho(nowNanos, echoSample, echoSample, nowNanos);
    assertThat(clock.getConfirmedNanos()).isLessThan(nowNanos);
    exchangeHeartbeats(SECOND, 39 * MILLISECOND, 39 * MILLISECOND, 0);
    clock.recordEcho(nowNanos, echoSample, echoSample, nowNanos);
    assertThat(clock.getConfirmedNanos()).isEqualTo(nowNanos);
    assertBoundsContainTrueOffset(5 * MILLISECOND);
  }

  @Test
  void detectsStoppedLocalClockAndMeasuresAgain() {
    exchangeHeartbeats(SECOND, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    trueOffset += 20 * MILLISECOND;
    exchangeHeartbeats(HEARTBEAT, 35 * MILLISECOND, 35 * MILLISECOND, 10 * SECOND);
    assertThat(lostNanos).isEqualTo(20 * MILLISECOND);
    assertThat(clock.hasOffset(nowNanos)).isFalse();
    exchangeHeartbeats(SECOND, 35 * MILLISECOND, 35 * MILLISECOND, 10 * SECOND);
    assertBoundsContainTrueOffset(5 * MILLISECOND);
  }

  @ParameterizedTest
  @CsvSource({"25, 35", "35, 25", "25, 25"})
  void resumesOneRoundTripAfterTheLinkBecameFaster(long inboundMillis, long outboundMillis) {
    long inboundNanos = inboundMillis * MILLISECOND;
    long outboundNanos = outboundMillis * MILLISECOND;
    exchangeHeartbeats(SECOND, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    exchangeHeartbeats(inboundNanos + outboundNanos, inboundNanos, outboundNanos, 0);
    assertThat(clock.hasOffset(nowNanos)).isFalse();
    exchangeHeartbeats(2 * HEARTBEAT, inboundNanos, outboundNanos, 0);
    assertBoundsContainTrueOffset(25 * MILLISECOND);
  }

  /** The link hides the local stop from the samples, or the peer's stop from the reports. */
  @ParameterizedTest
  @CsvSource({"20, 55, 35", "-20, 35, 55"})
  void staysSuspendedAfterAStopThatASlowerLinkHides(
      long stopMillis, long inboundMillis, long outboundMillis) {
    exchangeHeartbeats(SECOND, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    trueOffset += stopMillis * MILLISECOND;
    clock.suspendOffset(nowNanos);
    exchangeHeartbeats(
        150 * MILLISECOND, inboundMillis * MILLISECOND, outboundMillis * MILLISECOND, 0);
    assertThat(clock.hasOffset(nowNanos)).isFalse();
  }

  /** A link that becomes faster by the length of a stop makes the exchange match. */
  @ParameterizedTest
  @CsvSource({"10, 25, 25, 10000", "-10, 25, 25, 10000", "20, 55, 15, 0", "-20, 15, 55, 0"})
  void boundsCoverAStopThatAFasterLinkHides(
      long stopMillis, long inboundMillis, long outboundMillis, long wallSkewMillis) {
    long wallSkewNanos = wallSkewMillis * MILLISECOND;
    exchangeHeartbeats(SECOND, 35 * MILLISECOND, 35 * MILLISECOND, wallSkewNanos);
    trueOffset += stopMillis * MILLISECOND;
    clock.suspendOffset(nowNanos);
    exchangeHeartbeats(
        100 * MILLISECOND,
        inboundMillis * MILLISECOND,
        outboundMillis * MILLISECOND,
        wallSkewNanos);
    assertBoundsContainTrueOffset(25 * MILLISECOND);
  }

  /** Bug 1303. Both links change, so only the wall clocks show the whole stop. */
  @Test
  void lowestOffsetCoversAPeersStopThatLinkChangesHide() {
    exchangeHeartbeats(SECOND, 17 * MILLISECOND, MILLISECOND, 0);
    trueOffset -= 38 * MILLISECOND;
    exchangeHeartbeats(HEARTBEAT, MILLISECOND, 39 * MILLISECOND, 0);
    assertThat(clock.hasOffset(nowNanos)).isTrue();
    assertThat(clock.getLowestOffsetAtSample(trueOffset - MILLISECOND, nowNanos))
        .isBetween(trueOffset - 2 * CLOCK_ERROR, trueOffset);
  }

  /**
   * An expected failure of bug 1303. Both clocks of the peer stop, and each direction of the link
   * changes by as much, so every packet is the same as without the stop.
   */
  @Test
  void knownIssueLowestOffsetMissesAPeersStopThatLinkChangesHideExactly() {
    long stopNanos = 15 * MILLISECOND;
    exchangeHeartbeats(SECOND, 17 * MILLISECOND, 17 * MILLISECOND, 0);
    trueOffset -= stopNanos;

    exchangeHeartbeats(HEARTBEAT, 2 * MILLISECOND, 32 * MILLISECOND, stopNanos);

    assertThat(clock.hasOffset(nowNanos)).isTrue();
    assertThat(clock.getLowestOffsetAtSample(trueOffset - 2 * MILLISECOND, nowNanos))
        .isGreaterThan(trueOffset + CLOCK_ERROR);
  }

  @Test
  void staysSuspendedUntilTheStreamHasPassedTheExchange() {
    exchangeHeartbeats(SECOND, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    clock.suspendOffset(nowNanos);
    streamLagNanos = 50 * MILLISECOND;
    exchangeHeartbeats(110 * MILLISECOND, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    assertThat(clock.hasOffset(nowNanos)).isFalse();
    exchangeHeartbeats(20 * MILLISECOND, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    assertBoundsContainTrueOffset(5 * MILLISECOND);
  }

  @Test
  void detectsAStopAfterItHasResumed() {
    exchangeHeartbeats(SECOND, 35 * MILLISECOND, 35 * MILLISECOND, 0);
    exchangeHeartbeats(80 * MILLISECOND, 25 * MILLISECOND, 35 * MILLISECOND, 0);
    trueOffset += 20 * MILLISECOND;
    exchangeHeartbeats(100 * MILLISECOND, 25 * MILLISECOND, 35 * MILLISECOND, 0);
    assertThat(lostNanos).isEqualTo(30 * MILLISECOND);
    assertThat(clock.hasOffset(nowNanos)).isFalse();
  }

  @Test
  void highestOffsetCoversAShiftDuringTheMeasurementOfAShortLink() {
    long delayNanos = 50_000;
    long shiftNanos = 900_000;
    PeerClock shortLinkClock = new PeerClock(2 * Times.MILLISECOND, 2 * Times.MILLISECOND);
    long nowNanos = 0;
    while (!shortLinkClock.hasOffset(nowNanos)) {
      nowNanos += 2 * Times.MILLISECOND;
      long offsetNanos = nowNanos < 120 * Times.MILLISECOND ? 0 : shiftNanos;
      // The peer reports its best recent sample, which is from before the shift.
      shortLinkClock.recordPacket(nowNanos + offsetNanos - delayNanos, -delayNanos, nowNanos);
      shortLinkClock.recordStatus(-delayNanos, 0, 0, nowNanos);
    }

    assertThat(shortLinkClock.getHighestOffset(nowNanos)).isGreaterThanOrEqualTo(shiftNanos);
  }

  @Test
  void riseThatABacklogHidesIsChargedToPromises() {
    exchangeHeartbeats(SECOND, 31 * MILLISECOND, 31 * MILLISECOND, 0);
    trueOffset += 60 * MILLISECOND;

    exchangeHeartbeats(100 * MILLISECOND, 95 * MILLISECOND, 31 * MILLISECOND, -60 * MILLISECOND);

    assertThat(clock.hasOffset(nowNanos)).isTrue();
    assertThat(clock.getHighestPromiseOffset(nowNanos))
        .isBetween(trueOffset, trueOffset + 2 * CLOCK_ERROR);
  }
}
