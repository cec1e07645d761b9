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
import org.junit.jupiter.api.Test;

/** What a node does with a token whose clock it has not reached. */
final class SessionTokenCheckTest {
  private static final long FUTURE_CLOCK = MachineClock.EPOCH_NANOS + 3600 * SECOND;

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
