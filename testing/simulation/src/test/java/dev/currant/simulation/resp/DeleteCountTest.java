package dev.currant.simulation.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class DeleteCountTest {
  /** An expected failure of bug 1723: one of the counts should be 0. */
  @Test
  void knownIssueConcurrentDeletesBothCountTheKey() {
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(new Scenario(1, 3, 2)))) {
      servers.runUntilMillis(2000);
      String key = servers.findKey(0);
      var _ = servers.sendCommand(servers.connectTo(0, 0), "SET", key, "value");
      servers.runUntilMillis(3000);

      CompletableFuture<RespValue> first = servers.sendCommand(servers.connectTo(0, 0), "DEL", key);
      CompletableFuture<RespValue> second =
          servers.sendCommand(servers.connectTo(0, 1), "DEL", key);
      servers.runUntilMillis(4000);

      assertThat(first.resultNow()).hasToString("1");
      assertThat(second.resultNow()).hasToString("1");
    }
  }
}
