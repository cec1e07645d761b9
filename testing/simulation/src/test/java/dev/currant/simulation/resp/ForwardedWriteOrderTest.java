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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Bug 401: a client has writes of a key outstanding at a node that forwards them, reloads its slot
 * map, and sends the next write to the owner.
 */
final class ForwardedWriteOrderTest {
  private static final int READ_REPLICA_INDEX = 3;

  @Test
  void writeAtTheOwnerFollowsThoseThatHaveMadeTheirHop() {
    try (ScriptedServers servers = new ScriptedServers(createScenario())) {
      servers.runUntilMillis(2000);
      String key = servers.findKey(0);
      RespConnection forwarder = servers.connectTo(1, 0);
      RespConnection owner = servers.connectTo(0, 0);

      for (long nowMillis = 2001; nowMillis <= 2020; nowMillis++) {
        servers.runUntilMillis(nowMillis);
        var _ = servers.sendCommand(forwarder, "SET", key, "forwarded");
      }
      servers.runUntilMillis(2023);
      var _ = servers.sendCommand(owner, "SET", key, "last");

      assertFinalValues(servers, owner, List.of(key), 3000);
    }
  }

  /** Every 50 ms of a move, another client switches from the source to the destination. */
  @ParameterizedTest
  @CsvSource({"SET, 0", "SET, 2", "GETSET, 0", "GETSET, 2"})
  void writeAtTheDestinationFollowsThoseAtTheSource(String commandName, int regionIndex) {
    try (ScriptedServers servers = startMove()) {
      List<String> keys = new ArrayList<>();
      List<String> allKeys = servers.listKeys(0);
      RespConnection source = servers.connectTo(0, regionIndex);
      List<RespConnection> destinations =
          Stream.generate(() -> servers.connectTo(1, regionIndex)).limit(50).toList();
      RespConnection observer = servers.connectTo(1, regionIndex);
      String initialSlotMap = null;
      List<CompletableFuture<RespValue>> replies = new ArrayList<>();

      for (int index = 0; index < destinations.size(); index++) {
        CompletableFuture<RespValue> slotMap = servers.sendCommand(observer, "TOPOLOGY");
        servers.runUntilMillis(2050 + 50L * index);
        String slots = slotMap.resultNow().getElement(4).toString();
        initialSlotMap = initialSlotMap == null ? slots : initialSlotMap;
        if (!slots.equals(initialSlotMap)) {
          keys.add(allKeys.get(index));
          replies.add(servers.sendCommand(source, commandName, keys.getLast(), "first"));
          replies.add(servers.sendCommand(source, commandName, keys.getLast(), "second"));
          replies.add(servers.sendCommand(destinations.get(index), "SET", keys.getLast(), "last"));
        }
      }

      assertThat(keys).hasSizeGreaterThan(10);
      assertFinalValues(servers, source, keys, 7000);
      assertThat(replies).noneMatch(reply -> reply.resultNow().isError());
    }
  }

  @Test
  void reloadLongAfterTheMoveKeepsTheOrderOfAllKeys() {
    try (ScriptedServers servers = startMove()) {
      List<String> keys = servers.listKeys(0).subList(0, 20);
      RespConnection source = servers.connectTo(0, 0);
      RespConnection destination = servers.connectTo(1, 0);
      servers.runUntilMillis(10_000);

      for (String key : keys) {
        var _ = servers.sendCommand(source, "GETSET", key, "first");
        var _ = servers.sendCommand(destination, "SET", key, "last");
      }

      assertFinalValues(servers, source, keys, 12_000);
    }
  }

  @Test
  void writeAtAReturnedVoterFollowsThoseAtItsReadReplica() {
    ServerScenario scenario = createScenario();
    scenario.layout = ServerScenario.Layout.ONE_SHARD;
    scenario.replicas.addReadReplica(0);
    scenario.replicas.faults.add(new Fault(FaultKind.FREEZE, 3 * SECOND, SECOND, 0));
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(2000);
      String key = servers.findKey(0);
      RespConnection voter = servers.connectTo(0, 0);
      RespConnection readReplica = servers.connectTo(0, READ_REPLICA_INDEX);
      var _ = servers.sendCommand(voter, "SET", key, "initial");
      servers.runUntilMillis(7000);

      var _ = servers.sendCommand(readReplica, "GETSET", key, "first");
      var _ = servers.sendCommand(readReplica, "SET", key, "second");
      var _ = servers.sendCommand(voter, "SET", key, "last");

      assertFinalValues(servers, voter, List.of(key), 9000);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FREEZE", "CRASH"})
  void faultyFormerOwnerFailsNoWrite(FaultKind kind) {
    try (ScriptedServers servers = startMove(new Fault(kind, 8 * SECOND, 10 * SECOND, 0))) {
      String key = servers.findKey(0);
      for (long nowMillis = 7500; nowMillis < 17_000; nowMillis += 600) {
        servers.runUntilMillis(nowMillis);
        CompletableFuture<RespValue> write =
            servers.sendCommand(servers.connectTo(1, 0), "SET", key, "value");
        servers.runUntilMillis(nowMillis + 500);

        assertThat(write.resultNow()).hasToString("OK");
      }
    }
  }

  /** Bug 1663: the writes reach the source from the destination, which must get them back. */
  @ParameterizedTest
  @CsvSource({"1, 2, 70", "12, 0, 100", "12, 2, 120"})
  void moveFailsNoForwardedWriteOfAHotKey(
      int connectionCount, int regionIndex, int roundTripMillis) {
    assertThat(listErrorsDuringMove(connectionCount, regionIndex, roundTripMillis)).isEmpty();
  }

  /** An expected failure of bug 1663: the handoff and one write outlast the default deadline. */
  @Test
  void knownIssueMoveFailsForwardedWritesAtLongRoundTrips() {
    assertThat(
            listErrorsDuringMove(
                /* connectionCount= */ 12, /* regionIndex= */ 2, /* roundTripMillis= */ 200))
        .isNotEmpty()
        .isSubsetOf("UNAVAILABLE", "UNKNOWN");
  }

  /** Returns the distinct replies other than {@code OK}, each by its first word. */
  private static List<String> listErrorsDuringMove(
      int connectionCount, int regionIndex, int roundTripMillis) {
    ServerScenario scenario = createScenario();
    scenario.replicas.setRoundTripsMillis(roundTripMillis / 2.0, roundTripMillis, roundTripMillis);
    try (ScriptedServers servers = startMove(scenario)) {
      String key = servers.findKey(0);
      List<RespConnection> connections =
          Stream.generate(() -> servers.connectTo(1, regionIndex)).limit(connectionCount).toList();
      List<CompletableFuture<RespValue>> replies = new ArrayList<>();

      for (int index = 0; index < 3000; index++) {
        servers.runUntilMillis(2000 + index);
        replies.add(
            servers.sendCommand(connections.get(index % connectionCount), "SET", key, "value"));
      }
      servers.runUntilMillis(8000);

      return replies.stream()
          .map(CompletableFuture::resultNow)
          .map(reply -> reply.isError() ? reply.getErrorName() : reply.toString())
          .filter(reply -> !reply.equals("OK"))
          .distinct()
          .toList();
    }
  }

  private static ServerScenario createScenario() {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    return new ServerScenario(replicas);
  }

  /** Moves all slots from shard 0, which has the {@code faults}, to shard 1. */
  private static ScriptedServers startMove(Fault... faults) {
    ServerScenario scenario = createScenario();
    scenario.replicas.faults.addAll(List.of(faults));
    return startMove(scenario);
  }

  private static ScriptedServers startMove(ServerScenario scenario) {
    scenario.layout = ServerScenario.Layout.ADDED_SHARD;
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    scenario.replicas.moves.add(
        new ScheduledMove(2100 * MILLISECOND, new SlotMove(2, 0, 1, slots)));
    ScriptedServers servers = new ScriptedServers(scenario);
    servers.cluster.setTopologyListener(servers::publishTopology);
    servers.runUntilMillis(2000);
    return servers;
  }

  private static void assertFinalValues(
      ScriptedServers servers, RespConnection connection, List<String> keys, long timeMillis) {
    servers.runUntilMillis(timeMillis);
    List<CompletableFuture<RespValue>> reads =
        keys.stream().map(key -> servers.sendCommand(connection, "GET", key)).toList();
    servers.runUntilMillis(timeMillis + 500);

    assertThat(reads.stream().map(read -> read.resultNow().toString())).containsOnly("last");
  }
}
