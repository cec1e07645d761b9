package dev.currant.simulation.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Bug 2360: a rate limiter's requests overlap on one connection. Each awaits its first command. */
final class BusyRateLimiterTest {
  private static final int WINDOW_COUNT = 20;
  private static final int REQUEST_INTERVAL_MILLIS = 100;

  /** An expected failure: the key should have a TTL after each window. */
  @Test
  void knownIssueIncrementAfterSetNxCreatesACounterWithoutTtl() {
    assertThat(countLostTtls("SET # 0 EX 60 NX", "INCR #")).isPositive();
  }

  @Test
  void expireNxAfterTheIncrementKeepsTheTtl() {
    assertThat(countLostTtls("INCR #", "EXPIRE # 60 NX")).isZero();
  }

  /** In both commands, {@code #} stands for the key. */
  private static int countLostTtls(String firstCommand, String secondCommand) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(2000);
      RespConnection connection = servers.connectTo(0, 0);
      int lostCount = 0;
      for (int windowIndex = 0; windowIndex < WINDOW_COUNT; windowIndex++) {
        long startMillis = 2000 + 4000L * windowIndex;
        var _ = sendCommand(servers, connection, "SET # 5 PX " + (1500 + 17 * windowIndex));
        List<CompletableFuture<RespValue>> unfinished = new ArrayList<>();
        for (int timeMillis = 500; timeMillis < 3500; timeMillis += 5) {
          servers.runUntilMillis(startMillis + timeMillis);
          while (!unfinished.isEmpty() && unfinished.getFirst().isDone()) {
            assertThat(unfinished.removeFirst().resultNow().isError()).isFalse();
            var _ = sendCommand(servers, connection, secondCommand);
          }
          if (timeMillis < 2200 && timeMillis % REQUEST_INTERVAL_MILLIS == 0) {
            unfinished.add(sendCommand(servers, connection, firstCommand));
          }
        }
        CompletableFuture<RespValue> ttl = sendCommand(servers, connection, "TTL #");
        servers.runUntilMillis(startMillis + 4000);
        lostCount += ttl.resultNow().parseNumber() == -1 ? 1 : 0;
      }
      return lostCount;
    }
  }

  private static CompletableFuture<RespValue> sendCommand(
      ScriptedServers servers, RespConnection connection, String command) {
    String key = servers.findKey(0);
    return servers.sendCommand(
        connection,
        Stream.of(command.split(" "))
            .map(word -> word.equals("#") ? key : word)
            .toArray(String[]::new));
  }
}
