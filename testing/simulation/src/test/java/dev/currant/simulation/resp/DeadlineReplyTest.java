package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reply states a key's remaining time by the clock that expires the key. */
final class DeadlineReplyTest {
  private static final long HOUR = 3600 * SECOND;

  /** Bug 1522. The wall clocks of the forwarder's shard are wrong. */
  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void forwardedTtlFollowsTheClockOfTheKeysShard(long errorNanos) {
    List<Long> ttls = fetchForwardedTtls(FeatureLevel.RELEASE_0_4, errorNanos);

    assertThat(ttls.getFirst()).isEqualTo(599);
    assertThat(ttls.getLast()).isBetween(598_900L, 599_100L);
  }

  /** An expected failure of bug 1522: the reply should be 599 s. */
  @Test
  void knownIssueForwardedTtlFollowsTheForwardersClockUntilTheUpgradeIsFinalized() {
    assertThat(fetchForwardedTtls(FeatureLevel.RELEASE_0_3, -HOUR).getFirst()).isGreaterThan(3600);
  }

  /** Returns the replies to TTL and PTTL, one second after a key got a TTL of 600 s. */
  private static List<Long> fetchForwardedTtls(int featureLevel, long errorNanos) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(10, 10, 10);
    replicas.initialFeatureLevel = featureLevel;
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(2000);
      servers
          .cluster
          .getReplicas()
          .getShard(1)
          .getVoters()
          .forEach(voter -> voter.getClock().stepWallClock(errorNanos));
      String key = servers.findKey(0);
      RespConnection connection = servers.connectTo(1, 0);
      var _ = servers.sendCommand(connection, "SET", key, "value", "EX", "600");
      servers.runUntilMillis(3000);

      var _ = servers.sendCommand(connection, "GET", key);
      CompletableFuture<RespValue> seconds = servers.sendCommand(connection, "TTL", key);
      CompletableFuture<RespValue> millis = servers.sendCommand(connection, "PTTL", key);
      servers.runUntilMillis(3500);

      return List.of(seconds.resultNow().parseNumber(), millis.resultNow().parseNumber());
    }
  }

  /** The wall clocks step back after the deadline has become final in the shard's time. */
  @Test
  void nearCacheGetsNoLifetimeForAFinalRow() {
    Scenario replicas = new Scenario(1, 3, 2);
    // Voter 2 is the sequencer, so voter 0 has the final row half a round trip after its result.
    replicas.setRoundTripsMillis(115, 100, 100);
    replicas.initialFeatureLevel = FeatureLevel.RELEASE_0_3;
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(2000);
      String key = servers.findKey(0);
      RespConnection connection = servers.connectTo(0, 0);
      long deadlineMillis = MachineClock.EPOCH_NANOS / MILLISECOND + 4000;
      var _ = servers.sendCommand(connection, "SET", key, "value", "PXAT", "" + deadlineMillis);
      var _ = servers.sendCommand(connection, "TAG", "1", "LEASE", "MAXVALUE", "0");
      servers.runUntilMillis(3900);
      servers
          .cluster
          .getReplicas()
          .getShard(0)
          .getVoters()
          .forEach(voter -> voter.getClock().stepWallClock(-HOUR));
      servers.runUntilMillis(3990);

      CompletableFuture<RespValue> reply = servers.sendCommand(connection, "TAG", "2", "CGET", key);
      servers.runUntilMillis(4100);

      RespValue row = reply.resultNow().getElement(1).getElement(0);
      assertThat(row.getElement(2).parseNumber()).isLessThanOrEqualTo(deadlineMillis);
    }
  }
}
