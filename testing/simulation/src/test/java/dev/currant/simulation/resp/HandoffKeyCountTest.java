package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.protocol.Slots;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScheduledMove;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.storage.KeySpace;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HandoffKeyCountTest {
  private long nowMillis = 2000;

  /** Bug 621: the only key moves, while a client asks the source and then the destination. */
  @Test
  void someShardCountsTheKeyAtEveryStep() {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    KeySpace keys = new KeySpace(replicas.longKeys, replicas.keySuffix);
    int keyIndex =
        IntStream.range(0, replicas.keyCount)
            .filter(index -> keys.getSlot(index) < Slots.SLOT_COUNT / 2)
            .findFirst()
            .orElseThrow();
    BitSet slots = new BitSet();
    slots.set(keys.getSlot(keyIndex));
    replicas.moves.add(new ScheduledMove(3 * SECOND, new SlotMove(1, 0, 1, slots)));
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.cluster.setTopologyListener(servers::publishTopology);
      servers.runUntilMillis(nowMillis);
      RespConnection source = servers.connectTo(0, 0);
      RespConnection destination = servers.connectTo(1, 2);
      String key = new String(keys.getKey(keyIndex), ISO_8859_1);
      assertThat(runCommand(servers, source, "SET", key, "value")).isEqualTo("OK");
      List<String> countPairs = new ArrayList<>();

      while (nowMillis < 6000) {
        countPairs.add(
            runCommand(servers, source, "DBSIZE")
                + "+"
                + runCommand(servers, destination, "DBSIZE"));
      }

      assertThat(countPairs.stream().distinct().toList())
          .startsWith("1+0")
          .contains("0+1")
          .doesNotContain("0+0");
    }
  }

  /**
   * Bug 394: a client with the old slot map asks only shard 0. Bug 2221: before the upgrade is
   * finalized, each shard counts its own keys, as a node of 0.3.0 does. Bug 2401: so it does for a
   * client that only limits its scans.
   */
  @ParameterizedTest
  @CsvSource({
    "ADDED_SHARD, 2, 0, 1, true, counter@sum@shard",
    "TWO_SHARDS, 1, 1, 0, true, counter@sum@shard",
    "ADDED_SHARD, 2, 0, 1, false, counter@sum@shard",
    "ADDED_SHARD, 2, 0, 1, true, indexer@shard"
  })
  void clusterClientSumsAllKeysWithAnySlotMap(
      ServerScenario.Layout layout,
      int epoch,
      int sourceIndex,
      int destinationIndex,
      boolean isFinalized,
      String clientName) {
    ServerScenario scenario = new ServerScenario(new Scenario(1, 3, 2));
    scenario.layout = layout;
    scenario.replicas.initialFeatureLevel =
        isFinalized ? FeatureLevel.RELEASE_0_4 : FeatureLevel.RELEASE_0_3;
    BitSet slots = new BitSet();
    slots.set(Slots.SLOT_COUNT / 2, Slots.SLOT_COUNT);
    scenario.replicas.moves.add(
        new ScheduledMove(3 * SECOND, new SlotMove(epoch, sourceIndex, destinationIndex, slots)));
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.cluster.setTopologyListener(servers::publishTopology);
      servers.runUntilMillis(nowMillis);
      List<RespConnection> connections = List.of(servers.connectTo(0, 0), servers.connectTo(1, 0));
      for (RespConnection connection : connections) {
        var _ = servers.sendCommand(connection, "CLIENT", "SETNAME", clientName);
      }
      List<String> keys = new ArrayList<>(servers.listKeys(0));
      keys.addAll(servers.listKeys(1));
      for (String key : keys) {
        var _ = servers.sendCommand(connections.getFirst(), "SET", key, "value");
      }
      nowMillis = 8000;
      servers.runUntilMillis(nowMillis);
      assertThat(servers.cluster.getReplicas().getCompletedMoveCount()).isOne();

      int secondCount = isFinalized && clientName.contains("@sum") ? 0 : servers.listKeys(1).size();
      assertThat(connections.stream().map(each -> runCommand(servers, each, "DBSIZE")))
          .containsExactly(
              Integer.toString(keys.size() - secondCount), Integer.toString(secondCount));
    }
  }

  private String runCommand(
      ScriptedServers servers, RespConnection connection, String... arguments) {
    CompletableFuture<RespValue> reply = servers.sendCommand(connection, arguments);
    long deadlineMillis = nowMillis + 2000;
    while (!reply.isDone() && nowMillis < deadlineMillis) {
      nowMillis += 2;
      servers.runUntilMillis(nowMillis);
    }
    return reply.resultNow().toString();
  }
}
