package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads in region c, which is cut off from 5 s to 12 s. */
final class FallbackTest {
  private static final int FAR_VOTER = 2;
  private static final int FAR_READ_REPLICA = 5;
  private static final long CUT_START_MILLIS = 5000;
  private static final long CUT_END_MILLIS = 12_000;

  private final ServerScenario scenario = createScenario();
  private ScriptedServers servers;
  private RespConnection writer;
  private String key;
  private long nowMillis;

  @AfterEach
  void stopServers() {
    servers.close();
  }

  /** The second shard's nodes forward the key. */
  @ParameterizedTest
  @CsvSource({"0, 2", "0, 5", "1, 5"})
  void sessionFallsBackDuringACutOnly(int shardIndex, int nodeIndex) {
    startServers();
    RespConnection reader = servers.connectTo(shardIndex, nodeIndex);
    runUntil(CUT_START_MILLIS - 100);
    RespValue reply = sendTagged(reader, 99, "CGET", key, "FALLBACK", "90");
    assertThat(reply.getElement(3).getText()).isIn("watermark", "quorum");
    runUntil(CUT_START_MILLIS + 100);
    var _ = servers.sendCommand(writer, "SET", key, "new");

    for (long timeMillis : new long[] {5200, 6000, 8000}) {
      runUntil(timeMillis);
      reply = sendTagged(reader, 8, "CGET", key, "FALLBACK", "5", "SESSION", getToken(reply));
      assertAnswer(reply, "old", "fallback");
      assertThat(Double.parseDouble(reply.getElement(2).getText())).isLessThan(1);
    }
    RespValue page = sendTagged(reader, 8, "CMGET", "2", key, key, "QUORUM", "FALLBACK", "5");
    assertAnswer(page.getElement(0).getElement(1), "old", "fallback");
    assertThat(sendTagged(reader, 1100, "CGET", key).isError()).isTrue();

    runUntil(CUT_END_MILLIS + 3000);
    assertAnswer(sendTagged(reader, 99, "CGET", key, "FALLBACK", "90"), "new", "watermark");
  }

  /** Bug 2403. The second shard's node forwards the key. */
  @ParameterizedTest
  @CsvSource({"0, 2", "0, 5", "1, 2"})
  void readBetweenUpdatesWithAnUnknownOutcomeFallsBack(int shardIndex, int nodeIndex) {
    assertAnswer(
        readBetweenUnknownUpdates(shardIndex, nodeIndex, /* isBusy= */ true), "old", "fallback");
  }

  /** An expected failure: see journal/bug-2403-grouped-read-ignores-fallback.md. */
  @Test
  void knownIssueReadBetweenUnknownUpdatesFailsAtAnIdleForwarder() {
    assertThat(readBetweenUnknownUpdates(1, FAR_VOTER, /* isBusy= */ false).getErrorName())
        .isEqualTo("UNAVAILABLE");
  }

  /** The updates leave region c just before the cut, and their replies do not return. */
  private RespValue readBetweenUnknownUpdates(int shardIndex, int nodeIndex, boolean isBusy) {
    startServers();
    RespConnection reader = servers.connectTo(shardIndex, nodeIndex);
    assertThat(sendUntagged(reader, "GETSET", key, "old")).hasToString("old");
    if (isBusy) {
      runUntil(CUT_START_MILLIS - 300);
      var _ = servers.sendCommand(reader, "GET", key);
    }
    runUntil(CUT_START_MILLIS - 20);
    List<RespValue> replies = new ArrayList<>();
    for (String command : List.of("GETSET K first", "CGET K FALLBACK 5", "GETSET K second")) {
      reader.addCommand(
          List.of(command.replace(" K", " " + key).split(" ", -1)),
          /* tagged= */ false,
          replies::add);
    }
    reader.flushCommands();
    runUntil(CUT_START_MILLIS + 2000);
    assertThat(List.of(replies.get(0), replies.get(2)))
        .map(RespValue::getErrorName)
        .containsOnly("UNKNOWN");
    return replies.get(1);
  }

  /** An expected failure of bug 1743. The session's row is long since in region c. */
  @Test
  void knownIssueSessionFailsAfterAReadInAnotherRegionJustBeforeTheCut() {
    startServers();
    // Region c still receives packets for 31 ms, which were sent before the cut.
    runUntil(CUT_START_MILLIS + 10);
    String token = getToken(sendTagged(writer, 2, "CGET", key));
    runUntil(CUT_START_MILLIS + 2000);

    RespValue reply =
        sendTagged(
            servers.connectTo(0, FAR_VOTER), 8, "CGET", key, "FALLBACK", "5", "SESSION", token);

    assertThat(reply.getText()).startsWith("DEADLINE").contains("token");
  }

  /** Bug 509. The row arrives so late that no clock from before the cut covers it. */
  @Test
  void readReplicaAcceptsTheTokensOfItsRegion() {
    startServers();
    runUntil(CUT_START_MILLIS - 62);
    var _ = servers.sendCommand(writer, "SET", key, "late");
    runUntil(CUT_START_MILLIS + 2000);
    RespConnection reader = servers.connectTo(0, FAR_READ_REPLICA);
    RespValue reply = sendTagged(reader, 5, "CGET", key, "CONFIDENCE", "0");
    assertAnswer(reply, "late", "estimate");

    for (int nodeIndex : new int[] {FAR_READ_REPLICA, FAR_VOTER, FAR_READ_REPLICA}) {
      RespConnection next = servers.connectTo(0, nodeIndex);
      reply = sendTagged(next, 5, "CGET", key, "CONFIDENCE", "0", "SESSION", getToken(reply));
      assertAnswer(reply, "late", "estimate");
    }
  }

  /** Bug 509. */
  @ParameterizedTest
  @ValueSource(longs = {300, 2000})
  void waitingReadsDoNotDelayTheirConnection(long delayMillis) {
    startServers();
    RespConnection reader = servers.connectTo(0, FAR_VOTER);
    assertAnswer(sendTagged(reader, 100, "CGET", key, "CONFIDENCE", "0"), "old", "watermark");
    runUntil(CUT_START_MILLIS + delayMillis);
    for (int index = 0; index < 3000; index++) {
      reader.addCommand(List.of("CGET", key), /* tagged= */ true, _ -> {});
    }
    reader.flushCommands();
    runUntil(nowMillis + 200);

    assertAnswer(sendTagged(reader, 5, "CGET", key, "CONFIDENCE", "0"), "old", "estimate");
  }

  @ParameterizedTest
  @ValueSource(ints = {FAR_VOTER, FAR_READ_REPLICA})
  void readFailsIfTheRegionLacksItsSessionOrTheKeysExpiry(int nodeIndex) {
    startServers();
    assertThat(sendTagged(writer, 500, "SET", key, "value", "PX", "3000")).hasToString("OK");
    runUntil(CUT_START_MILLIS + 500);
    RespValue write = sendTagged(writer, 500, "CSET", servers.findKey(1), "new");
    RespConnection reader = servers.connectTo(0, nodeIndex);
    runUntil(CUT_START_MILLIS + 3000);

    assertThat(
            sendTagged(reader, 8, "CGET", key, "FALLBACK", "5", "SESSION", getToken(write))
                .getText())
        .startsWith("DEADLINE")
        .contains("token");
    assertThat(sendTagged(reader, 8, "CGET", key, "FALLBACK", "5").getText())
        .startsWith("DEADLINE")
        .contains("expiry");
  }

  /** Bug 1251. The second shard's node forwards the key, and the last command has a bad option. */
  @ParameterizedTest
  @CsvSource({
    "0, 2, CGET KEY",
    "0, 5, CGET KEY",
    "1, 2, CGET KEY",
    "0, 2, CMGET 2 KEY KEY",
    "1, 2, CMGET 2 KEY KEY",
    "0, 2, CGET KEY SESSION TOKEN CONFIDENCE 2"
  })
  void tokenOfAFailedUntaggedReadLeavesTheSession(int shardIndex, int nodeIndex, String command) {
    String token = writeDuringCut();
    RespConnection reader = servers.connectTo(shardIndex, nodeIndex);
    CompletableFuture<RespValue> failedRead =
        servers.sendCommand(
            reader,
            (command + " FALLBACK 5 SESSION TOKEN")
                .replace("KEY", key)
                .replace("TOKEN", token)
                .split(" "));
    runUntil(nowMillis + 1500);
    assertThat(failedRead.resultNow().toString()).containsAnyOf("DEADLINE", "ERR");

    assertAnswer(sendUntagged(reader, "CGET", key, "FALLBACK", "5"), "old", "fallback");
  }

  /** Were the first read to succeed, the second must not return an older row. */
  @Test
  void tokenOfAWaitingReadAppliesAfterAnEarlierReadHasFailed() {
    String token = writeDuringCut();
    RespConnection reader = servers.connectTo(0, FAR_VOTER);
    String otherKey = servers.findKey(1);
    var _ = servers.sendCommand(reader, "CGET", otherKey, "SESSION", token, "DEADLINE", "5");
    var _ = servers.sendCommand(reader, "CGET", otherKey, "SESSION", token, "DEADLINE", "900");
    runUntil(nowMillis + 100);

    assertThat(sendUntagged(reader, "CGET", key, "FALLBACK", "5").getText()).contains("token");
  }

  /** The failed read's token is higher, and so hides the other one until it is removed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedReadDoesNotRemoveTheTokenOfASuccessfulOne(boolean successWaits) {
    startServers();
    String token = getToken(sendTagged(writer, 500, "CSET", key, "new"));
    RespConnection reader = servers.connectTo(0, FAR_VOTER);
    RespValue answer =
        sendUntagged(reader, "CGET", key, "SESSION", token, successWaits ? "QUORUM" : "LOCAL");
    runUntil(CUT_START_MILLIS + 500);
    String laterToken = getToken(sendTagged(writer, 500, "CSET", key, "later"));
    assertThat(sendUntagged(reader, "CGET", key, "SESSION", laterToken).isError()).isTrue();

    assertThat(getToken(sendUntagged(reader, "CGET", key, "FALLBACK", "5")))
        .isEqualTo(getToken(answer));
  }

  @Test
  void voterThatRestartsDuringTheCutKeepsItsSessions() {
    addFault(FaultKind.CRASH, 7000, 100);
    addFault(FaultKind.CRASH, 9000, 100);
    startServers();
    runUntil(6000);
    RespValue reply = sendTagged(servers.connectTo(0, FAR_VOTER), 8, "CGET", key, "FALLBACK", "5");

    List<String> tokens = new ArrayList<>();
    for (long timeMillis : new long[] {8500, 10_500}) {
      runUntil(timeMillis);
      RespConnection reader = servers.connectTo(0, FAR_VOTER);
      reply =
          sendTagged(reader, 8, "CGET", key, "FALLBACK", "5", "SESSION", getToken(reply), "LOCAL");
      assertAnswer(reply, "old", "fallback");
      tokens.add(getToken(reply));
      assertThat(sendTagged(reader, 8, "CGET", key, "LOCAL").getErrorName())
          .isEqualTo("UNAVAILABLE");
    }
    assertThat(tokens.getLast()).as("the token stays at the cut").isEqualTo(tokens.getFirst());
  }

  /** The last one crashes before the cut, with rows that it may have returned but not flushed. */
  @ParameterizedTest
  @CsvSource({"REBOOT, 7000", "EMPTY_DISK, 7000", "CRASH, 4950"})
  void voterThatMayLackARowDoesNotAnswer(FaultKind kind, long startMillis) {
    addFault(kind, startMillis, 100);
    startServers();
    runUntil(10_000);

    RespValue reply =
        sendTagged(servers.connectTo(0, FAR_VOTER), 8, "CGET", key, "FALLBACK", "5", "LOCAL");

    assertThat(reply.getErrorName()).isEqualTo("UNAVAILABLE");
  }

  @Test
  void restartedVoterDoesNotReturnARowThatExpiredWhileItWasDown() {
    addFault(FaultKind.CRASH, 6500, 3000);
    startServers();
    assertThat(sendTagged(writer, 500, "SET", key, "value", "PX", "6500")).hasToString("OK");
    runUntil(10_500);

    RespValue reply =
        sendTagged(servers.connectTo(0, FAR_VOTER), 8, "CGET", key, "FALLBACK", "5", "LOCAL");

    assertThat(reply.getText()).startsWith("DEADLINE").contains("expiry");
  }

  @Test
  void longFallbackWaitsForTheEndOfTheCut() {
    startServers();
    RespConnection reader = servers.connectTo(0, FAR_VOTER);
    runUntil(CUT_END_MILLIS - 500);

    RespValue reply = sendTagged(reader, 3000, "CGET", key, "FALLBACK", "3000", "DEADLINE", "4000");

    assertThat(reply.getElement(3).getText()).isIn("watermark", "quorum");
  }

  @Test
  void otherCommandsAndInvalidTimesAreRejected() {
    startServers();

    assertThat(sendTagged(writer, 5, "CSET", key, "new", "FALLBACK", "5").getText())
        .isEqualTo("ERR option FALLBACK applies only to CGET and CMGET");
    assertThat(sendTagged(writer, 5, "CSCAN", "0", "FALLBACK", "5").getErrorName())
        .isEqualTo("ERR");
    assertThat(sendTagged(writer, 5, "CGET", key, "FALLBACK", "-1").getErrorName())
        .isEqualTo("ERR");
  }

  @Test
  void fallbackNeedsAFinalizedUpgrade() {
    scenario.replicas.initialFeatureLevel = FeatureLevel.RELEASE_0_2;
    startServers();

    assertThat(sendTagged(writer, 5, "CGET", key, "FALLBACK", "5").getText())
        .contains("finalize-upgrade");
  }

  private static ServerScenario createScenario() {
    Scenario replicas = new Scenario(1, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    IntStream.range(0, 3).forEach(replicas::addReadReplica);
    ServerScenario scenario = new ServerScenario(replicas);
    Fault cut =
        new Fault(
            FaultKind.PARTITION,
            CUT_START_MILLIS * MILLISECOND,
            (CUT_END_MILLIS - CUT_START_MILLIS) * MILLISECOND,
            0,
            0,
            1 << FAR_VOTER);
    replicas.faults.add(cut);
    return scenario;
  }

  private void addFault(FaultKind kind, long startMillis, long durationMillis) {
    scenario.replicas.faults.add(
        new Fault(kind, startMillis * MILLISECOND, durationMillis * MILLISECOND, FAR_VOTER));
  }

  private void startServers() {
    servers = new ScriptedServers(scenario);
    runUntil(3000);
    key = servers.findKey(0);
    writer = servers.connectTo(0, 0);
    assertThat(sendTagged(writer, 500, "SET", key, "old")).hasToString("OK");
  }

  /** Returns a token that region c cannot satisfy. */
  private String writeDuringCut() {
    startServers();
    runUntil(CUT_START_MILLIS + 500);
    return getToken(sendTagged(writer, 500, "CSET", key, "new"));
  }

  private RespValue sendUntagged(RespConnection connection, String... arguments) {
    CompletableFuture<RespValue> reply = servers.sendCommand(connection, arguments);
    runUntil(nowMillis + 1200);
    return reply.resultNow();
  }

  /** Sends a tagged command, whose reply must arrive within {@code timeoutMillis}. */
  private RespValue sendTagged(RespConnection connection, long timeoutMillis, String... arguments) {
    CompletableFuture<RespValue> reply = new CompletableFuture<>();
    connection.addCommand(List.of(arguments), /* tagged= */ true, reply::complete);
    connection.flushCommands();
    runUntil(nowMillis + timeoutMillis);
    assertThat(reply).as("%s at %d ms", List.of(arguments), nowMillis).isDone();
    return reply.resultNow();
  }

  private void runUntil(long timeMillis) {
    nowMillis = timeMillis;
    servers.runUntilMillis(timeMillis);
  }

  private static String getToken(RespValue reply) {
    return reply.elements().getLast().getText();
  }

  private static void assertAnswer(RespValue reply, String value, String path) {
    assertThat(reply.isError()).as(reply.toString()).isFalse();
    assertThat(List.of(reply.getElement(0).getText(), reply.getElement(3).getText()))
        .containsExactly(value, path);
  }
}
