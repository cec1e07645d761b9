package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.awaitErrorCode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.currant.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class CallbackExecutorTest {
  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newSingleThreadExecutor();

  @AutoClose private final FakeCluster cluster = new FakeCluster(1, 1);
  private final FakeNode node = cluster.getNode(0);

  CallbackExecutorTest() throws Exception {}

  @Test
  void blockingCallsEndWhileTheyOccupyEveryThreadOfTheExecutor() throws Exception {
    CurrantClient client =
        cluster.connectClient(cluster.createConfig().setCallbackExecutor(executor));
    var task =
        executor.submit(
            () -> {
              client.set("key", "value", LONG_DEADLINE);
              client.getBatchAsync(List.of("key"), LONG_DEADLINE).get();
              client.getAsync("key", LONG_DEADLINE).orTimeout(1, TimeUnit.HOURS).join();
              try (BulkWriter writer = client.createBulkWriter((index, key, value, error) -> {})) {
                writer.deleteRow(new byte[1]);
              }
              return awaitErrorCode(client.getAsync("unanswered", LONG_DEADLINE));
            });

    node.takeCommand().replyCommitted(1);
    node.takeCommand().replyItems(1, FakeNode.encodeItem("value", 1));
    node.takeCommand().replyValue("value", 1);
    node.takeCommand().replyError("ERR scripted");
    node.takeCommand();
    client.close();

    assertThat(task.get()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  /** An expected failure of bug 54: the wait should end, since the client is closed. */
  @Test
  void knownIssueWaitForDerivedFutureOnTheOnlyThreadNeverEnds() throws Exception {
    CurrantClient client =
        cluster.connectClient(cluster.createConfig().setCallbackExecutor(executor));
    CountDownLatch closed = new CountDownLatch(1);

    var task =
        executor.submit(
            () -> {
              var derived = CompletableFuture.allOf(client.getAsync("key", LONG_DEADLINE));
              closed.await();
              return derived.get(200, TimeUnit.MILLISECONDS);
            });
    node.takeCommand().replyValue("value", 1);
    client.close();
    closed.countDown();

    assertThatThrownBy(task::get).hasCauseInstanceOf(TimeoutException.class);
  }

  @Test
  void getWithTimeoutOnAnIoThreadThrows() throws Exception {
    CurrantClient client = cluster.connectClient();
    CompletableFuture<Throwable> nested =
        client
            .getAsync("outer", LONG_DEADLINE)
            .thenApply(
                result -> catchThrowable(() -> client.getAsync("inner").get(5, TimeUnit.SECONDS)));
    node.takeCommand().replyValue("value", 1);

    // A thread that waits in get may run the action itself.
    FakeCluster.waitUntil(nested::isDone);
    assertThat(nested.get()).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void joinOnAnIoThreadThrows() throws Exception {
    CurrantClient client = cluster.connectClient();
    CompletableFuture<ReadResult> nested =
        client
            .getAsync("outer", LONG_DEADLINE)
            .thenApply(result -> client.getAsync("inner").orTimeout(5, TimeUnit.SECONDS).join());
    node.takeCommand().replyValue("value", 1);

    assertThatThrownBy(nested::get).hasCauseInstanceOf(IllegalStateException.class);
  }
}
