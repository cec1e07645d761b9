package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.scenario.TimingModel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The failures of requests that seeds with servers have found, as scripts. */
final class RequestFaultTest {
  /** Bug 825. The shorter stop gave {@code BUSY}, and the longer one {@code DEADLINE}. */
  @ParameterizedTest
  @ValueSource(longs = {1000, 1500})
  void idleForwardingLinkFailsNoReadAfterAHiddenClockStop(long stopMillis) {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 3, 2));
    scenario.replicas.timingModel = TimingModel.SYMMETRIC_LINKS;
    scenario.secondShardFaults.add(
        new Fault(FaultKind.FREEZE_WITH_STOPPED_CLOCK, 2 * SECOND, stopMillis * MILLISECOND, 0));
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(1000);
      RespConnection forwarder = servers.connectTo(1, 0);
      var _ = servers.sendCommand(forwarder, "SET", servers.findKey(0), "value");
      servers.runUntilMillis(5500);

      CompletableFuture<RespValue> read = servers.sendCommand(forwarder, "GET", servers.findKey(0));
      servers.runUntilMillis(5700);

      assertThat(read.resultNow()).hasToString("value");
    }
  }

  /** Bug 826. The seed decides whether the reboot closes the connection. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void idleLinkReconnectsToARebootedNodeThatWasLoadingAtItsLastProbe(long seed) {
    ServerScenario scenario = new ServerScenario(new Scenario(seed, 1, 1));
    scenario.replicas.faults.add(new Fault(FaultKind.SHUTDOWN, SECOND, SECOND / 2, 0));
    scenario.replicas.faults.add(new Fault(FaultKind.REBOOT, 2 * SECOND, MILLISECOND, 0));
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(1200);
      RespConnection forwarder = servers.connectTo(1, 0);
      CompletableFuture<RespValue> refusedRead =
          servers.sendCommand(forwarder, "GET", servers.findKey(0));
      servers.runUntilMillis(4000);
      assertThat(refusedRead.resultNow().getErrorName()).isEqualTo("UNAVAILABLE");

      CompletableFuture<RespValue> read = servers.sendCommand(forwarder, "GET", servers.findKey(0));
      servers.runUntilMillis(4200);

      assertThat(read.resultNow()).hasToString("nil");
    }
  }

  /** Bug 827. */
  @Test
  void refusedWriteKeepsItsDeadlineBeforeALaterWriteOfItsKey() {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 3, 2));
    scenario.replicas.setRoundTripsMillis(100, 100, 100);
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(2000);
      RespConnection voter = servers.connectTo(0, 0);

      CompletableFuture<RespValue> refusedWrite =
          servers.sendCommand(voter, "CSET", servers.findKey(0), "first", "DEADLINE", "30");
      CompletableFuture<RespValue> laterWrite =
          servers.sendCommand(voter, "SET", servers.findKey(0), "second");
      servers.runUntilMillis(2040);

      assertThat(refusedWrite)
          .isCompletedWithValueMatching(reply -> reply.getErrorName().equals("UNAVAILABLE"));
      servers.runUntilMillis(3000);
      assertThat(laterWrite.resultNow()).hasToString("OK");
    }
  }
}
