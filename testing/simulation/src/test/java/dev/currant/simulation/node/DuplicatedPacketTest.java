package dev.currant.simulation.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.network.NetworkProfile;
import dev.currant.simulation.scenario.Scenario;
import org.junit.jupiter.api.Test;

class DuplicatedPacketTest {
  @Test
  void duplicatesDoNotHideALinksLoss() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.networkProfile =
        new NetworkProfile(
            /* jitterNanos= */ 0,
            /* lossProbability= */ 0.05,
            /* burstNanos= */ 0,
            /* duplicateProbability= */ 0.1,
            /* reorderProbability= */ 0,
            /* maxReorderNanos= */ 0);
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.runFor(3000);

    assertThat(shard.getReplica(0).describeStatus().values())
        .filteredOn(status -> status.contains(",loss="))
        .hasSize(2)
        .noneMatch(status -> status.contains(",loss=0.0000"));
  }
}
