package dev.currant.simulation.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.protocol.ErrorDetails;
import dev.currant.simulation.network.Link;
import dev.currant.simulation.network.Network;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.storage.KeySpace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 1682: a backfill is never confirmed if an update found its key missing. */
final class BackfillReplyTest {
  private static final String LOSS_ERROR = "ERR " + ErrorDetails.BACKFILL_AFTER_UPDATE;

  @AutoClose private ScriptedServers servers;
  private long nowMillis;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXPIRE #1 3600",
        "GETEX #1 EX 3600",
        "PERSIST #1",
        "DELIFEQ #1 other",
        "GETDEL #1",
        "HINCRBY #1 stock -1"
      })
  void failsOnlyTheRowWhoseKeyAnUpdateFoundMissing(String update) {
    startServers(FeatureLevel.RELEASE_0_4);
    for (String command : List.of(update, "SET #2 1", "INCR #2", "DEL #3")) {
      assertThat(runCommand(1, command).isError()).isFalse();
    }

    RespValue batch =
        runCommand(0, "CMSET 4 #0 row #1 row #2 row #3 row BULK BACKFILL").getElement(0);

    assertThat(batch.elements()).map(RespValue::isError).containsExactly(false, true, false, false);
    assertThat(batch.getElement(1).getText()).isEqualTo(LOSS_ERROR);
    assertThat(runCommand(2, "CSET #1 row BACKFILL").getText()).isEqualTo(LOSS_ERROR);
    assertThat(readValue("#0")).isEqualTo("row");
    assertThat(readValue("#2")).isEqualTo("2");
    assertThat(readValue("#3")).isNull();
  }

  /** The rows follow their updates after 0 to 295 ms, or precede them by up to 100 ms. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1", "2, 2"})
  void confirmsExactlyTheLoadedRowsInARace(int updateNodeIndex, int backfillNodeIndex) {
    startServers(FeatureLevel.RELEASE_0_4);
    List<String> keys = IntStream.range(0, 80).mapToObj(index -> "#" + index).toList();
    RespConnection updates = servers.connectTo(0, updateNodeIndex);
    RespConnection backfills = servers.connectTo(0, backfillNodeIndex);
    List<CompletableFuture<RespValue>> replies = new ArrayList<>();
    for (String key : keys) {
      if (replies.size() == 20) {
        for (String updatedKey : keys) {
          var _ = servers.sendCommand(updates, parseCommand("EXPIRE " + updatedKey + " 3600"));
        }
      }
      replies.add(sendTagged(backfills, "CSET " + key + " row BACKFILL"));
      runFor(5);
    }
    runFor(1000);

    List<Boolean> loadedFlags = keys.stream().map(key -> readValue(key) != null).toList();
    assertThat(loadedFlags).contains(true, false);
    assertThat(replies)
        .map(reply -> reply.resultNow().isError() ? reply.resultNow().getText() : "OK")
        .isEqualTo(loadedFlags.stream().map(isLoaded -> isLoaded ? "OK" : LOSS_ERROR).toList());
  }

  /** At some delays, the sequencer has evaluated the update, and only the cut delays its result. */
  @ParameterizedTest
  @ValueSource(ints = {60, 70, 80, 90, 100, 110, 120})
  void waitsForAnUpdateWhoseResultIsDelayed(int delayMillis) {
    startServers(FeatureLevel.RELEASE_0_4);
    Network network = servers.cluster.getReplicas().getShard(0).getNetwork();
    List<Link> sequencerLinks = List.of(network.getLink(1, 0), network.getLink(1, 2));
    var _ = servers.sendCommand(servers.connectTo(0, 1), parseCommand("EXPIRE #0 3600"));
    runFor(delayMillis);
    sequencerLinks.forEach(link -> link.cutCount++);
    CompletableFuture<RespValue> reply =
        sendTagged(servers.connectTo(0, 0), "CSET #0 row BACKFILL DEADLINE 10000");
    runFor(400);
    sequencerLinks.forEach(link -> link.cutCount--);
    runFor(5000);

    assertThat(reply.resultNow().isError() ? reply.resultNow().getText() : "OK")
        .isEqualTo(readValue("#0") == null ? LOSS_ERROR : "OK");
  }

  /** A node of release 0.3.0 may coordinate the row, and would confirm it although it lost. */
  @Test
  void loadsTheRowUntilTheUpgradeIsFinalized() {
    startServers(FeatureLevel.RELEASE_0_3);
    assertThat(runCommand(1, "EXPIRE #0 3600").parseNumber()).isZero();

    assertThat(runCommand(0, "CSET #0 row BACKFILL").isError()).isFalse();
    assertThat(readValue("#0")).isEqualTo("row");
  }

  /** Bug 1680. */
  @Test
  void revivesNoKeyOfAnErasedShardBeforeTheUpgradeIsFinalized() {
    startServers(FeatureLevel.RELEASE_0_3);
    servers.cluster.getReplicas().getShard(0).eraseDisks();
    runFor(20_000);
    assertThat(runCommand(1, "INFO").getText()).contains("\nfeature_level:2");
    assertThat(runCommand(1, "GETDEL #0").text()).isNull();

    assertThat(runCommand(0, "CSET #0 row BACKFILL").getText()).isEqualTo(LOSS_ERROR);
    assertThat(readValue("#0")).isNull();
  }

  private void startServers(int featureLevel) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    replicas.initialFeatureLevel = featureLevel;
    servers = new ScriptedServers(new ServerScenario(replicas));
    runFor(2000);
  }

  /** Replaces each argument {@code #N} with the simulation's key N. */
  private String[] parseCommand(String command) {
    KeySpace keys = servers.cluster.getReplicas().getShard(0).getKeySpace();
    return Stream.of(command.split(" "))
        .map(
            text ->
                text.startsWith("#")
                    ? new String(keys.getKey(Integer.parseInt(text.substring(1))), ISO_8859_1)
                    : text)
        .toArray(String[]::new);
  }

  private void runFor(long durationMillis) {
    nowMillis += durationMillis;
    servers.runUntilMillis(nowMillis);
  }

  private CompletableFuture<RespValue> sendTagged(RespConnection connection, String command) {
    CompletableFuture<RespValue> reply = new CompletableFuture<>();
    connection.addCommand(List.of(parseCommand(command)), /* tagged= */ true, reply::complete);
    connection.flushCommands();
    return reply;
  }

  /** Only a tagged {@code CMSET} is coordinated as a batch. */
  private RespValue runCommand(int nodeIndex, String command) {
    RespConnection connection = servers.connectTo(0, nodeIndex);
    CompletableFuture<RespValue> reply =
        command.startsWith("CMSET")
            ? sendTagged(connection, command)
            : servers.sendCommand(connection, parseCommand(command));
    for (int stepCount = 0; stepCount < 200 && !reply.isDone(); stepCount++) {
      runFor(10);
    }
    connection.closeConnection();
    return reply.resultNow();
  }

  private @Nullable String readValue(String key) {
    return runCommand(0, "GET " + key).text();
  }
}
