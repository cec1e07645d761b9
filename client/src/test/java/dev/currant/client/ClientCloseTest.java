package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.awaitErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.FakeNode.Command;
import dev.currant.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class ClientCloseTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster(1, 1);
  private final FakeNode node = cluster.getNode(0);
  private final CurrantClient client = cluster.connectClient();

  ClientCloseTest() throws Exception {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sentWriteGetsUnknownOnlyAfterItsBeforeClock(boolean losesConnection) throws Exception {
    CompletableFuture<WriteResult> write =
        client.setAsync("key", "value", RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(4)));
    CompletableFuture<Long> failureClock =
        write.handle((result, error) -> FakeNode.getShardClock());
    Command command = node.takeCommand();
    if (losesConnection) {
      int acceptedCount = node.getAcceptedCount();
      node.dropConnections();
      FakeCluster.waitUntil(() -> node.getAcceptedCount() > acceptedCount);
    }
    client.close();

    assertThat(awaitErrorCode(write)).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(failureClock.get()).isGreaterThan(Long.parseLong(command.getOption("BEFORE")));
  }

  @Test
  void sentWriteFailsWithoutTheCommonPoolOrARunningCallbackExecutor() throws Exception {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new ThreadPoolExecutor.CallerRunsPolicy());
    CurrantClient executorClient =
        cluster.connectClient(cluster.createConfig().setCallbackExecutor(executor));
    CompletableFuture<Thread> completingThread =
        executorClient
            .setAsync("key", "value", RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(4)))
            .handle((result, error) -> Thread.currentThread());
    node.takeCommand();
    executor.shutdown();
    executorClient.close();

    assertThat(completingThread.get(30, TimeUnit.SECONDS).getName()).startsWith("currant-client-");
  }

  @Test
  void callsCompleteOnAnExecutorThatRefusesLifecycleMethods() throws Exception {
    ExecutorService executor =
        new ScheduledThreadPoolExecutor(1, task -> new Thread(task, "managed")) {
          @Override
          public void execute(Runnable task) {
            getThreadFactory().newThread(task).start();
          }

          @Override
          public boolean isShutdown() {
            throw new IllegalStateException("lifecycle operation not supported");
          }
        };
    CurrantClient executorClient =
        cluster.connectClient(cluster.createConfig().setCallbackExecutor(executor));
    CompletableFuture<Thread> completingThread =
        executorClient
            .getAsync("key", LONG_DEADLINE)
            .handle((result, error) -> Thread.currentThread());
    node.takeCommand();
    executorClient.close();

    assertThat(completingThread.get(30, TimeUnit.SECONDS).getName()).isEqualTo("managed");
  }

  @Test
  void actionOfAnExpiredWriteCannotBlockTheExpiryOfOthers() throws Exception {
    CompletableFuture<WriteResult> laterWrite = client.setAsync("key", "a", LONG_DEADLINE);
    CompletableFuture<WriteResult> action =
        client
            .setAsync("other", "b", RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(4)))
            .handle((result, error) -> laterWrite.join());
    node.takeCommand();
    node.takeCommand();
    client.close();

    assertThat(action)
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void closeAndOtherCallsDoNotWaitForTheExpiryOfASentWrite() throws Exception {
    CompletableFuture<WriteResult> write = client.setAsync("key", "value", LONG_DEADLINE);
    CompletableFuture<ReadResult> read = client.getAsync("key", LONG_DEADLINE);
    node.takeCommand();
    node.takeCommand();
    client.close();

    assertThat(read).isCompletedExceptionally();
    assertThat(write).isNotDone();
  }
}
