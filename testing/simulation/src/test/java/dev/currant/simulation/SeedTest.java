package dev.currant.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.ScenarioGenerator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedTest {
  private static final int QUICK_SEED_COUNT = 200;

  @Test
  void quickSeedsKeepEveryPromise() {
    List<String> failures = new ArrayList<>();
    SeedRunner runner =
        new SeedRunner(
            0,
            QUICK_SEED_COUNT,
            QUICK_SEED_COUNT,
            result -> {
              if (!result.violations().isEmpty()) {
                failures.add(SeedRunner.formatFailure(result));
              }
            });

    SeedSummary summary = runner.runSeeds(2);

    assertThat(failures).isEmpty();
    assertThat(summary.getSeedCount()).isEqualTo(QUICK_SEED_COUNT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void seedGivesTheSameTraceTwice(long seed) {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();

    long firstHash =
        Simulation.runScenario(ScenarioGenerator.generateScenario(seed), firstTrace::add)
            .traceHash();
    long secondHash =
        Simulation.runScenario(ScenarioGenerator.generateScenario(seed), secondTrace::add)
            .traceHash();

    assertThat(firstTrace).hasSizeGreaterThan(100).isEqualTo(secondTrace);
    assertThat(firstHash).isEqualTo(secondHash).isEqualTo(computeTraceHash(seed));
    assertThat(firstHash).isNotEqualTo(computeTraceHash(seed + 1));
  }

  private static long computeTraceHash(long seed) {
    return Simulation.runScenario(ScenarioGenerator.generateScenario(seed), null).traceHash();
  }
}
