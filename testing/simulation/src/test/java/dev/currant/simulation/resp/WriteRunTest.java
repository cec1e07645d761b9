package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 1549: one connection in the far region alternates writes and reads of a key of shard 0. */
final class WriteRunTest {
  private static final int FAR_NODE_INDEX = 2;

  /** In the commands, {@code K} stands for the key. Everywhere, {@code N} is the round's index. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0 | 50 | SET K N,GET K | OK,N",
        "0 | 1 | SET K N,GET K | OK,N",
        "1 | 1 | SET K N,GET K | OK,N",
        "0 | 5 | SET K N EX 100,GET K,DEL K,GET K | OK,N,1,nil",
        "1 | 5 | DEL K,EXISTS K | 0,0"
      })
  void everyReplyTakesUnderASecond(
      int shardIndex, int intervalMillis, String commands, String expectedReplies) {
    try (ScriptedServers servers = startServers(List.of())) {
      RespConnection connection = servers.connectTo(shardIndex, FAR_NODE_INDEX);
      List<List<CompletableFuture<RespValue>>> rounds = new ArrayList<>();
      int roundsPerSecond = 1000 / intervalMillis;

      for (int index = 0; index < 4 * roundsPerSecond; index++) {
        rounds.add(sendCommands(servers, connection, commands.replace("N", "" + index)));
        servers.runUntilMillis(2000 + (index + 1L) * intervalMillis);

        int dueIndex = index + 1 - roundsPerSecond;
        if (dueIndex >= 0) {
          assertThat(formatReplies(rounds.get(dueIndex)))
              .isEqualTo(expectedReplies.replace("N", "" + dueIndex));
        }
      }
    }
  }

  /** An expected failure: 20 rounds should take under a second, as those of SET and GET do. */
  @ParameterizedTest
  @ValueSource(strings = {"CSET K v,CGET K,", "SET K v EXAT 9000000000,GET K,"})
  void knownIssueCommandsThatNeedAStoredRowTakeARoundEach(String commands) {
    try (ScriptedServers servers = startServers(List.of())) {
      List<CompletableFuture<RespValue>> replies =
          sendCommands(servers, servers.connectTo(0, FAR_NODE_INDEX), commands.repeat(20));

      servers.runUntilMillis(4000);

      assertThat(replies.getFirst().resultNow().isError()).isFalse();
      assertThat(replies.getLast()).isNotDone();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void everyKindOfReadHasItsUsualReplyAndTheLastWriteIsStored(int shardIndex) {
    try (ScriptedServers servers = startServers(List.of())) {
      List<CompletableFuture<RespValue>> replies =
          sendCommands(
              servers,
              servers.connectTo(shardIndex, FAR_NODE_INDEX),
              "HSET K f v,DEL K,TYPE K,TTL K,HGET K f,SETEX K 900 text,TTL K,PTTL K,STRLEN K,HGET K f,"
                  + "MSET K a K b,TTL K,TYPE K,EXISTS K K,DEL K K,SET K last EX 500,GET K");
      servers.runUntilMillis(2800);
      List<CompletableFuture<RespValue>> stored =
          sendCommands(servers, servers.connectTo(0, 0), "GET K,TTL K");
      servers.runUntilMillis(3000);

      assertThat(formatReplies(replies))
          .isEqualTo("1,1,none,-2,nil,OK,900,900000,4,WRONGTYPE,OK,-1,string,2,1,OK,last");
      assertThat(formatReplies(stored)).isIn("last,499", "last,500");
    }
  }

  @Test
  void readFindsAPastAbsoluteDeadline() {
    try (ScriptedServers servers = startServers(List.of())) {
      List<CompletableFuture<RespValue>> replies =
          sendCommands(
              servers,
              servers.connectTo(0, FAR_NODE_INDEX),
              "SET K a,GET K,".repeat(5) + "SET K b PXAT 1,GET K,SET K c,GET K");
      servers.runUntilMillis(4000);

      assertThat(formatReplies(replies)).isEqualTo("OK,a,".repeat(5) + "OK,nil,OK,c");
    }
  }

  @Test
  void readsOfLargeValuesHaveTheirUsualReplies() {
    try (ScriptedServers servers = startServers(List.of())) {
      String value = "v".repeat(100_000);
      List<CompletableFuture<RespValue>> replies =
          sendCommands(
              servers,
              servers.connectTo(0, FAR_NODE_INDEX),
              "SET K a,GET K,".repeat(5) + "SET K " + value + ",GET K".repeat(30) + ",DEL K");
      servers.runUntilMillis(5000);

      assertThat(formatReplies(replies).replace(value, "large"))
          .isEqualTo("OK,a,".repeat(5) + "OK," + "large,".repeat(30) + "1");
    }
  }

  /** Bug 2362: the replies have 50 MB, and requests in progress may hold 32. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void valuesOfManyRunsWaitForTheValueWindow(int shardIndex) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.keyCount = 400;
    ServerScenario scenario = new ServerScenario(replicas);
    scenario.clientMemoryMb = 64;
    try (ScriptedServers servers = new ScriptedServers(scenario)) {
      servers.runUntilMillis(2000);
      String value = "v".repeat(50_000);
      String commands = "SET K a,GET K,SET K " + value + ",GET K".repeat(20) + ",DEL K".repeat(3);
      List<List<CompletableFuture<RespValue>>> pipelines =
          servers.listKeys(0).subList(0, 50).stream()
              .map(key -> sendCommands(servers, servers.connectTo(shardIndex, 0), commands, key))
              .toList();
      servers.runUntilMillis(10_000);

      assertThat(pipelines.stream().map(replies -> formatReplies(replies).replace(value, "large")))
          .containsOnly("OK,a,OK," + "large,".repeat(20) + "1,0,0");
    }
  }

  /** The peers crash while the run's write is in flight. */
  @Test
  void readsOfARunWithAnUnknownOutcomeFail() {
    try (ScriptedServers servers = startServers(createPeerCrashes(2080 * MILLISECOND))) {
      List<CompletableFuture<RespValue>> replies =
          sendCommands(
              servers,
              servers.connectTo(0, FAR_NODE_INDEX),
              "DEL K,GET K,SET K a,GET K,DEL K,SET K b");
      servers.runUntilMillis(5000);

      assertThat(formatReplies(replies))
          .isEqualTo("UNKNOWN,UNAVAILABLE,UNKNOWN,UNAVAILABLE,UNKNOWN,UNKNOWN");
    }
  }

  /** At 2 of 2, one voter can read but not write. */
  @Test
  void readsOfARefusedRunReturnTheStoredValue() {
    Scenario replicas = new Scenario(1, 2, 2);
    replicas.faults.add(new Fault(FaultKind.CRASH, 3 * SECOND, 20 * SECOND, 1));
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(2000);
      RespConnection connection = servers.connectTo(0, 0);
      var _ = sendCommands(servers, connection, "SET K stored");
      servers.runUntilMillis(6000);

      List<CompletableFuture<RespValue>> replies =
          sendCommands(servers, connection, "SET K a,GET K,".repeat(5) + "DEL K");
      servers.runUntilMillis(19_000);

      assertThat(formatReplies(replies)).isEqualTo("UNAVAILABLE,stored,".repeat(5) + "UNAVAILABLE");
    }
  }

  private static List<Fault> createPeerCrashes(long startNanos) {
    return Stream.of(0, 1)
        .map(nodeIndex -> new Fault(FaultKind.CRASH, startNanos, 20 * SECOND, nodeIndex))
        .toList();
  }

  private static List<CompletableFuture<RespValue>> sendCommands(
      ScriptedServers servers, RespConnection connection, String commands) {
    return sendCommands(servers, connection, commands, servers.findKey(0));
  }

  private static List<CompletableFuture<RespValue>> sendCommands(
      ScriptedServers servers, RespConnection connection, String commands, String key) {
    return Stream.of(commands.split(","))
        .map(command -> Stream.of(command.split(" ")).map(word -> word.equals("K") ? key : word))
        .map(words -> servers.sendCommand(connection, words.toArray(String[]::new)))
        .toList();
  }

  private static String formatReplies(List<CompletableFuture<RespValue>> replies) {
    return String.join(",", replies.stream().map(WriteRunTest::formatReply).toList());
  }

  private static String formatReply(CompletableFuture<RespValue> reply) {
    if (!reply.isDone()) {
      return "pending";
    }
    RespValue value = reply.resultNow();
    return value.isError() ? value.getErrorName() : value.text() == null ? "nil" : value.getText();
  }

  private static ScriptedServers startServers(List<Fault> faults) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    replicas.faults.addAll(faults);
    ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas));
    servers.runUntilMillis(2000);
    return servers;
  }
}
