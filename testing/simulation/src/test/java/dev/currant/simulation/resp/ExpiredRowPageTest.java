package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of the feed and of scans, while expired keys have no tombstone. */
final class ExpiredRowPageTest {
  private static final long DEADLINE_MILLIS = 5000;

  /** Bug 1521. */
  @Test
  void feedDoesNotReturnAValueThatItsSessionHasSeenExpire() {
    try (ScriptedServers servers = startServers(createScenario(3, 2))) {
      RespConnection connection = servers.connectTo(0, 0);
      String cursor = readPass(servers, connection, "NOW", new HashMap<>());
      writeExpiringKeys(servers, connection, 1);
      servers.runUntilMillis(DEADLINE_MILLIS + 10);
      RespValue read = execute(servers, connection, "CGET", getKey(servers, 0));

      RespValue page = execute(servers, connection, "CHANGES", cursor, "COUNT", "1");

      RespValue row = page.getElement(2).getElement(0);
      assertThat(read.getElement(0).text()).isNull();
      assertThat(row.getElement(1).text()).isNull();
      assertThat(row.getElement(2).parseVersion())
          .isGreaterThanOrEqualTo(read.getElement(1).parseVersion());
    }
  }

  /** Bug 1521. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void caughtUpPassHasEveryEarlierExpiry(int keyCount) {
    try (ScriptedServers servers = startServers(createScenario(3, 2))) {
      RespConnection connection = servers.connectTo(0, 0);
      Map<String, RespValue> mirror = new HashMap<>();
      String cursor = readPass(servers, connection, "NOW", mirror);
      writeExpiringKeys(servers, connection, keyCount);
      servers.runUntilMillis(DEADLINE_MILLIS - 100);
      cursor = readPass(servers, connection, cursor, mirror);
      assertThat(mirror).hasSize(keyCount);
      servers.runUntilMillis(Math.max(getNowMillis(servers), DEADLINE_MILLIS + 10));

      readPass(servers, connection, cursor, mirror);

      assertThat(mirror.values()).allMatch(value -> value.text() == null);
    }
  }

  /** Bug 1548. */
  @Test
  void scanOmitsAnExpiredKeyOfAShardWithoutAWriteQuorum() {
    Scenario scenario = createScenario(2, 2);
    scenario.faults.add(new Fault(FaultKind.CRASH, 4 * SECOND, 60 * SECOND, 1, 0, 0));
    try (ScriptedServers servers = startServers(scenario)) {
      RespConnection connection = servers.connectTo(0, 0);
      writeExpiringKeys(servers, connection, 1);
      assertThat(execute(servers, connection, "SET", getKey(servers, 1), "1")).hasToString("OK");
      servers.runUntilMillis(DEADLINE_MILLIS + 1000);

      RespValue page = execute(servers, connection, "SCAN", "0");

      assertThat(page).hasToString("[0, [key1]]");
    }
  }

  /** An expected failure of bug 1548: tombstones or plain writes are in flight at the crash. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void knownIssueEntryInFlightFailsScansWithoutAWriteQuorum(boolean expiresKeys) {
    Scenario scenario = createScenario(3, 3);
    scenario.faults.add(new Fault(FaultKind.CRASH, 5 * SECOND, 60 * SECOND, 2, 0, 0));
    try (ScriptedServers servers = startServers(scenario)) {
      RespConnection connection = servers.connectTo(0, 0);
      for (int keyIndex = 0; keyIndex < 100; keyIndex++) {
        servers.runUntilMillis((expiresKeys ? 3500 : 4500) + 10 * keyIndex);
        String ttlMillis = expiresKeys ? "1000" : "60000";
        var _ =
            servers.sendCommand(connection, "SET", getKey(servers, keyIndex), "1", "PX", ttlMillis);
      }
      servers.runUntilMillis(8000);

      CompletableFuture<RespValue> page =
          servers.sendCommand(servers.connectTo(0, 0), "CSCAN", "0", "COUNT", "1000");
      servers.runUntilMillis(10_000);

      assertThat(page.resultNow().toString()).startsWith("DEADLINE");
    }
  }

  /** An expected failure of bug 1521: the key should stay missing once a scan has omitted it. */
  @Test
  void knownIssueOmittedKeyReturnsAfterTheWallClocksStepBack() {
    Scenario scenario = createScenario(2, 2);
    scenario.faults.add(new Fault(FaultKind.CRASH, 4 * SECOND, 4 * SECOND, 1, 0, 0));
    for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
      scenario.faults.add(
          new Fault(
              FaultKind.WALL_CLOCK_STEP,
              6500 * MILLISECOND,
              600 * SECOND,
              nodeIndex,
              0,
              -60 * SECOND));
    }
    try (ScriptedServers servers = startServers(scenario)) {
      RespConnection connection = servers.connectTo(0, 0);
      writeExpiringKeys(servers, connection, 1);
      servers.runUntilMillis(DEADLINE_MILLIS + 1000);
      assertThat(execute(servers, connection, "SCAN", "0")).hasToString("[0, []]");
      servers.runUntilMillis(15_000);

      assertThat(execute(servers, connection, "GET", getKey(servers, 0))).hasToString("1");
    }
  }

  /** Bug 2301. Voter 0 reaches only voter 1, whose disk is slow. The other three are a quorum. */
  @Test
  void scanOutsideAWriteQuorumOmitsNoRenewedKey() {
    Scenario scenario = new Scenario(1, 4, 3);
    scenario.setRoundTripsMillis(10, 10, 10, 10, 10, 10);
    for (int peerIndex = 2; peerIndex < 4; peerIndex++) {
      scenario.faults.add(
          new Fault(FaultKind.LINK_CUT, 2500 * MILLISECOND, 60 * SECOND, 0, peerIndex, 0));
    }
    scenario.faults.add(
        new Fault(
            FaultKind.THROTTLED_DISK, 2500 * MILLISECOND, 60 * SECOND, 1, 0, 150 * MILLISECOND));
    try (ScriptedServers servers = startServers(scenario)) {
      RespConnection connection = servers.connectTo(0, 2);
      int keyCount = 10;
      writeExpiringKeys(servers, connection, keyCount);
      Map<String, CompletableFuture<RespValue>> renewals = new HashMap<>();
      for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
        servers.runUntilMillis(DEADLINE_MILLIS - 50L * (keyCount - keyIndex));
        String key = getKey(servers, keyIndex);
        renewals.put(key, servers.sendCommand(servers.connectTo(0, 2), "PERSIST", key));
      }
      List<CompletableFuture<RespValue>> pages = new ArrayList<>();
      for (int millis = 0; millis < 1000; millis += 20) {
        servers.runUntilMillis(DEADLINE_MILLIS + millis);
        pages.add(servers.sendCommand(servers.connectTo(0, 0), "SCAN", "0", "COUNT", "1000"));
      }
      servers.runUntilMillis(DEADLINE_MILLIS + 5000);

      renewals.values().removeIf(reply -> !reply.resultNow().toString().equals("1"));
      assertThat(renewals).isNotEmpty();
      assertThat(pages.stream().map(CompletableFuture::resultNow).filter(page -> !page.isError()))
          .allSatisfy(
              page ->
                  assertThat(page.getElement(1).elements())
                      .extracting(RespValue::text)
                      .containsAll(renewals.keySet()));
    }
  }

  /** An expected failure of bug 1548: the scan should omit the key. */
  @Test
  void knownIssueExpiredKeyFailsScansOfTwoOfFourVoters() {
    Scenario scenario = new Scenario(1, 4, 3);
    scenario.setRoundTripsMillis(10, 10, 10, 10, 10, 10);
    for (int nodeIndex = 2; nodeIndex < 4; nodeIndex++) {
      scenario.faults.add(new Fault(FaultKind.CRASH, 4 * SECOND, 60 * SECOND, nodeIndex, 0, 0));
    }
    try (ScriptedServers servers = startServers(scenario)) {
      RespConnection connection = servers.connectTo(0, 0);
      writeExpiringKeys(servers, connection, 1);
      servers.runUntilMillis(DEADLINE_MILLIS + 1000);

      CompletableFuture<RespValue> page = servers.sendCommand(connection, "CSCAN", "0");
      servers.runUntilMillis(DEADLINE_MILLIS + 3000);

      assertThat(page.resultNow().toString()).startsWith("DEADLINE");
    }
  }

  /** Bug 1701. */
  @Test
  void feedReturnsItsBacklogFromAShardWithoutAWriteQuorum() {
    Scenario scenario = createScenario(2, 2);
    scenario.faults.add(new Fault(FaultKind.CRASH, 4 * SECOND, 60 * SECOND, 1, 0, 0));
    try (ScriptedServers servers = startServers(scenario)) {
      RespConnection connection = servers.connectTo(0, 0);
      String cursor = readPass(servers, connection, "NOW", new HashMap<>());
      writeExpiringKeys(servers, connection, 1);
      assertThat(execute(servers, connection, "SET", getKey(servers, 1), "1")).hasToString("OK");
      servers.runUntilMillis(DEADLINE_MILLIS + 1000);

      RespValue page = execute(servers, connection, "CHANGES", cursor);

      assertThat(page.getElement(2).elements())
          .extracting(row -> row.getElement(1).text())
          .containsExactlyInAnyOrder(null, "1");
      assertThat(page.getElement(1).parseNumber()).as("caught up").isZero();
    }
  }

  private static Scenario createScenario(int voterCount, int writeQuorum) {
    Scenario scenario = new Scenario(1, voterCount, writeQuorum);
    scenario.setRoundTripsMillis(12, 70, 62);
    return scenario;
  }

  private static ScriptedServers startServers(Scenario replicas) {
    ServerScenario scenario = new ServerScenario(replicas);
    scenario.layout = ServerScenario.Layout.ONE_SHARD;
    ScriptedServers servers = new ScriptedServers(scenario);
    servers.runUntilMillis(2000);
    return servers;
  }

  private static void writeExpiringKeys(
      ScriptedServers servers, RespConnection connection, int keyCount) {
    String deadline = Long.toString(MachineClock.EPOCH_NANOS / MILLISECOND + DEADLINE_MILLIS);
    for (int keyIndex = 1; keyIndex < keyCount; keyIndex++) {
      var _ =
          servers.sendCommand(connection, "SET", getKey(servers, keyIndex), "1", "PXAT", deadline);
    }
    assertThat(execute(servers, connection, "SET", getKey(servers, 0), "1", "PXAT", deadline))
        .hasToString("OK");
  }

  /** Applies one pass to {@code mirror}, and returns the cursor after it. */
  private static String readPass(
      ScriptedServers servers,
      RespConnection connection,
      String cursor,
      Map<String, RespValue> mirror) {
    RespValue page;
    do {
      page = execute(servers, connection, "CHANGES", cursor);
      cursor = page.getElement(0).getText();
      page.getElement(2)
          .elements()
          .forEach(row -> mirror.put(row.getElement(0).getText(), row.getElement(1)));
    } while (page.getElement(1).parseNumber() == 0);
    return cursor;
  }

  private static RespValue execute(
      ScriptedServers servers, RespConnection connection, String... arguments) {
    CompletableFuture<RespValue> reply = servers.sendCommand(connection, arguments);
    for (int millis = 0; millis < 2000 && !reply.isDone(); millis++) {
      servers.runUntilMillis(getNowMillis(servers) + 1);
    }
    assertThat(reply.resultNow().isError()).as("%s", reply.resultNow()).isFalse();
    return reply.resultNow();
  }

  private static String getKey(ScriptedServers servers, int keyIndex) {
    return new String(
        servers.cluster.getReplicas().getShard(0).getKeySpace().getKey(keyIndex), ISO_8859_1);
  }

  private static long getNowMillis(ScriptedServers servers) {
    return servers.cluster.getContext().getNowNanos() / MILLISECOND;
  }
}
