package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TimingModel;
import dev.currant.simulation.scenario.TrafficPhase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpirySessionTest {
  /** Bug 940. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void sessionReadsNoValueAfterItsExpiry(long seed) {
    Scenario scenario = new Scenario(seed, 2, 2);
    scenario.timingModel = TimingModel.UNCONSTRAINED;
    scenario.wallSkewNanos[0] = 400 * MILLISECOND;
    scenario.delayNanos[0][1] = 6 * MILLISECOND;
    scenario.delayNanos[1][0] = 80 * MILLISECOND;
    scenario.keyCount = 20;
    scenario.expiringKeyCount = 12;
    scenario.trafficPhases.add(new TrafficPhase(0, 8 * SECOND, 300, 30, 0, 20, 0, 0, 1));
    assertThat(Simulation.runScenario(scenario, null).violations()).isEmpty();
  }
}
