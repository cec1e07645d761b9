package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.node.Node;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ServerDiskFaultTest {
  private static final int VOTER_INDEX = 2;

  /** Bug 1252. The old disk is a backup from 3 s, which lacks the write. */
  @ParameterizedTest
  @EnumSource(names = {"OLD_DISK", "EMPTY_DISK"})
  void voterRestartsOnTheReplacedDiskAndCatchesUp(FaultKind kind) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    replicas.faults.add(
        new Fault(kind, 5 * SECOND, 100 * MILLISECOND, VOTER_INDEX, VOTER_INDEX, 2 * SECOND));
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      Node voter = servers.cluster.getReplicas().getShard(0).getNode(VOTER_INDEX);
      String key = servers.findKey(0);
      servers.runUntilMillis(4000);
      var _ = servers.sendCommand(servers.connectTo(0, 0), "SET", key, "value");

      servers.runUntilMillis(5050);
      assertThat(voter.hasLostDisk()).isTrue();

      servers.runUntilMillis(9000);
      CompletableFuture<RespValue> reply =
          servers.sendCommand(servers.connectTo(0, VOTER_INDEX), "CGET", key, "LOCAL");
      servers.runUntilMillis(9500);
      assertThat(reply.resultNow().getElement(0).getText()).isEqualTo("value");
    }
  }
}
