package dev.currant.simulation.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.node.Shard;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code CLUSTER INFO} while all voters of shard 0 report {@code DEGRADED}. */
final class ClusterStateTest {
  @AutoClose
  private final ScriptedServers servers =
      new ScriptedServers(new ServerScenario(new Scenario(1, 3, 2)));

  private final Shard shard = servers.cluster.getReplicas().getShard(0);

  /** Bug 2400. Only the datagrams are lost, so the voters still answer probes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shardOfIsolatedVotersFails(int askedShardIndex) {
    servers.runUntilMillis(3000);
    for (int index = 0; index < 3; index++) {
      shard.getNetwork().getLink(index, (index + 1) % 3).maxPacketBytes = 0;
      shard.getNetwork().getLink(index, (index + 2) % 3).maxPacketBytes = 0;
    }

    assertThat(fetchClusterInfo(askedShardIndex)).contains("cluster_state:fail");
  }

  /** Bug 1462. ioredis does not connect to a cluster that has failed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shardOfVotersWithColdCachesDoesNotFail(int askedShardIndex) {
    servers.runUntilMillis(3000);
    shard.getNodes().forEach(node -> node.getDiskConditions().isOverloadedDuringFill = true);

    assertThat(fetchClusterInfo(askedShardIndex)).contains("cluster_state:ok");
  }

  private String fetchClusterInfo(int askedShardIndex) {
    servers.runUntilMillis(5000);
    CompletableFuture<RespValue> health = servers.sendCommand(servers.connectTo(0, 0), "HEALTH");
    CompletableFuture<RespValue> info =
        servers.sendCommand(servers.connectTo(askedShardIndex, 0), "CLUSTER", "INFO");
    servers.runUntilMillis(7000);
    assertThat(health.resultNow()).hasToString("DEGRADED");
    return info.resultNow().getText();
  }
}
