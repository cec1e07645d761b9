package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TimingModel;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clock stops that an equal delay of the incoming packets hides. Unlike in {@link
 * StoppedClockTest}, the hold margin exceeds the deduction of {@code
 * PeerClock.getHighestPromiseOffset}, so only {@code ClockConfirmation} prevents stale reads.
 * Clients reconnect often, since their clocks reveal the stop on older connections.
 */
class HiddenClockStopTest {
  private long stopStartNanos = 3 * SECOND;

  /**
   * A peer's report shows the stop after 50 to 100 ms, depending on the phase of its window. {@code
   * startMillis} varies that phase.
   */
  @ParameterizedTest
  @ValueSource(longs = {3000, 3010, 3020, 3030, 3040})
  void echoBeforeTheReportFallsDoesNotConfirmTheClock(long startMillis) {
    stopStartNanos = startMillis * MILLISECOND;
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(2, 4, 4);
    scenario.reconnectProbability = 0.003;
    addHiddenStop(scenario, /* nodeIndex= */ 2, /* runningCount= */ 2, /* stopMillis= */ 20);

    checkScenario(scenario, /* holdMarginMillis= */ 12);
  }

  /** Nodes 3 and 4 exchange echoes before the other nodes' watermarks can show the stop. */
  @ParameterizedTest
  @CsvSource({"300, 50", "400, 70"})
  void echoOfAStoppedPeerValidatesNoOtherWatermark(long stopMillis, long holdMarginMillis) {
    Scenario scenario = new Scenario(1, 5, 3);
    scenario.setRoundTripsMillis(2, 2, 2, 2, 2, 2, 2, 2, 2, 2);
    scenario.reconnectProbability = 0.02;
    long gapNanos = 100 * MILLISECOND;
    for (int nodeIndex = 3; nodeIndex < 5; nodeIndex++) {
      addHiddenStop(scenario, nodeIndex, /* runningCount= */ 3, stopMillis);
      // In the gap the running nodes are suspected, so the confirmation does not wait for them.
      for (int peerIndex = 0; peerIndex < 3; peerIndex++) {
        scenario.faults.add(
            new Fault(
                FaultKind.SLOW_LINK, stopStartNanos, gapNanos, peerIndex, nodeIndex, gapNanos));
      }
    }

    checkScenario(scenario, holdMarginMillis);
  }

  /** Stops {@code nodeIndex}, and slows its links to the first {@code runningCount} nodes. */
  private void addHiddenStop(Scenario scenario, int nodeIndex, int runningCount, long stopMillis) {
    long stopNanos = stopMillis * MILLISECOND;
    scenario.faults.add(
        new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, stopStartNanos, stopNanos, nodeIndex));
    for (int peerIndex = 0; peerIndex < runningCount; peerIndex++) {
      scenario.faults.add(
          new Fault(FaultKind.SLOW_LINK, stopStartNanos, SECOND, peerIndex, nodeIndex, stopNanos));
    }
  }

  private void checkScenario(Scenario scenario, long holdMarginMillis) {
    scenario.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.holdMarginNanos = holdMarginMillis * MILLISECOND;
    scenario.keyCount = 20;
    scenario.confidences = List.of(1.0);
    scenario.trafficPhases.add(new TrafficPhase(0, 5 * SECOND, 3000, 300, 0, 20, 0, 0, 1));
    scenario.trafficPhases.add(
        new TrafficPhase(stopStartNanos, stopStartNanos + SECOND, 10_000, 1000, 0, 20, 0, 0, 1));

    SimulationResult result = Simulation.runScenario(scenario, null);

    assertThat(result.violations()).isEmpty();
    assertThat(result.acknowledgedWriteCount()).isGreaterThan(300);
  }
}
