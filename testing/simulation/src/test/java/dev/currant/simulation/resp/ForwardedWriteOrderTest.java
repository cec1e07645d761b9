package dev.currant.simulation.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Bug 401: a client has writes of a key outstanding at a node that forwards them, reloads its slot
 * map, and sends the next write to the owner.
 */
final class ForwardedWriteOrderTest {
  @Test
  void writeAtTheOwnerFollowsThoseThatHaveMadeTheirHop() {
    assertThat(findFinalValue(/* gapMillis= */ 3)).isEqualTo("last");
  }

  /** An expected failure: see journal/bug-401-map-reload-reorders-writes.md. */
  @Test
  void knownIssueWriteAtTheOwnerOvertakesOneOnItsHop() {
    assertThat(findFinalValue(/* gapMillis= */ 0)).isEqualTo("forwarded");
  }

  private static String findFinalValue(long gapMillis) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(2000);
      String key = servers.findKey(0);
      RespConnection forwarder = servers.connectTo(1, 0);
      RespConnection owner = servers.connectTo(0, 0);
      List<CompletableFuture<RespValue>> replies = new ArrayList<>();

      for (long nowMillis = 2001; nowMillis <= 2020; nowMillis++) {
        servers.runUntilMillis(nowMillis);
        replies.add(servers.sendCommand(forwarder, "SET", key, "forwarded"));
      }
      servers.runUntilMillis(2020 + gapMillis);
      replies.add(servers.sendCommand(owner, "SET", key, "last"));
      servers.runUntilMillis(3000);
      CompletableFuture<RespValue> read = servers.sendCommand(owner, "GET", key);
      servers.runUntilMillis(3200);

      assertThat(replies).allSatisfy(reply -> assertThat(reply.resultNow()).hasToString("OK"));
      return read.resultNow().getText();
    }
  }
}
