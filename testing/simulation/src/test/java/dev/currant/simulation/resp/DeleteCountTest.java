package dev.currant.simulation.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 1723. */
final class DeleteCountTest {
  @ParameterizedTest
  @ValueSource(strings = {"SET # value", "SET # value EX 100"})
  void onlyOneOfConcurrentAtomicDeletesCountsTheKey(String write) {
    assertThat(deleteConcurrently(write, "DELIFEQ # value")).containsExactly("0", "0", "1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deleteTakesAsLongAsAPlainWrite(int regionIndex) {
    try (ScriptedServers servers = startServers()) {
      String key = servers.findKey(0);
      RespConnection connection = servers.connectTo(0, regionIndex);

      long writeMillis = measureLatencyMillis(servers, connection, 2000, "SET", key, "value");
      long deleteMillis = measureLatencyMillis(servers, connection, 3000, "DEL", key);

      // An idle shard's heartbeats add up to 25 ms to either.
      assertThat(deleteMillis).isLessThanOrEqualTo(writeMillis + 25);
    }
  }

  /** An expected failure: only one of the counts should be 1. */
  @ParameterizedTest
  @ValueSource(strings = {"DEL #", "UNLINK #", "DEL # #"})
  void knownIssueConcurrentPlainDeletesAllCountTheKey(String delete) {
    assertThat(deleteConcurrently("SET # value", delete)).containsExactly("1", "1", "1");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void atomicDeletesCountEachCreationOnce(long seed) {
    try (ScriptedServers servers = startServers()) {
      String key = servers.findKey(0);
      SplittableRandom random = new SplittableRandom(seed);
      List<CompletableFuture<RespValue>> creations = new ArrayList<>();
      List<CompletableFuture<RespValue>> deletions = new ArrayList<>();

      for (long nowMillis = 2000; nowMillis < 4000; nowMillis += random.nextInt(20)) {
        servers.runUntilMillis(nowMillis);
        RespConnection connection = servers.connectTo(random.nextInt(2), random.nextInt(3));
        if (random.nextBoolean()) {
          creations.add(servers.sendCommand(connection, "SETNX", key, "value"));
        } else {
          deletions.add(servers.sendCommand(connection, "DELIFEQ", key, "value"));
        }
      }
      servers.runUntilMillis(5000);
      deletions.add(servers.sendCommand(servers.connectTo(0, 0), "DELIFEQ", key, "value"));
      servers.runUntilMillis(6000);

      assertThat(sumReplies(deletions)).isPositive().isEqualTo(sumReplies(creations));
    }
  }

  @Test
  void deleteOfAMissingKeyClearsItsSequenceNumber() {
    try (ScriptedServers servers = startServers()) {
      String key = servers.findKey(0);
      RespConnection connection = servers.connectTo(0, 2);
      var _ = servers.sendCommand(connection, "CDEL", key, "SEQUENCE", "9");
      servers.runUntilMillis(3000);

      CompletableFuture<RespValue> count = servers.sendCommand(connection, "DEL", key);
      servers.runUntilMillis(4000);
      CompletableFuture<RespValue> write =
          servers.sendCommand(connection, "CSET", key, "value", "SEQUENCE", "1");
      servers.runUntilMillis(5000);

      assertThat(count.resultNow()).hasToString("0");
      assertThat(write.resultNow().isError()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEL #", "DELIFEQ # value"})
  void pipelineOfDeletesWaitsInItsSocketInsteadOfGettingBusy(String delete) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(100, 100, 100);
    replicas.keyCount = 44_000;
    try (ScriptedServers servers = startServers(replicas)) {
      RespConnection connection = servers.connectTo(0, 2);
      List<String> keys = servers.listKeys(0);
      for (String key : keys) {
        var _ = servers.sendCommand(connection, "SET", key, "value");
      }
      servers.runUntilMillis(6000);

      List<CompletableFuture<RespValue>> counts =
          keys.stream()
              .map(key -> servers.sendCommand(connection, splitCommand(delete, key)))
              .toList();
      for (long nowMillis = 7000; !counts.getLast().isDone() && nowMillis < 200_000; ) {
        nowMillis += 1000;
        servers.runUntilMillis(nowMillis);
      }

      assertThat(counts.stream().map(count -> count.resultNow().toString()).distinct())
          .containsExactly("1");
    }
  }

  /** Bug 2061. */
  @Test
  void deletesOfLargeValuesTakeNoRoomInTheStreams() {
    try (ScriptedServers servers = startServers()) {
      RespConnection connection = servers.connectTo(0, 0);
      List<String> keys = servers.listKeys(0).subList(0, 300);
      String value = "x".repeat(100_000);
      long nowMillis = 2000;
      for (String key : keys) {
        var _ = servers.sendCommand(connection, "SET", key, value);
        nowMillis += 20;
        servers.runUntilMillis(nowMillis);
      }
      servers.runUntilMillis(nowMillis + 1000);

      List<CompletableFuture<RespValue>> counts =
          keys.stream().map(key -> servers.sendCommand(connection, "DEL", key)).toList();
      servers.runUntilMillis(nowMillis + 3000);

      assertThat(counts.stream().map(count -> count.resultNow().toString()).distinct())
          .containsExactly("1");
    }
  }

  private static long measureLatencyMillis(
      ScriptedServers servers, RespConnection connection, long startMillis, String... command) {
    servers.runUntilMillis(startMillis);
    CompletableFuture<RespValue> reply = servers.sendCommand(connection, command);
    long latencyMillis = 0;
    while (!reply.isDone() && latencyMillis < 1000) {
      servers.runUntilMillis(startMillis + ++latencyMillis);
    }
    assertThat(reply.resultNow().isError()).isFalse();
    return latencyMillis;
  }

  /** Returns the sorted counts. In both commands, {@code #} stands for the key. */
  private static List<String> deleteConcurrently(String write, String delete) {
    try (ScriptedServers servers = startServers()) {
      String key = servers.findKey(0);
      var _ = servers.sendCommand(servers.connectTo(0, 0), splitCommand(write, key));
      servers.runUntilMillis(3000);

      List<CompletableFuture<RespValue>> counts =
          Stream.of(servers.connectTo(0, 0), servers.connectTo(1, 1), servers.connectTo(0, 2))
              .map(connection -> servers.sendCommand(connection, splitCommand(delete, key)))
              .toList();
      servers.runUntilMillis(4000);

      return counts.stream().map(count -> count.resultNow().toString()).sorted().toList();
    }
  }

  private static String[] splitCommand(String command, String key) {
    return Stream.of(command.split(" "))
        .map(word -> word.equals("#") ? key : word)
        .toArray(String[]::new);
  }

  private static long sumReplies(List<CompletableFuture<RespValue>> replies) {
    return replies.stream().mapToLong(reply -> reply.resultNow().parseNumber()).sum();
  }

  private static ScriptedServers startServers() {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    return startServers(replicas);
  }

  private static ScriptedServers startServers(Scenario replicas) {
    ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas));
    servers.runUntilMillis(2000);
    return servers;
  }
}
