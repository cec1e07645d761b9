package dev.currant.bench.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.scenario.Overrides;
import dev.currant.bench.scenario.ScenarioParser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DistributedPlanTest {
  @Test
  void assignsProcessesOnlyToRegionsWithTraffic() {
    String scenario =
        "traffic: [{kind: standard, reads_per_s: 8, read_regions: [c], write_regions: [a]}]";
    var plan =
        new DistributedPlan(
            ScenarioParser.parseScenario(scenario, new Overrides()), 4, null, null, false);

    assertThat(IntStream.range(0, 4).map(plan::getRegionIndex)).containsExactly(0, 2, 0, 2);
    assertThat(plan.divideTraffic().getFirst().readsPerSecond()).isEqualTo(4);
  }
}
