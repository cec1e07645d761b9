package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.FakeNode.Command;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class CancellationTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster(1, 1);
  private final FakeNode node = cluster.getNode(0);
  private final CurrantClient client = cluster.connectClient();

  CancellationTest() throws Exception {}

  @Test
  void cancelledUnsentWriteDoesNotHideAnAbandonedOne() throws Exception {
    var unusedFirst =
        client.setAsync("key", "first", RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(4)));
    Command abandoned = node.takeCommand();
    runOnIoThread(() -> client.setAsync("key", "second", LONG_DEADLINE).cancel(false));
    runOnIoThread(() -> {});
    node.dropConnections();
    FakeCluster.waitUntil(() -> node.getAcceptedCount() > 2);

    var unusedThird = client.setAsync("key", "third", LONG_DEADLINE);

    assertThat(node.takeCommand().getOption("AFTER")).isEqualTo(abandoned.getOption("BEFORE"));
  }

  @Test
  void sessionGetsTheTokenOfACancelledWrite() throws Exception {
    CompletableFuture<WriteResult> write = client.setAsync("key", "first", LONG_DEADLINE);
    Command command = node.takeCommand();
    write.cancel(false);
    command.replyCommitted(100);
    runOnIoThread(() -> {});

    assertThat(client.exportToken()).isEqualTo(FakeCluster.formatToken(100));
  }

  /** A future can be cancelled at any instant, so no later read of the arrays is safe. */
  @Test
  void callsDoNotReadTheCallersArraysAfterTheyReturn() throws Exception {
    runOnIoThread(
        () -> {
          byte[] key = "key".getBytes(UTF_8);
          byte[] value = "value".getBytes(UTF_8);
          byte[][] keys = {key};
          var unusedSet = client.setAsync(key, value, LONG_DEADLINE);
          var unusedDelete = client.deleteAsync(key, LONG_DEADLINE);
          var unusedGet = client.getAsync(key, LONG_DEADLINE);
          var unusedBatch = client.getBatchAsync(keys, LONG_DEADLINE);
          Arrays.fill(key, (byte) 'x');
          Arrays.fill(value, (byte) 'x');
          Arrays.fill(keys, value);
        });

    assertThat(node.takeCommand().arguments).startsWith("CSET", "key", "value");
    assertThat(node.takeCommand().arguments).startsWith("CDEL", "key");
    assertThat(node.takeCommand().arguments).startsWith("CGET", "key");
    assertThat(node.takeCommand().arguments).startsWith("CMGET", "1", "key");
  }

  /** The client sends nothing while {@code action} runs. */
  private void runOnIoThread(Runnable action) throws Exception {
    Semaphore finished = new Semaphore(0);
    var unused =
        client.getAsync("marker", LONG_DEADLINE).thenRun(action).thenRun(finished::release);
    node.takeCommand().replyValue("value", 1);
    finished.acquire();
  }
}
