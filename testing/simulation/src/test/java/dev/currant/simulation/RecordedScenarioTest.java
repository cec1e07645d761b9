package dev.currant.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Scenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The scenarios of seeds that once failed. A run can pass by chance, so the causes have scripted
 * tests too. {@code -Dscenario.runCount=N} runs each with N run seeds.
 */
class RecordedScenarioTest {
  @ParameterizedTest
  @CsvSource({
    "852, 852, 1",
    "1796, 1796, 5",
    "7424, 20, 1",
    "46014748, 1, 5",
    "7003547, 7003547, 1",
    "7004845, 7004845, 1",
    "7009399, 7009399, 1",
    "7010132, 7010132, 1",
    "8023834, 8023834, 1",
    "8026380, 8026380, 1",
    "8030714, 8030714, 1",
    "8033065, 8033065, 2",
    "8034868, 8034868, 1",
    "8044288, 8044288, 1",
    "11031041, 11031041, 1",
    "8049939, 8049939, 1",
    "8047875, 8047875, 1",
    "9011555, 9011559, 5",
    "9102879, 9102880, 5",
    "9137308, 9137308, 5",
    "11033714, 11033714, 5",
    "11049589, 11049589, 5",
    "9129084, 9129084, 1",
    "9400981, 9400981, 1"
  })
  void scenarioKeepsEveryPromise(long recordedSeed, long firstRunSeed, int runCount) {
    for (int index = 0; index < Integer.getInteger("scenario.runCount", runCount); index++) {
      Scenario scenario = RecordedScenarios.loadScenario(recordedSeed, firstRunSeed + index);
      assertThat(Simulation.runScenario(scenario, null).violations())
          .as("run seed %d", scenario.seed)
          .isEmpty();
    }
  }

  /** Bug 433: a voter and its read replica are suspended together. */
  @Test
  void suspendOfARegionGivesNoStaleRead() {
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      Scenario scenario = RecordedScenarios.loadScenario(14004788, 14004788 + runIndex);
      scenario.hidesSuspends = false;
      assertThat(Simulation.runScenario(scenario, null).violations())
          .as("run seed %d", scenario.seed)
          .isEmpty();
    }
  }
}
