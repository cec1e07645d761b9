package dev.currant.server.forward;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Clock;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.HealthState;
import dev.currant.server.TestCluster;
import dev.currant.server.forward.ForwardedRequest.Kind;
import dev.currant.server.forward.ScriptedNode.Mode;
import dev.currant.server.io.Connector;
import dev.currant.server.io.Transport;
import dev.currant.server.replica.SystemClock;
import dev.currant.server.resp.Reply;
import dev.currant.server.resp.RespWriter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Node a0 forwards to shard 1, whose replicas a1 and b1 are scripted. */
final class ForwarderTest {
  private static final Clock CLOCK = new SystemClock();
  private static final long LONG_TIMEOUT_MILLIS = 2500;

  private final EventLoop eventLoop = Transport.createEventLoop("forwarder-test");
  private Forwarder forwarder;
  private ScriptedNode near;
  private ScriptedNode far;
  private ScriptedNode readReplica;

  @BeforeEach
  void connectNodes(@TempDir Path directory, TestInfo test) throws Exception {
    try (TestCluster layout = new TestCluster(directory, List.of("a", "b"), 2, Map.of())) {
      near = new ScriptedNode("a1", layout.getPort("a1"));
      far = new ScriptedNode("b1", layout.getPort("b1"));
      if (test.getTags().contains("read-replica")) {
        String nodeId = layout.addReadReplica("a1");
        readReplica = new ScriptedNode(nodeId, layout.getPort(nodeId));
      }
      forwarder =
          new Forwarder(
              layout.createConfig("a0"), CLOCK, Connector.SYSTEM, List.of(eventLoop), null);
    }
    TestCluster.waitUntil("the own region answers", () -> forwardRead().getText().equals("a1"));
  }

  @AfterEach
  void closeNodes() throws IOException {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    near.close();
    far.close();
    if (readReplica != null) {
      readReplica.close();
    }
  }

  @Test
  void shardInheritsOnlyTheAbandonedWritesOfTheMovedSlot() {
    int movedSlot = 7;
    forwarder.getWriteFence(0).recordAbandonedWrite(100);
    forwarder.recordAbandonedSlot(0, movedSlot);
    forwarder.getWriteFence(0).recordAbandonedWrite(200);
    forwarder.recordAbandonedSlot(0, movedSlot + 1);

    forwarder.inheritWriteFence(1, movedSlot);

    assertThat(forwarder.getWriteFence(1).getAfterClock()).isEqualTo(100);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSE", "ISOLATED", "FROZEN", "DISCONNECT"})
  void readFailsOverToAnotherRegion(Mode fault) {
    near.mode = fault;
    assertThat(forwardRead().getText()).isEqualTo("b1");
  }

  @ParameterizedTest
  @EnumSource(names = {"FROZEN", "DISCONNECT"})
  void sentWriteIsNeverSentAgain(Mode fault) throws Exception {
    near.mode = fault;
    // A write may avoid the node if a slow probe has already made it suspect.
    Reply reply = forwardCommand("CSET", Kind.WRITE, 300);
    boolean sentToNear = near.commandNames.contains("CSET");
    assertThat(reply.getErrorCode()).isEqualTo(sentToNear ? ErrorCode.UNKNOWN : null);
    assertThat(far.commandNames.contains("CSET")).isNotEqualTo(sentToNear);
  }

  /** A machine that loses power closes no connection. */
  @Test
  void writeAvoidsANodeThatDiedWhileItsLinkWasIdle() throws Exception {
    Thread.sleep(1_000);
    near.mode = Mode.FROZEN;

    assertThat(forwardCommand("CSET", Kind.WRITE, LONG_TIMEOUT_MILLIS).getText()).isEqualTo("b1");
    assertThat(near.commandNames).doesNotContain("CSET");
  }

  @ParameterizedTest
  @CsvSource({"DISCONNECT, ANSWER,", "FROZEN, ANSWER,", "DISCONNECT, REFUSE, UNKNOWN"})
  void updateIsRepeatedInAnotherRegion(Mode fault, Mode farMode, ErrorCode expectedCode)
      throws Exception {
    far.mode = Mode.REFUSE;
    near.modeAfterCommand = fault;
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    ForwardedRequest request = createRequest("UPDATEGROUP", Kind.WRITE, LONG_TIMEOUT_MILLIS, reply);
    request.requestId = 7;
    forwarder.forwardRequest(1, request);
    TestCluster.waitUntil("a1 has the update", () -> near.commandNames.contains("UPDATEGROUP"));
    far.mode = farMode;

    assertThat(reply.get(60, TimeUnit.SECONDS).getErrorCode()).isEqualTo(expectedCode);
    assertThat(far.getLastOption("REQUESTID")).isEqualTo(7);
    assertThat(far.getLastOption("FIRSTAFTER")).isEqualTo(near.getLastOption("AFTER"));
    assertThat(far.getLastOption("AFTER")).isEqualTo(near.getLastOption("BEFORE"));
  }

  @Test
  void pageFailsOverWhenAnItemIsRefused() {
    near.mode = Mode.REFUSE;
    Reply reply = forwardCommand("CMGET", Kind.PAGE, LONG_TIMEOUT_MILLIS);
    assertThat(reply.getElement(0).getElement(0).getText()).isEqualTo("b1");
  }

  @Test
  void writeAvoidsASuspectedNode() {
    near.mode = Mode.FROZEN;
    forwardRead();
    assertThat(forwardCommand("CSET", Kind.WRITE, LONG_TIMEOUT_MILLIS).getText()).isEqualTo("b1");
    assertThat(near.commandNames).doesNotContain("CSET");
  }

  /** Bug 1461. */
  @Test
  void surveyFindsNoBetterCopyWhileAllAreDegradedOrSilent() throws Exception {
    CopySurvey survey = forwarder.getCopySurvey(1);
    near.mode = Mode.DEGRADED;
    far.mode = Mode.FROZEN;
    TestCluster.waitUntil(
        "no copy is better",
        () -> !survey.mayHaveReadyCopy() && !survey.mayHaveBetterVoter(HealthState.DEGRADED));

    near.mode = Mode.ANSWER;
    TestCluster.waitUntil(
        "a1 is better",
        () -> survey.mayHaveReadyCopy() && survey.mayHaveBetterVoter(HealthState.SLOW_WRITES));
  }

  @Test
  void degradedNodeIsUsedOnlyAfterTheReadyOnes() throws Exception {
    near.mode = Mode.DEGRADED;
    TestCluster.waitUntil("the other region answers", () -> forwardRead().getText().equals("b1"));
    far.mode = Mode.REFUSE;
    assertThat(forwardCommand("CSET", Kind.WRITE, LONG_TIMEOUT_MILLIS).getText()).isEqualTo("a1");
  }

  @Test
  void nodeOfAnotherClusterGetsNoRequests() throws Exception {
    near.mode = Mode.OTHER_CLUSTER;
    TestCluster.waitUntil("the other region answers", () -> forwardRead().getText().equals("b1"));
    assertThat(forwardCommand("CSET", Kind.WRITE, LONG_TIMEOUT_MILLIS).getText()).isEqualTo("b1");
  }

  @Test
  void lostWriteIsReportedAfterItsExpiryAndBoundsLaterWrites() {
    far.mode = Mode.REFUSE;
    near.mode = Mode.DISCONNECT;
    Reply reply = forwardCommand("CSET", Kind.WRITE, LONG_TIMEOUT_MILLIS);
    assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(near.getLastOption("BEFORE")).isLessThanOrEqualTo(near.getShardClock());
    far.mode = Mode.ANSWER;
    assertThat(forwardCommand("CSET", Kind.WRITE, LONG_TIMEOUT_MILLIS).getText()).isEqualTo("b1");
    assertThat(far.getLastOption("AFTER")).isEqualTo(near.getLastOption("BEFORE"));
  }

  @Test
  void writeWithAnOutdatedShardClockIsAttemptedAgain() {
    far.mode = Mode.REFUSE;
    long offsetNanos = near.clockOffsetNanos + TimeUnit.MINUTES.toNanos(1);
    near.clockOffsetNanos = offsetNanos;
    far.clockOffsetNanos = offsetNanos;
    assertThat(forwardCommand("CSET", Kind.WRITE, LONG_TIMEOUT_MILLIS).getText()).isEqualTo("a1");
  }

  @Test
  void refusedWriteMovesOnUntilAllHaveRefused() {
    near.mode = Mode.REFUSE;
    assertThat(forwardCommand("CSET", Kind.WRITE, LONG_TIMEOUT_MILLIS).getText()).isEqualTo("b1");
    far.mode = Mode.REFUSE;
    Reply reply = forwardCommand("CSET", Kind.WRITE, LONG_TIMEOUT_MILLIS);
    assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(reply.getText()).contains("scripted");
  }

  @Test
  void readFailsAtItsDeadlineIfAllAreSilent() {
    near.mode = Mode.FROZEN;
    far.mode = Mode.FROZEN;
    assertThat(forwardCommand("CGET", Kind.READ, 100).getErrorCode()).isEqualTo(ErrorCode.DEADLINE);
  }

  @Test
  void expiredOrderedWriteIsNotSentAgainAfterALaterOneOfItsKey() throws Exception {
    List<CompletableFuture<Reply>> replies =
        startWritesAfterClockStep(/* secondTimeoutMillis= */ 120_000);

    assertThat(replies.get(0).join().getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(replies.get(1).join().getText()).isEqualTo("a1");
    assertThat(near.commandNames.lastIndexOf("CSET")).isLessThan(near.commandNames.indexOf("CDEL"));
  }

  @Test
  void expiredOrderedWritesOfOneKeyAreSentAgainInOrder() throws Exception {
    List<CompletableFuture<Reply>> replies = startWritesAfterClockStep(LONG_TIMEOUT_MILLIS);

    assertThat(replies).extracting(reply -> reply.join().getText()).containsOnly("a1");
    assertThat(near.commandNames).endsWith("CSET", "CDEL", "CSET", "CDEL");
  }

  /** Advances the shard's clock by a minute, and starts an ordered CSET and CDEL of one key. */
  private List<CompletableFuture<Reply>> startWritesAfterClockStep(long secondTimeoutMillis)
      throws Exception {
    long offsetNanos = near.clockOffsetNanos + TimeUnit.MINUTES.toNanos(1);
    // On the router's thread, no probe reply or refusal is handled between the two writes.
    return eventLoop
        .submit(
            () -> {
              near.clockOffsetNanos = offsetNanos;
              far.clockOffsetNanos = offsetNanos;
              return List.of(
                  startOrderedWrite("CSET"),
                  startCommand("CDEL", Kind.ORDERED_WRITE, secondTimeoutMillis));
            })
        .get();
  }

  @Test
  void orderedWriteDoesNotOvertakeAnAbandonedOneOfItsKey() {
    far.mode = Mode.REFUSE;
    near.mode = Mode.UNCONFIRMED;
    CompletableFuture<Reply> first = startOrderedWrite("CSET");
    assertThat(forwardRead().getErrorCode()).isEqualTo(ErrorCode.UNKNOWN);
    near.mode = Mode.ANSWER;

    Reply second = startOrderedWrite("CDEL").join();

    assertThat(second.getErrorCode() == ErrorCode.UNAVAILABLE || first.isDone()).isTrue();
    assertThat(first.join().getErrorCode()).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(startOrderedWrite("CDEL").join().getText()).isEqualTo("a1");
  }

  @Test
  @Tag("read-replica")
  void probeReplyOfAReadReplicaReleasesNoOrderedWrite() throws Exception {
    // From this age of the clock sample on, BEFORE has passed when the write is sent.
    Thread.sleep(12_000);
    near.mode = Mode.FROZEN;
    far.mode = Mode.FROZEN;
    long startClock = near.getShardClock();
    Reply reply = forwardCommand("CSET", Kind.ORDERED_WRITE, 500);

    // The write may be sent if a voter's earlier probe reply was delayed.
    assertThat(reply.getErrorCode())
        .satisfiesAnyOf(
            code -> assertThat(code).isEqualTo(ErrorCode.UNAVAILABLE),
            _ -> assertThat(forwarder.getWriteFence(1).getAfterClock()).isGreaterThan(startClock));
  }

  private CompletableFuture<Reply> startOrderedWrite(String name) {
    return startCommand(name, Kind.ORDERED_WRITE, LONG_TIMEOUT_MILLIS);
  }

  private Reply forwardRead() {
    return forwardCommand("CGET", Kind.READ, LONG_TIMEOUT_MILLIS);
  }

  private Reply forwardCommand(String name, Kind kind, long timeoutMillis) {
    return startCommand(name, kind, timeoutMillis).join();
  }

  private CompletableFuture<Reply> startCommand(String name, Kind kind, long timeoutMillis) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    forwarder.forwardRequest(1, createRequest(name, kind, timeoutMillis, reply));
    return reply.orTimeout(60, TimeUnit.SECONDS);
  }

  private static ForwardedRequest createRequest(
      String name, Kind kind, long timeoutMillis, CompletableFuture<Reply> reply) {
    long deadlineNanos = CLOCK.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    return new ForwardedRequest(
        RespWriter.encodeArguments(name), 1, kind, deadlineNanos, reply::complete);
  }
}
