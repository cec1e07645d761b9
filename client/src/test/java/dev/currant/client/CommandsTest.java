package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.awaitErrorCode;
import static dev.currant.client.FakeCluster.formatToken;
import static dev.currant.client.FakeNode.encodeItem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.FakeNode.Command;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Limits;
import dev.currant.protocol.ReadPath;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CommandsTest {

  @Test
  void sendsOptionsAndDecodesResults() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      CompletableFuture<ReadResult> read =
          client.getAsync("key", LONG_DEADLINE.withConfidence(1e-7).withQuorum(true));
      Command command = node.takeCommand();
      assertThat(command.arguments).startsWith("CGET", "key").contains("QUORUM", "LOCAL");
      assertThat(command.getOption("CONFIDENCE")).isEqualTo("0.00000010");
      assertThat(Long.parseLong(command.getOption("DEADLINE"))).isBetween(1L, 30_000L);
      assertThat(Long.parseLong(command.getOption("CLOCK")) / 1_000_000)
          .isBetween(System.currentTimeMillis() - 60_000, System.currentTimeMillis() + 60_000);
      command.replyValue("a\r\nb", 42);
      assertThat(read.get().getValueAsString()).isEqualTo("a\r\nb");
      assertThat(read.get().getVersion()).isEqualTo(42);
      assertThat(read.get().getConfidence()).isEqualTo(0.9995);
      assertThat(read.get().getPath()).isEqualTo(ReadPath.ESTIMATE);

      CompletableFuture<WriteResult> delete =
          client.deleteAsync("key", LONG_DEADLINE.withQuorum(true));
      command = node.takeCommand();
      assertThat(command.arguments)
          .startsWith("CDEL", "key")
          .doesNotContain("QUORUM", "CONFIDENCE");
      command.replyCommitted(43);
      assertThat(delete.get().version()).isEqualTo(43);
    }
  }

  @Test
  void throwsTypedErrorsFromBlockingCalls() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      node.handler = command -> command.replyError(command.getKey() + " detail");
      assertThatThrownBy(() -> client.get("DEADLINE", LONG_DEADLINE))
          .isInstanceOf(CurrantException.DeadlineException.class)
          .hasMessage("DEADLINE detail");
      assertThatThrownBy(() -> client.get("BUSY", LONG_DEADLINE))
          .isInstanceOf(CurrantException.BusyException.class);
      assertThatThrownBy(() -> client.set("UNKNOWN", "v", LONG_DEADLINE))
          .isInstanceOf(CurrantException.UnknownOutcomeException.class);
      assertThatThrownBy(() -> client.get("OTHER", LONG_DEADLINE))
          .isInstanceOf(CurrantException.InvalidRequestException.class);
    }
  }

  @Test
  void refusesOversizedInputWithoutSendingIt() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      assertThatThrownBy(() -> client.get(new byte[Limits.MAX_KEY_BYTES + 1]))
          .hasMessageContaining("key has 1025 bytes");
      assertThatThrownBy(() -> client.set(new byte[1], new byte[Limits.MAX_VALUE_BYTES + 1]))
          .hasMessageContaining("value has 1048577 bytes");
      assertThatThrownBy(() -> client.getBatch(new byte[Limits.MAX_KEYS_PER_COMMAND + 1][1]))
          .hasMessageContaining("batch has 10001 keys");
      assertThat(client.getBatch(List.of()).getItemCount()).isZero();
      assertThat(node.commands).isEmpty();
    }
  }

  @Test
  void splitsBatchByShardAndKeepsItemErrors() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 2)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      // Keys b and f are in shard 0, a and d in shard 1.
      CompletableFuture<BatchResult> future =
          client.getBatchAsync(List.of("a", "b", "x".repeat(2000), "d", "f"), LONG_DEADLINE);
      for (Command command : List.of(node.takeCommand(), node.takeCommand())) {
        if (command.arguments.contains("a")) {
          assertThat(command.arguments).startsWith("CMGET", "2", "a", "d");
          command.replyItems(1, encodeItem("A", 1), "-DEADLINE late\r\n");
        } else {
          assertThat(command.arguments).startsWith("CMGET", "2", "b", "f");
          command.replyItems(1, encodeItem(null, 0), encodeItem("F", 2));
        }
      }
      BatchResult batch = future.get();
      assertThat(batch.getResult(0).getValueAsString()).isEqualTo("A");
      assertThat(batch.getResult(1).getValue()).isNull();
      assertThat(batch.getError(2).getCode()).isEqualTo(ErrorCode.ERR);
      assertThat(batch.getError(3).getCode()).isEqualTo(ErrorCode.DEADLINE);
      assertThat(batch.getResult(4).getValueAsString()).isEqualTo("F");
    }
  }

  @Test
  void lateRepliesNeverReachOtherCalls() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      CompletableFuture<ReadResult> cancelled = client.getAsync("cancelled", LONG_DEADLINE);
      Command cancelledCommand = node.takeCommand();
      cancelled.cancel(false);
      CompletableFuture<ReadResult> expired = client.getAsync("expired");
      Command expiredCommand = node.takeCommand();
      assertThat(awaitErrorCode(expired)).isEqualTo(ErrorCode.DEADLINE);

      CompletableFuture<ReadResult> current = client.getAsync("current", LONG_DEADLINE);
      Command currentCommand = node.takeCommand();
      cancelledCommand.replyValue("cancelled", 8);
      expiredCommand.replyValue("expired", 9);
      currentCommand.replyValue("current", 3);
      assertThat(current.get().getValueAsString()).isEqualTo("current");
      assertThat(client.exportToken()).isEqualTo(formatToken(3));
    }
  }

  @Test
  void matchesRepliesForConcurrentCallersAt333Shards() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 333)) {
      CurrantClient client = cluster.connectClient(cluster.createConfig().setIoThreadCount(2));
      cluster.getNode(0).handler = command -> command.replyValue(command.getKey(), 1);
      List<CompletableFuture<ReadResult>> reads =
          IntStream.range(0, 20_000)
              .parallel()
              .mapToObj(index -> client.getAsync("key" + index, LONG_DEADLINE))
              .toList();
      for (int index = 0; index < reads.size(); index++) {
        assertThat(reads.get(index).get().getValueAsString()).isEqualTo("key" + index);
      }
      assertThat(client.exportToken()).isEqualTo(formatToken(1));
    }
  }

  @Test
  void transfersValuesLargerThanTheSocketBuffers() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      Map<String, String> rows = new ConcurrentHashMap<>();
      node.handler =
          command -> {
            if (rows.putIfAbsent(command.getKey(), command.arguments.get(2)) == null) {
              command.replyCommitted(1);
            } else {
              command.replyValue(rows.get(command.getKey()), 1);
            }
          };
      List<String> keys = IntStream.range(10, 30).mapToObj(Integer::toString).toList();
      keys.stream()
          .map(key -> client.setAsync(key, key.repeat(500_000), LONG_DEADLINE))
          .toList()
          .forEach(CompletableFuture::join);
      for (String key : keys) {
        assertThat(client.get(key, LONG_DEADLINE).getValueAsString())
            .isEqualTo(key.repeat(500_000));
      }
    }
  }

  @Test
  void failsWithBusyPastTheInFlightLimit() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client =
          cluster.connectClient(cluster.createConfig().setMaxInFlightRequests(1));
      CompletableFuture<ReadResult> first = client.getAsync("first", LONG_DEADLINE);
      assertThat(awaitErrorCode(client.getAsync("second"))).isEqualTo(ErrorCode.BUSY);
      cluster.getNode(0).takeCommand().replyValue("1", 1);
      first.get();
      cluster.getNode(0).handler = command -> command.replyValue("3", 1);
      assertThat(client.get("third", LONG_DEADLINE).getValueAsString()).isEqualTo("3");
    }
  }

  @Test
  void closeFailsOutstandingCallsAndEndsThreads() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      CompletableFuture<ReadResult> read = client.getAsync("key", LONG_DEADLINE);
      CompletableFuture<WriteResult> write = client.setAsync("key", "value", LONG_DEADLINE);
      node.takeCommand();
      node.takeCommand();
      client.close();
      // An expiry thread ends only after it has completed the sent writes.
      assertThat(FakeCluster.listClientThreads())
          .allMatch(thread -> thread.getName().equals("currant-client-expiry"));
      assertThat(awaitErrorCode(read)).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(awaitErrorCode(write)).isEqualTo(ErrorCode.UNKNOWN);
      assertThat(awaitErrorCode(client.setAsync("key", "value"))).isEqualTo(ErrorCode.UNAVAILABLE);
      FakeCluster.waitUntil(() -> FakeCluster.listClientThreads().isEmpty());
    }
  }

  @Test
  void refusesBlockingCallOnIoThread() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      CompletableFuture<ReadResult> nested =
          client.getAsync("outer", LONG_DEADLINE).thenApply(result -> client.get("inner"));
      node.takeCommand().replyValue("value", 1);
      assertThatThrownBy(nested::join).hasCauseInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void callbackExecutorAllowsBlockingActions() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      ExecutorService executor = Executors.newFixedThreadPool(2);
      CurrantClient client =
          cluster.connectClient(cluster.createConfig().setCallbackExecutor(executor));
      CompletableFuture<ReadResult> nested =
          client
              .getAsync("outer", LONG_DEADLINE)
              .thenApply(result -> client.get("inner", LONG_DEADLINE));
      cluster.getNode(0).takeCommand().replyValue("outer", 1);
      cluster.getNode(0).takeCommand().replyValue("inner", 1);
      assertThat(nested.get().getValueAsString()).isEqualTo("inner");
      executor.shutdown();
    }
  }

  @Test
  void authenticatesEveryConnection() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      cluster.password = "secret";
      assertThatThrownBy(() -> cluster.connectClient(cluster.createConfig().setPassword("wrong")))
          .isInstanceOf(CurrantException.AuthenticationException.class);
      CurrantClient client = cluster.connectClient(cluster.createConfig().setPassword("secret"));
      cluster.getNode(0).handler = command -> command.replyCommitted(5);
      assertThat(client.set("key", "value", LONG_DEADLINE).version()).isEqualTo(5);
    }
  }

  @Test
  void leavesFirstOfManySeedsTimeToAnswer() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      ClientConfig.Builder config = cluster.createConfig();
      // An equal share of the timeout would be 0.2 ms. These seeds refuse, and are never tried.
      String refusingSeed;
      try (FakeCluster closedCluster = new FakeCluster(1, 1)) {
        refusingSeed = "127.0.0.1:" + closedCluster.getNode(0).getPort();
      }
      for (int index = 0; index < 100_000; index++) {
        config.addSeed(refusingSeed);
      }
      assertThat(cluster.connectClient(config).getStatistics().openConnectionCount()).isEqualTo(1);
    }
  }

  @Test
  void skipsUnreachableSeedAndTakesRegionOfNextSeed() throws Exception {
    try (FakeCluster cluster = new FakeCluster(2, 1)) {
      cluster.getNode(0).close();
      String deadSeed = "127.0.0.1:" + cluster.getNode(0).getPort();
      assertThatThrownBy(() -> CurrantClient.connect(deadSeed))
          .isInstanceOf(CurrantException.UnavailableException.class)
          .hasMessageContaining(deadSeed);
      try (CurrantClient client =
          CurrantClient.connect(deadSeed, " 127.0.0.1:" + cluster.getNode(1).getPort() + " ")) {
        assertThat(client.getRegion()).isEqualTo("r1");
      }
      assertThatThrownBy(() -> CurrantClient.connect("host:70000"))
          .hasMessageContaining("host:70000");
    }
  }
}
