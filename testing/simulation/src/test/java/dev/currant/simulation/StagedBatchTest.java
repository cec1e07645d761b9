package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TrafficPhase;
import org.junit.jupiter.api.Test;

class StagedBatchTest {
  private static final int ISOLATED_NODE = 2;

  /**
   * The node holds rows when it is cut off, and discards them before the streams, which survive the
   * cut, deliver the references. No later write hides the rows' absence.
   */
  @Test
  void referenceToExpiredRowsIsNotSkipped() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.heartbeatNanos = 20 * MILLISECOND;
    scenario.keyCount = 2_000;
    for (int peerIndex = 0; peerIndex < ISOLATED_NODE; peerIndex++) {
      scenario.faults.add(
          new Fault(FaultKind.LINK_CUT, 3 * SECOND, 32 * SECOND, ISOLATED_NODE, peerIndex, 0));
    }
    scenario.trafficPhases.add(
        new TrafficPhase(2 * SECOND, 3 * SECOND, 100, 1_000, 0, scenario.keyCount, 0, 0, 0));
    scenario.trafficPhases.add(
        new TrafficPhase(35 * SECOND, 38 * SECOND, 3_000, 1, 0, scenario.keyCount, 0, 0, 0));

    SimulationResult result = Simulation.runScenario(scenario, null);

    assertThat(result.violations()).isEmpty();
    assertThat(result.acknowledgedWriteCount()).isGreaterThan(500);
  }
}
