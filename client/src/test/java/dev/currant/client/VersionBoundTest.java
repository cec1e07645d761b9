package dev.currant.client;

import static dev.currant.client.FakeNode.encodeArray;
import static dev.currant.client.FakeNode.encodeBulk;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class VersionBoundTest {
  private final Set<Socket> scanningSockets = ConcurrentHashMap.newKeySet();

  private void answerOneScanPerConnection(FakeNode.Command command) {
    if (!scanningSockets.add(command.socket)) {
      command.replyError("BUSY requests in progress have reached client_memory_mb");
      return;
    }
    Runnable reply =
        () -> {
          scanningSockets.remove(command.socket);
          command.replyRaw(
              encodeArray(
                  encodeBulk("0"), encodeArray(), encodeBulk(FakeCluster.formatToken(800))));
        };
    CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS).execute(reply);
  }

  @Test
  void boundsOfManySlotRangesNeedTheMemoryOfOneScanPerShard() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 2)) {
      cluster.rangesPerShard = 16;
      cluster.getNode(0).handler = this::answerOneScanPerConnection;

      assertThat(cluster.connectClient().fetchVersionBounds(FakeCluster.LONG_DEADLINE).values())
          .hasSize(32)
          .allMatch(bound -> bound >= 800);
    }
  }

  @Test
  void generationsComeFromEveryShard() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 3)) {
      AtomicInteger replyCount = new AtomicInteger();
      cluster.getNode(0).handler =
          command ->
              command.replyRaw(
                  FakeNode.encodeBulk(command.arguments.get(0) + replyCount.getAndIncrement()));

      assertThat(cluster.connectClient().fetchShardGenerations(FakeCluster.LONG_DEADLINE))
          .containsExactlyInAnyOrder("GENERATION0", "GENERATION1", "GENERATION2");
    }
  }
}
