package dev.currant.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.ServerScenarioGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ServerSeedTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 5})
  void seedGivesTheSameTraceTwice(long seed) {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();

    ServerSimulation.Result first = runSeed(seed, firstTrace::add);
    ServerSimulation.Result second = runSeed(seed, secondTrace::add);

    assertThat(firstTrace).hasSizeGreaterThan(100).isEqualTo(secondTrace);
    assertThat(first).isEqualTo(second).isEqualTo(runSeed(seed, null));
  }

  private static ServerSimulation.Result runSeed(long seed, Consumer<String> traceConsumer) {
    return ServerSimulation.runScenario(
        ServerScenarioGenerator.generateFocusedScenario(seed), traceConsumer);
  }
}
