package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bug 1751: a contender sends {@code SET NX} near a lock's deadline, and the holder renews it. */
final class DeferredCreationTest {
  private static final long DEADLINE_MILLIS = 4000;

  @ParameterizedTest
  @CsvSource({
    "false, holder, contender",
    "false, 17, 18",
    "true, holder, contender",
    "true, 17, contender",
    "true, 17, 18",
    "true, 1, 1"
  })
  void renewalKeepsTheLock(boolean sharesConnection, String holderValue, String contenderValue) {
    assertThat(renewLock(/* shardIndex= */ 0, sharesConnection, holderValue, contenderValue))
        .containsExactly(null, "OK");
  }

  /** Bug 2363. */
  @Test
  void renewalByAPlainWriteKeepsTheLock() {
    assertThat(renewLock(/* shardIndex= */ 0, /* sharesConnection= */ true, "17", "18", "PX 5000"))
        .containsExactly(null, "OK");
  }

  /** An expected failure: the lock looks like a counter, and the renewal should get OK. */
  @Test
  void knownIssueForwardedRenewalOnTheSameConnectionLosesALockWithIntegerValues() {
    assertThat(renewLock(/* shardIndex= */ 1, /* sharesConnection= */ true, "17", "18"))
        .containsExactly("OK", null);
  }

  private static List<@Nullable String> renewLock(
      int shardIndex, boolean sharesConnection, String holderValue, String contenderValue) {
    String options = "IFEQ " + holderValue + " PX 5000";
    return renewLock(shardIndex, sharesConnection, holderValue, contenderValue, options);
  }

  /** Returns the replies to the contender, and to a renewal 230 ms before the deadline. */
  private static List<@Nullable String> renewLock(
      int shardIndex,
      boolean sharesConnection,
      String holderValue,
      String contenderValue,
      String renewalOptions) {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    try (ScriptedServers servers = new ScriptedServers(new ServerScenario(replicas))) {
      servers.runUntilMillis(2000);
      String key = servers.findKey(0);
      RespConnection holder = servers.connectTo(shardIndex, 1);
      RespConnection contender = sharesConnection ? holder : servers.connectTo(shardIndex, 1);
      long unixMillis = MachineClock.EPOCH_NANOS / MILLISECOND + DEADLINE_MILLIS;
      var _ = servers.sendCommand(holder, "SET", key, holderValue, "PXAT", "" + unixMillis);

      servers.runUntilMillis(DEADLINE_MILLIS - 250);
      CompletableFuture<RespValue> creation =
          servers.sendCommand(contender, "SET", key, contenderValue, "NX", "PX", "5000");
      servers.runUntilMillis(DEADLINE_MILLIS - 230);
      CompletableFuture<RespValue> renewal =
          servers.sendCommand(
              holder,
              Stream.concat(
                      Stream.of("SET", key, holderValue), Stream.of(renewalOptions.split(" ")))
                  .toArray(String[]::new));
      servers.runUntilMillis(DEADLINE_MILLIS + 1000);

      assertThat(renewal.resultNow().isError()).isFalse();
      return Arrays.asList(creation.resultNow().text(), renewal.resultNow().text());
    }
  }
}
