package dev.currant.simulation.javaclient;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.ServerSimulation;
import dev.currant.simulation.scenario.JavaClientScenario;
import dev.currant.simulation.scenario.JavaClientScenarioGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JavaClientSeedTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 5})
  void seedGivesTheSameTraceTwice(long seed) {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();

    ServerSimulation.Result first = runWithAllFeatures(seed, firstTrace::add);
    ServerSimulation.Result second = runWithAllFeatures(seed, secondTrace::add);

    assertThat(firstTrace).isEqualTo(secondTrace).anyMatch(line -> line.contains("path=LEASE"));
    assertThat(first).isEqualTo(second);
    assertThat(first.violations()).isEmpty();
  }

  private static ServerSimulation.Result runWithAllFeatures(
      long seed, Consumer<String> traceConsumer) {
    JavaClientScenario scenario = JavaClientScenarioGenerator.generateScenario(seed);
    scenario.nearCacheProbability = 1;
    scenario.bulkProbability = 0.1;
    scenario.faultKinds = List.of(JavaClientScenario.FaultKind.values());
    return ServerSimulation.runScenario(scenario, traceConsumer);
  }
}
