package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReplicaState;
import dev.currant.simulation.scenario.Scenario;
import org.junit.jupiter.api.Test;

class LaggingStartTest {
  /** The delay stands for a backlog in the socket. Until it serves, a node forwards its reads. */
  @Test
  void restartedVoterServesOnlyOnceItsPacketsAreCurrent() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    ScriptedShard shard = new ScriptedShard(scenario);
    shard.killNode(0, 1);
    shard.runUntil(() -> shard.getNode(0).getProcess() != null);
    shard.runUntil(() -> shard.getReplica(0).getState() == ReplicaState.VOTING);
    shard.changeLinksTo(0, link -> link.extraDelayNanos = 2 * SECOND);
    shard.runFor(3500);
    assertThat(shard.getNode(0).isServing()).isFalse();

    shard.changeLinksTo(0, link -> link.extraDelayNanos = 0);
    shard.runFor(200);
    assertThat(shard.getNode(0).isServing()).isFalse();
    shard.runFor(1000);

    shard.awaitSuccess(shard.startRead(0, 0, Runnable::run));
  }
}
