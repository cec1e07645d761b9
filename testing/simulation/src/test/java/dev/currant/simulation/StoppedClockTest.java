package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.protocol.ReadPath;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TimingModel;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts in which the first packets after a stop of the clock do not reveal it. */
class StoppedClockTest {
  private static final int STOPPED_NODE = 2;
  private static final long STOP_START_NANOS = 3 * SECOND;

  private long seed = 1;
  private Scenario scenario;

  @BeforeEach
  void configureThreeReplicas() {
    configureScenario(3, 2);
    scenario.setRoundTripsMillis(2, 4, 4);
  }

  private void configureScenario(int replicaCount, int writeQuorum) {
    scenario = new Scenario(seed, replicaCount, writeQuorum);
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.keyCount = 20;
    scenario.confidences = List.of(1.0);
    scenario.trafficPhases.add(new TrafficPhase(0, 8 * SECOND, 3000, 300, 0, 20, 0, 0, 1));
  }

  /** The only peer that answers has restarted, so it has no offset to compare with. */
  @Test
  void roundTripToARestartedPeerDoesNotConfirmTheClock() {
    scenario.holdMarginNanos = 350 * MILLISECOND;
    stopClockFor(2 * SECOND);
    long startNanos = STOP_START_NANOS + 50 * MILLISECOND;
    scenario.faults.add(new Fault(FaultKind.LINK_CUT, STOP_START_NANOS, 3 * SECOND, 0, 2, 0));
    scenario.faults.add(new Fault(FaultKind.LINK_CUT, STOP_START_NANOS, 2 * SECOND, 1, 2, 0));
    scenario.faults.add(new Fault(FaultKind.CRASH, startNanos, MILLISECOND, 1));

    runAndCheck();
  }

  /** The packets are as much later as the clock is behind, so they appear to be on time. */
  @Test
  void roundTripOverASlowedLinkDoesNotConfirmTheClock() {
    stopClockFor(40 * MILLISECOND);
    for (int peerIndex = 0; peerIndex < STOPPED_NODE; peerIndex++) {
      scenario.faults.add(
          new Fault(
              FaultKind.SLOW_LINK,
              STOP_START_NANOS,
              SECOND,
              peerIndex,
              STOPPED_NODE,
              40 * MILLISECOND));
    }

    runAndCheck();
  }

  @Test
  void connectionOpenedDuringTheStopGetsNoLocalAnswer() {
    scenario.reconnectProbability = 0.05;
    stopClockFor(SECOND);
    scenario.faults.add(
        new Fault(FaultKind.PARTITION, STOP_START_NANOS, 2 * SECOND, 0, 0, 1 << STOPPED_NODE));

    runAndCheck();
  }

  /**
   * The clocks of the last {@code stoppedCount} of five nodes stop together, so they confirm each
   * other, while the watermarks of the silent nodes have not expired on those clocks.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void peersThatStoppedTogetherDoNotValidateOldWatermarks(int stoppedCount) {
    configureScenario(5, 3);
    scenario.setRoundTripsMillis(4, 4, 4, 4, 4, 4, 4, 4, 4, 2);
    scenario.holdMarginNanos = 200 * MILLISECOND;
    for (int nodeIndex = 5 - stoppedCount; nodeIndex < 5; nodeIndex++) {
      scenario.faults.add(
          new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, STOP_START_NANOS, SECOND, nodeIndex));
    }
    scenario.faults.add(
        new Fault(
            FaultKind.PARTITION, STOP_START_NANOS - 5 * MILLISECOND, 2 * SECOND, 0, 0, 0b11000));
    runAndCheck();
  }

  /**
   * Nodes 1 and 2 stop together and no longer hear node 0. Node 1 then votes for the writes that
   * its slow disk held, with a maturity that has long passed by node 0's offset.
   */
  @ParameterizedTest
  @CsvSource({
    "ALWAYS, 40",
    "ALWAYS, 50",
    "ALWAYS, 60",
    "ADAPTIVE, 40",
    "ADAPTIVE, 50",
    "ADAPTIVE, 60"
  })
  void voteFromAPeerThatStoppedWithTheReaderIsStillHeld(AckHold ackHold, int voteDelayMillis) {
    scenario.ackHold = ackHold;
    scenario.setRoundTripsMillis(2, 24, 24);
    for (int nodeIndex = 1; nodeIndex <= 2; nodeIndex++) {
      scenario.faults.add(
          new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, STOP_START_NANOS, SECOND / 4, nodeIndex));
    }
    scenario.faults.add(
        new Fault(FaultKind.LINK_CUT, STOP_START_NANOS - SECOND / 5, SECOND, 0, 2, 0));
    // Packets that arrived during the stop would reveal it.
    scenario.faults.add(
        new Fault(FaultKind.LINK_CUT, STOP_START_NANOS - 15 * MILLISECOND, SECOND / 10, 1, 2, 0));
    scenario.faults.add(
        new Fault(FaultKind.ONE_WAY_CUT, STOP_START_NANOS - 2 * MILLISECOND, SECOND, 0, 1, 0));
    scenario.faults.add(
        new Fault(
            FaultKind.THROTTLED_DISK,
            STOP_START_NANOS - SECOND / 10,
            20 * MILLISECOND,
            1,
            0,
            (350 + voteDelayMillis) * MILLISECOND));
    runAndCheck();
  }

  /** Each stop looks like a link that became a little faster, and voids no offset. */
  @ParameterizedTest
  @EnumSource(AckHold.class)
  void shortStopsGiveNoStaleRead(AckHold ackHold) {
    scenario.setRoundTripsMillis(2, 30, 30);
    scenario.ackHold = ackHold;
    scenario.holdMarginNanos = 0;
    for (int stopIndex = 0; stopIndex < 10; stopIndex++) {
      long startNanos = STOP_START_NANOS + stopIndex * 450L * MILLISECOND;
      scenario.faults.add(
          new Fault(
              FaultKind.FREEZE_WITH_STOPPED_CLOCK, startNanos, 7 * MILLISECOND, STOPPED_NODE));
    }
    runAndCheck();
  }

  /**
   * Nodes 3 and 4 stop together and confirm each other. The others keep acknowledging writes, and
   * their watermarks are delayed by the length of the stop, so each new one seems to be on time.
   */
  @ParameterizedTest
  @CsvSource({"200, 0", "300, 0", "200, 100"})
  void peerThatStoppedTooDoesNotValidateDelayedWatermarks(long stopMillis, long gapMillis) {
    configureScenario(5, 3);
    scenario.setRoundTripsMillis(2, 2, 2, 2, 2, 2, 2, 2, 2, 2);
    long stopNanos = stopMillis * MILLISECOND;
    long gapNanos = gapMillis * MILLISECOND;
    for (int nodeIndex = 3; nodeIndex < 5; nodeIndex++) {
      scenario.faults.add(
          new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, STOP_START_NANOS, stopNanos, nodeIndex));
      for (int peerIndex = 0; peerIndex < 3; peerIndex++) {
        scenario.faults.add(
            new Fault(
                FaultKind.SLOW_LINK, STOP_START_NANOS, SECOND, peerIndex, nodeIndex, stopNanos));
        // In a gap the others are suspected, so the confirmation does not wait for them.
        scenario.faults.add(
            new Fault(
                FaultKind.SLOW_LINK, STOP_START_NANOS, gapNanos, peerIndex, nodeIndex, gapNanos));
      }
    }

    runAndCheck();
  }

  /** The clock first gains on the clients' clocks, which makes a later stop seem shorter. */
  @ParameterizedTest
  @ValueSource(longs = {4_000, 80_000})
  void earlierSlewDoesNotHideAStop(long partsPerMillion) {
    scenario.reconnectProbability = 0;
    scenario.faults.add(
        new Fault(FaultKind.CLOCK_SLEW, SECOND, 5 * SECOND, STOPPED_NODE, 0, partsPerMillion));
    long startNanos = 6_400 * MILLISECOND;
    scenario.faults.add(
        new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, startNanos, SECOND / 4, STOPPED_NODE));
    scenario.faults.add(
        new Fault(
            FaultKind.PARTITION, startNanos - 3 * MILLISECOND, SECOND, 0, 0, 1 << STOPPED_NODE));

    runAndCheck();
  }

  /** Only a connection whose clock sample is confirmed gets a lease. */
  @Test
  void silentPeerDoesNotPreventConfirmation() {
    long healthyHitCount = 0;
    long partitionedHitCount = 0;
    for (seed = 1; seed <= 3; seed++) {
      configureThreeReplicas();
      scenario.cachedCallsPerSecond = 3000;
      scenario.confidences = List.of(0.999);
      scenario.reconnectProbability = 0.002;
      healthyHitCount += countLeaseHits();
      scenario.faults.add(new Fault(FaultKind.PARTITION, SECOND, 7 * SECOND, 0, 0, 1));
      partitionedHitCount += countLeaseHits();
    }

    assertThat(partitionedHitCount).isGreaterThan(healthyHitCount / 2);
  }

  private long countLeaseHits() {
    return Simulation.runScenario(scenario, null).getDynamicReadCount(ReadPath.LEASE);
  }

  private void stopClockFor(long durationNanos) {
    scenario.faults.add(
        new Fault(
            FaultKind.FREEZE_WITH_STOPPED_CLOCK, STOP_START_NANOS, durationNanos, STOPPED_NODE));
  }

  private void runAndCheck() {
    SimulationResult result = Simulation.runScenario(scenario, null);
    assertThat(result.violations()).isEmpty();
    assertThat(result.acknowledgedWriteCount()).isGreaterThan(300);
  }
}
