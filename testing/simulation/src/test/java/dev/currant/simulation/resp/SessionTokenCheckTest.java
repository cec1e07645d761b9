package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.SessionToken;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node does with a token whose clock it has not reached. */
final class SessionTokenCheckTest {
  private static final long FUTURE_CLOCK = MachineClock.EPOCH_NANOS + 3600 * SECOND;

  /** Bug 1561. The three updates form one group. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void updateGroupKeepsEachSessionsToken(int invalidIndex) {
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(new Scenario(1, 3, 2)))) {
      servers.runUntilMillis(2000);
      RespConnection connection = servers.connectTo(0, 0);
      List<CompletableFuture<RespValue>> replies =
          IntStream.range(0, 3)
              .mapToObj(
                  index -> {
                    String token = formatToken(3, index == invalidIndex ? FUTURE_CLOCK : 0);
                    return addTaggedCommand(
                        connection, "CINCRBY", servers.findKey(0), "1", "LOCAL", "SESSION", token);
                  })
              .toList();
      connection.flushCommands();
      servers.runUntilMillis(3000);

      for (int index = 0; index < replies.size(); index++) {
        RespValue reply = replies.get(index).resultNow();
        long clock = parseHighestClock(reply.getElement(2));
        assertThat(clock).isGreaterThan(reply.getElement(1).parseVersion());
        assertThat(clock == FUTURE_CLOCK).isEqualTo(index == invalidIndex);
      }
    }
  }

  /** An update with a request id, as from the Java client or a forwarding node, is in no lane. */
  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1, true", "1, false"})
  void tokenOfASingleUpdateCoversItsVersion(int shardIndex, boolean hasRequestId) {
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(new Scenario(1, 3, 2)))) {
      servers.runUntilMillis(2000);
      RespConnection connection = servers.connectTo(shardIndex, 0);
      String option = hasRequestId ? "REQUESTID" : "DEADLINE";

      CompletableFuture<RespValue> update =
          addTaggedCommand(connection, "CINCRBY", servers.findKey(0), "1", option, "1000");
      connection.flushCommands();
      servers.runUntilMillis(3000);

      RespValue reply = update.resultNow();
      assertThat(parseHighestClock(reply.getElement(2)))
          .isGreaterThan(reply.getElement(1).parseVersion());
    }
  }

  /** Bug 1523. A reading region can fetch a row that the voter has flushed but not installed. */
  @Test
  void onlyVoterChecksTheTokenOfAReadingRegion() {
    Scenario replicas = new Scenario(1, 1, 1);
    replicas.addReadingRegion(new long[] {40 * MILLISECOND});
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(3000);
      RespConnection voter = servers.connectTo(0, 0);

      CompletableFuture<RespValue> read =
          addTaggedCommand(
              voter, "CGET", servers.findKey(0), "SESSION", formatToken(1, FUTURE_CLOCK));
      voter.flushCommands();
      servers.runUntilMillis(4000);

      assertThat(read.resultNow().getElement(3).getText()).isEqualTo("quorum");
    }
  }

  private static long parseHighestClock(RespValue tokenText) {
    SessionToken token = new SessionToken(ServerCluster.CLUSTER_ID, 3);
    byte[] text = tokenText.getText().getBytes(US_ASCII);
    token.mergeText(text, 0, text.length);
    return token.getHighestClock();
  }

  private static String formatToken(int regionCount, long clock) {
    SessionToken token = new SessionToken(ServerCluster.CLUSTER_ID, regionCount);
    token.mergeClock(/* memberId= */ regionCount, clock);
    return new String(token.encodeText(), US_ASCII);
  }

  private static CompletableFuture<RespValue> addTaggedCommand(
      RespConnection connection, String... arguments) {
    CompletableFuture<RespValue> reply = new CompletableFuture<>();
    connection.addCommand(List.of(arguments), /* tagged= */ true, reply::complete);
    return reply;
  }
}
