package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bug 1211: a shard's only voter refuses writes after a pause, and has no peer to forward to. */
final class OnlyVoterWriteTest {
  @Test
  void pipelineSucceedsInOrderAfterAPauseOfTheReplicaThread() {
    try (ScriptedServers servers = startServersWithPause()) {
      RespConnection voter = servers.connectTo(0, 0);
      String key = servers.findKey(0);

      List<CompletableFuture<RespValue>> writes =
          IntStream.rangeClosed(1, 10)
              .mapToObj(index -> servers.sendCommand(voter, "SET", key, Integer.toString(index)))
              .toList();
      CompletableFuture<RespValue> increment = servers.sendCommand(voter, "INCR", key);
      CompletableFuture<RespValue> read = servers.sendCommand(voter, "GET", key);
      servers.runUntilMillis(3000);

      assertThat(writes).map(write -> write.resultNow().toString()).containsOnly("OK");
      assertThat(increment.resultNow()).hasToString("11");
      assertThat(read.resultNow()).hasToString("11");
    }
  }

  @Test
  void writeWithoutTimeForARetryReportsTheRefusalOfTheReplica() {
    try (ScriptedServers servers = startServersWithPause()) {
      CompletableFuture<RespValue> write =
          servers.sendCommand(
              servers.connectTo(0, 0), "CSET", servers.findKey(0), "value", "DEADLINE", "400");
      servers.runUntilMillis(3000);

      assertThat(write.resultNow().toString()).contains("UNAVAILABLE", "the node was paused");
    }
  }

  /** Returns 20 ms into a pause of 350 ms. */
  private static ScriptedServers startServersWithPause() {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 1, 1));
    scenario.replicas.faults.add(
        new Fault(FaultKind.REPLICA_THREAD_PAUSE, 2 * SECOND, 350 * MILLISECOND, 0));
    ScriptedServers servers = new ScriptedServers(scenario);
    servers.runUntilMillis(2010);
    // The simulation starts a pause within a task, and this write provides one.
    var _ = servers.sendCommand(servers.connectTo(0, 0), "SET", servers.findKey(0), "0");
    servers.runUntilMillis(2020);
    return servers;
  }
}
