package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A contender's {@code SET NX} waits for a lock's deadline, while the holder renews the lock. */
final class DeferredCreationTest {
  private static final long DEADLINE_MILLIS = 4000;

  @Test
  void renewalOnAnotherConnectionKeepsTheLock() {
    assertThat(renewLock(/* sharesConnection= */ false)).isEqualTo("OK");
  }

  /** An expected failure of bug 1751: the renewal should get OK. */
  @Test
  void knownIssueRenewalOnTheSameConnectionLosesTheLock() {
    assertThat(renewLock(/* sharesConnection= */ true)).isNull();
  }

  /** Returns the reply to a renewal that is sent 230 ms before the deadline. */
  private static @Nullable String renewLock(boolean sharesConnection) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(2000);
      String key = servers.findKey(0);
      RespConnection holder = servers.connectTo(0, 1);
      RespConnection contender = sharesConnection ? holder : servers.connectTo(0, 1);
      long unixMillis = MachineClock.EPOCH_NANOS / MILLISECOND + DEADLINE_MILLIS;
      var _ = servers.sendCommand(holder, "SET", key, "holder", "PXAT", "" + unixMillis);

      servers.runUntilMillis(DEADLINE_MILLIS - 250);
      var _ = servers.sendCommand(contender, "SET", key, "contender", "NX", "PX", "5000");
      servers.runUntilMillis(DEADLINE_MILLIS - 230);
      CompletableFuture<RespValue> renewal =
          servers.sendCommand(holder, "SET", key, "holder", "IFEQ", "holder", "PX", "5000");
      servers.runUntilMillis(DEADLINE_MILLIS + 1000);

      assertThat(renewal.resultNow().isError()).isFalse();
      return renewal.resultNow().text();
    }
  }
}
