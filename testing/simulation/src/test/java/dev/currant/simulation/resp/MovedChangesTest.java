package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Bug 1381: a source voter learns of the release before its slow disk has logged the last rows. */
final class MovedChangesTest {
  @Test
  void passAfterAMoveHasRowThatASlowSourceVoterDidNotLog() {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(10, 10, 10);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT / 2);
    replicas.moves.add(new ScheduledMove(3 * SECOND, new SlotMove(1, 0, 1, slots)));
    replicas.faults.add(
        new Fault(
            FaultKind.THROTTLED_DISK, 2800 * MILLISECOND, 100 * MILLISECOND, 1, 0, 2 * SECOND));
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.cluster.setTopologyListener(servers::publishTopology);
      servers.runUntilMillis(2000);
      String key = servers.findKey(0);
      RespConnection reader = servers.connectTo(1, 1);
      String cursor = readPass(servers, reader, "NOW", new ArrayList<>());
      servers.runUntilMillis(2950);
      CompletableFuture<RespValue> write =
          servers.sendCommand(servers.connectTo(0, 0), "SET", key, "value");
      servers.runUntilMillis(7000);
      assertThat(write.resultNow()).hasToString("OK");
      assertThat(servers.cluster.getReplicas().getCompletedMoveCount()).isOne();

      List<String> changedKeys = new ArrayList<>();
      readPass(servers, reader, cursor, changedKeys);

      assertThat(changedKeys).contains(key);
    }
  }

  /** Adds the keys of one pass to {@code changedKeys}, and returns the cursor after it. */
  private static String readPass(
      ScriptedServers servers, RespConnection reader, String cursor, List<String> changedKeys) {
    RespValue page;
    do {
      CompletableFuture<RespValue> reply = servers.sendCommand(reader, "CHANGES", cursor);
      servers.runUntilMillis(servers.cluster.getContext().getNowNanos() / MILLISECOND + 200);
      page = reply.resultNow();
      cursor = page.getElement(0).getText();
      page.getElement(2).elements().forEach(row -> changedKeys.add(row.getElement(0).getText()));
    } while (page.getElement(1).parseNumber() == 0);
    return cursor;
  }
}
