package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.awaitErrorCode;
import static dev.currant.client.FakeCluster.formatToken;
import static dev.currant.client.FakeCluster.waitUntil;
import static dev.currant.client.FakeNode.encodeItem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.FakeNode.Command;
import dev.currant.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FailoverTest {
  /** A write whose connection is lost takes half of its deadline. */
  private static final RequestOptions LOST_WRITE_DEADLINE =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(4));

  @Test
  void frozenNodesReadsGoToNearestRegionAndReturn() throws Exception {
    try (FakeCluster cluster = new FakeCluster(3, 1)) {
      cluster.getNode(1).probeDelayMillis = 500;
      cluster.getNode(2).handler = command -> command.replyValue("near", 2);
      CurrantClient client = cluster.connectClient();
      cluster.getNode(0).freezeNode();
      assertThat(client.get("key", LONG_DEADLINE).getValueAsString()).isEqualTo("near");

      // A read that began during the suspicion is also sent locally once the node is back.
      cluster.getNode(2).handler = cluster.getNode(2).commands::add;
      CompletableFuture<ReadResult> read = client.getAsync("key", LONG_DEADLINE);
      Command losingCommand = cluster.getNode(2).takeCommand();
      assertThat(losingCommand.getOption("SESSION")).isEqualTo(formatToken(0, 0, 2));
      cluster.getNode(0).handler = command -> command.replyValue("local", 3);
      cluster.getNode(0).resumeNode();
      assertThat(read.get().getValueAsString()).isEqualTo("local");
      assertThat(client.getStatistics().hedgedReadCount()).isZero();
    }
  }

  @Test
  void losingReplyDoesNotEnterTheSession() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      FakeNode local = cluster.getNode(0);
      FakeNode remote = cluster.getNode(1);
      CurrantClient client = cluster.connectClient(cluster.createConfig().setHedgeBudgetRatio(1));
      CompletableFuture<ReadResult> first = client.getAsync("first", LONG_DEADLINE);
      Command hedge = remote.takeCommand();
      local.takeCommand().replyValue("local", 1);
      first.get();
      hedge.replyValue("remote", 99);

      // The same connection delivers this reply after the losing one.
      CompletableFuture<ReadResult> second = client.getAsync("second", LONG_DEADLINE);
      remote.takeCommand().replyValue("remote", 5);
      assertThat(second.get().getValueAsString()).isEqualTo("remote");
      assertThat(client.exportToken()).isEqualTo(formatToken(1, 5));
    }
  }

  /** Bug 1071. */
  @Test
  void localReplyWinsIfBothArriveDuringAStallOfTheClient() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      FakeNode local = cluster.getNode(0);
      FakeNode remote = cluster.getNode(1);
      CurrantClient client = cluster.connectClient(cluster.createConfig().setHedgeBudgetRatio(1));
      CompletableFuture<ReadResult> read = client.getAsync("key", LONG_DEADLINE);
      Command firstAttempt = local.takeCommand();
      Command hedge = remote.takeCommand();

      CompletableFuture<?> stall =
          client
              .getAsync("stall", LONG_DEADLINE)
              .thenRun(
                  () -> {
                    hedge.replyValue("remote", 1);
                    firstAttempt.replyValue("local", 1);
                  });
      // The budget denies a second overdue read its hedge, but not a refused one.
      local.takeCommand().replyError("BUSY overloaded");
      remote.takeCommand().replyValue("value", 1);
      stall.get();

      assertThat(read.get().getValueAsString()).isEqualTo("local");
    }
  }

  @Test
  void hedgesStayWithinTheBudget() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      CurrantClient client =
          cluster.connectClient(cluster.createConfig().setHedgeBudgetRatio(0.125));
      List<CompletableFuture<ReadResult>> reads =
          IntStream.range(0, 80).mapToObj(index -> client.getAsync("key")).toList();
      assertThat(reads).allMatch(read -> awaitErrorCode(read) == ErrorCode.DEADLINE);
      assertThat(client.getStatistics().hedgedReadCount()).isLessThanOrEqualTo(10);
    }
  }

  @Test
  void lostConnectionResendsReadsButNotWrites() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      CompletableFuture<WriteResult> write = client.setAsync("key", "value", LOST_WRITE_DEADLINE);
      CompletableFuture<ReadResult> read = client.getAsync("key", LONG_DEADLINE);
      node.takeCommand();
      node.takeCommand();
      node.dropConnections();
      assertThat(awaitErrorCode(write)).isEqualTo(ErrorCode.UNKNOWN);
      Command repeated = node.takeCommand();
      assertThat(repeated.arguments).startsWith("CGET");
      repeated.replyValue("value", 1);
      assertThat(read.get().getVersion()).isEqualTo(1);
      assertThat(node.commands).isEmpty();
    }
  }

  @Test
  void lostWriteIsReportedAfterItsExpiryAndBoundsLaterWrites() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      FakeNode node = cluster.getNode(0);
      CurrantClient client = cluster.connectClient();
      CompletableFuture<WriteResult> write = client.setAsync("key", "first", LOST_WRITE_DEADLINE);
      String beforeClock = node.takeCommand().getOption("BEFORE");

      node.dropConnections();

      assertThat(awaitErrorCode(write)).isEqualTo(ErrorCode.UNKNOWN);
      assertThat(Long.parseLong(beforeClock)).isLessThanOrEqualTo(FakeNode.getShardClock());
      CompletableFuture<WriteResult> next = client.deleteAsync("key", LONG_DEADLINE);
      Command command = node.takeCommand();
      assertThat(command.getOption("AFTER")).isEqualTo(beforeClock);
      command.replyCommitted(1);
      assertThat(next.get().version()).isEqualTo(1);
    }
  }

  @Test
  void writeSentToFrozenNodeIsUnknownAndLaterWritesAvoidIt() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode local = cluster.getNode(0);
      FakeNode remote = cluster.getNode(1);
      remote.handler = command -> command.replyCommitted(2);
      local.handler =
          command -> {
            local.freezeNode();
            local.commands.add(command);
          };
      CompletableFuture<WriteResult> write;
      do {
        // A write succeeds only if a scheduling delay caused a suspicion that sent it to the remote
        // node.
        write = client.setAsync("first", "value");
      } while (write.handle((result, failure) -> failure == null).get());
      assertThat(awaitErrorCode(write)).isEqualTo(ErrorCode.UNKNOWN);
      assertThat(client.set("second", "value", LONG_DEADLINE).version()).isEqualTo(2);
      assertThat(local.commands).extracting(Command::getKey).containsExactly("first");
    }
  }

  @Test
  void unsentWritesAreDroppedAtTheirDeadline() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      Set<String> receivedKeys = ConcurrentHashMap.newKeySet();
      node.handler =
          command -> {
            receivedKeys.add(command.getKey());
            command.replyCommitted(1);
          };
      node.freezeNode();
      byte[] value = new byte[300_000];
      List<CompletableFuture<WriteResult>> writes =
          IntStream.range(0, 200)
              .mapToObj(index -> client.setAsync(("key" + index).getBytes(UTF_8), value))
              .toList();
      List<String> unknownKeys = new ArrayList<>(List.of("last"));
      for (int index = 0; index < writes.size(); index++) {
        if (awaitErrorCode(writes.get(index)) == ErrorCode.UNKNOWN) {
          unknownKeys.add("key" + index);
        }
      }
      node.resumeNode();
      client.set("last", "value", LONG_DEADLINE);
      assertThat(unknownKeys).hasSizeLessThan(100);
      assertThat(receivedKeys).containsExactlyInAnyOrderElementsOf(unknownKeys);
    }
  }

  @Test
  void refusedRequestsMoveToAnotherReplica() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode local = cluster.getNode(0);
      FakeNode remote = cluster.getNode(1);
      local.probeReply = "-LOADING catching up\r\n";
      local.handler = command -> command.replyError("UNAVAILABLE not serving");
      remote.handler = command -> command.replyCommitted(2);
      assertThat(client.set("key", "value", LONG_DEADLINE).version()).isEqualTo(2);
      remote.handler = command -> command.replyValue("remote", 2);
      assertThat(client.get("key", LONG_DEADLINE).getValueAsString()).isEqualTo("remote");

      local.handler = command -> command.replyValue("local", 2);
      local.probeReply = "+READY\r\n";
      waitUntil(() -> "local".equals(client.get("key", LONG_DEADLINE).getValueAsString()));
    }
  }

  @Test
  void loadingNodeGetsNoRequests() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      FakeNode local = cluster.getNode(0);
      local.probeReply = "-LOADING catching up\r\n";
      local.handler = command -> command.replyCommitted(1);
      cluster.getNode(1).handler = command -> command.replyCommitted(2);
      CurrantClient client = cluster.connectClient();
      assertThat(client.set("key", "value", LONG_DEADLINE).version()).isEqualTo(2);
    }
  }

  @Test
  void nodeOfAnotherClusterGetsNoRequests() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      FakeNode local = cluster.getNode(0);
      local.clusterId = "other";
      local.handler = command -> command.replyError("ERR the token belongs to another cluster");
      cluster.getNode(1).handler = command -> command.replyCommitted(2);
      CurrantClient client = cluster.connectClient();

      assertThat(client.set("key", "value", LONG_DEADLINE).version()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DEADLINE the deadline passed before the request was read",
        "BUSY the request waited for over half its deadline"
      })
  void readFailsOverIfANodeTakesAStopOfTheClientsClockForQueueing(String error) throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      cluster.getNode(0).handler = command -> command.replyError(error);
      cluster.getNode(1).handler = command -> command.replyValue("remote", 2);
      CurrantClient client = cluster.connectClient(cluster.createConfig().setHedgeBudgetRatio(0));

      assertThat(client.get("key", LONG_DEADLINE).getVersion()).isEqualTo(2);
    }
  }

  @Test
  void idleClientConnectsToAnAddedReadReplica() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode readReplica = cluster.addReadReplica();
      cluster.topologyVersion = 2;

      waitUntil(() -> client.getStatistics().openConnectionCount() == 2);
      assertThat(readReplica.getAcceptedCount()).isPositive();
    }
  }

  @Test
  void nodeWithoutHealthCommandGetsReadsButNoWrites() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      cluster.getNode(0).probeReply = "-ERR unknown command 'HEALTH'\r\n";
      cluster.getNode(0).handler = command -> command.replyValue("value", 1);
      CurrantClient client = cluster.connectClient();
      assertThat(client.get("key", LONG_DEADLINE).getVersion()).isEqualTo(1);
      assertThatThrownBy(
              () ->
                  client.set(
                      "key", "value", RequestOptions.DEFAULT.withDeadline(Duration.ofMillis(50))))
          .isInstanceOf(CurrantException.UnavailableException.class)
          .hasMessageContaining("no voter has recently reported the shard's clock");
    }
  }

  @Test
  void degradedNodeGetsRequestsOnlyWhileNoReplicaIsReady() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      CurrantClient client = cluster.connectClient(cluster.createConfig().setHedgeBudgetRatio(0));
      FakeNode local = cluster.getNode(0);
      FakeNode remote = cluster.getNode(1);
      remote.handler = command -> command.replyValue("remote", 2);
      CompletableFuture<ReadResult> read = client.getAsync("key", LONG_DEADLINE);
      local.takeCommand();
      local.probeReply = "+DEGRADED\r\n";
      assertThat(read.get().getValueAsString()).isEqualTo("remote");

      local.handler = command -> command.replyValue("local", 2);
      remote.probeReply = "+DEGRADED\r\n";
      waitUntil(() -> "local".equals(client.get("key", LONG_DEADLINE).getValueAsString()));
    }
  }

  @Test
  void refusedBatchItemsAreReadAgain() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      CompletableFuture<BatchResult> batch = client.getBatchAsync(List.of("a", "b"), LONG_DEADLINE);
      node.takeCommand().replyItems(1, encodeItem("A", 1), "-UNAVAILABLE not serving\r\n");
      node.takeCommand().replyItems(2, "-BUSY overloaded\r\n", encodeItem("B", 2));
      assertThat(batch.get().getResult(0).getValueAsString()).isEqualTo("A");
      assertThat(batch.get().getResult(1).getValueAsString()).isEqualTo("B");
    }
  }

  @Test
  void malformedReplyFailsOnlyTheConnection() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      CompletableFuture<ReadResult> read = client.getAsync("key", LONG_DEADLINE);
      node.takeCommand().replyRaw("*1\r\n:1\r\n");
      node.takeCommand().replyValue("value", 1);
      assertThat(read.get().getValueAsString()).isEqualTo("value");
    }
  }

  @Test
  void findsReplacedNodeThroughTopology() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode replacement = new FakeNode(cluster, 0);
      replacement.handler = command -> command.replyValue("replacement", 1);
      cluster.nodes.set(0, replacement).close();
      assertThat(client.get("key", LONG_DEADLINE).getValueAsString()).isEqualTo("replacement");
    }
  }

  @Test
  void namesEachReplicaWhenNoneIsReachable() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      node.close();
      waitUntil(() -> client.getStatistics().openConnectionCount() == 0);
      assertThatThrownBy(
              () ->
                  client.set(
                      "key", "value", RequestOptions.DEFAULT.withDeadline(Duration.ofMillis(50))))
          .isInstanceOf(CurrantException.UnavailableException.class)
          .hasMessageContaining("r0s0 is not connected");
    }
  }
}
