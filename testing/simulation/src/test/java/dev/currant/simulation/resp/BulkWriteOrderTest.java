package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 1502: a connection sends the Java client's bulk writes of one key through a handoff. */
final class BulkWriteOrderTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void acknowledgedVersionsFollowTheOrderOfTheCommands(int nodeIndex) {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 3, 2));
    scenario.layout = ServerScenario.Layout.ADDED_SHARD;
    scenario.replicas.setRoundTripsMillis(12, 70, 62);
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.replicas.moves.add(new ScheduledMove(2 * SECOND, new SlotMove(2, 0, 1, slots)));
    TreeMap<Long, Long> versionsBySendMillis = new TreeMap<>();
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.cluster.setTopologyListener(servers::publishTopology);
      servers.runUntilMillis(1900);
      String key = servers.findKey(0);
      RespConnection connection = servers.connectTo(0, nodeIndex);

      for (long nowMillis = 1900; nowMillis < 4000; nowMillis += 5) {
        long sendMillis = nowMillis;
        connection.addCommand(
            List.of("CSET", key, "value", "BULK", "LOCAL", "DEADLINE", "20000"),
            /* tagged= */ true,
            reply -> {
              if (!reply.isError()) {
                versionsBySendMillis.put(sendMillis, reply.getElement(0).parseVersion());
              }
            });
        connection.flushCommands();
        servers.runUntilMillis(nowMillis + 5);
      }
      servers.runUntilMillis(25_000);
      assertThat(servers.cluster.getReplicas().getCompletedMoveCount()).isOne();
    }

    assertThat(List.copyOf(versionsBySendMillis.values())).hasSize(420).isSorted();
  }
}
