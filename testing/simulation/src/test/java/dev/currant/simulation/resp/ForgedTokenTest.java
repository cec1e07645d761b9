package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.SessionToken;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bug 1741: a write whose token is far ahead must not delay another client's write of its key. */
final class ForgedTokenTest {
  private static final long START_MILLIS = 4000;

  /** The second shard's node forwards the key. */
  @ParameterizedTest
  @CsvSource({"0, CSET KEY 1", "1, CSET KEY 1", "0, CINCRBY KEY 1", "1, CINCRBY KEY 1"})
  void forgedTokenDelaysNoOtherWrite(int shardIndex, String command) {
    long expectedMillis = measureWriteMillis(shardIndex, command, /* leadNanos= */ 0);

    long latencyMillis = measureWriteMillis(shardIndex, command, 3600 * SECOND);

    assertThat(latencyMillis).isLessThanOrEqualTo(expectedMillis + 2);
  }

  /** Returns the latency of a write that follows {@code command} by one millisecond. */
  private static long measureWriteMillis(int shardIndex, String command, long leadNanos) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(3000);
      String key = servers.findKey(0);
      RespConnection forger = servers.connectTo(shardIndex, 2);
      RespConnection writer = servers.connectTo(shardIndex, 2);
      var _ = servers.sendCommand(forger, "CSET", key, "0");
      servers.runUntilMillis(START_MILLIS);
      String token = createToken(MachineClock.EPOCH_NANOS + 3 * SECOND + leadNanos);

      var _ =
          servers.sendCommand(
              forger, (command.replace("KEY", key) + " SESSION " + token).split(" "));
      servers.runUntilMillis(START_MILLIS + 1);
      CompletableFuture<RespValue> write = servers.sendCommand(writer, "SET", key, "5");
      long latencyMillis = 0;
      while (!write.isDone()) {
        servers.runUntilMillis(START_MILLIS + 1 + ++latencyMillis);
      }
      assertThat(write.resultNow()).hasToString("OK");
      return latencyMillis;
    }
  }

  private static String createToken(long clock) {
    SessionToken token = new SessionToken(ServerCluster.CLUSTER_ID, 3);
    for (int regionIndex = 0; regionIndex < 3; regionIndex++) {
      token.mergeClock(regionIndex, clock);
    }
    return new String(token.encodeText(), US_ASCII);
  }
}
