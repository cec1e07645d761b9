package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Bug 381: a node's wall clock lags by 3 s, and it has got no datagram since its restart. It
 * forwards a connection's first write, which has {@code CLOCK} but no {@code BEFORE}.
 */
final class LateFirstWriteTest {
  private static final int LAGGING_INDEX = 2;

  @ParameterizedTest
  @CsvSource({"0, true", "3000, false"})
  void writeAppliesOnlyWithinItsDeadline(long delayMillis, boolean isApplied) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    replicas.wallSkewNanos[LAGGING_INDEX] = -3 * SECOND;
    replicas.faults.add(new Fault(FaultKind.CRASH, 2 * SECOND, MILLISECOND, LAGGING_INDEX));
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(1900);
      Shard shard = servers.cluster.getReplicas().getShard(0);
      shard.getNetwork().getLink(0, LAGGING_INDEX).maxPacketBytes = 0;
      shard.getNetwork().getLink(1, LAGGING_INDEX).maxPacketBytes = 0;
      servers.runUntilMillis(5000);
      String key = servers.findKey(0);
      long clientClock = MachineClock.EPOCH_NANOS + (5000 - delayMillis) * MILLISECOND;

      CompletableFuture<RespValue> write =
          servers.sendCommand(
              servers.connectTo(0, LAGGING_INDEX), "CSET", key, "value", "CLOCK", "" + clientClock);
      servers.runUntilMillis(6500);
      CompletableFuture<RespValue> read = servers.sendCommand(servers.connectTo(0, 0), "GET", key);
      servers.runUntilMillis(7000);

      assertThat(write.resultNow().isError()).isEqualTo(!isApplied);
      assertThat(read.resultNow()).hasToString(isApplied ? "value" : "nil");
    }
  }
}
