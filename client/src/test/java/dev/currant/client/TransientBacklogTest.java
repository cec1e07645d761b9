package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.internal.connection.SendWindow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransientBacklogTest {
  private static final String VALUE = "v".repeat(16 << 10);
  private static final int WRITES_PER_WINDOW = (int) (SendWindow.MIN_BYTES / VALUE.length());
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(16));

  @Test
  void newCallWaitsBehindABacklogThatDrainsInTime() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      FakeNode node = cluster.getNode(0);
      CurrantClient client = cluster.connectClient();
      node.handler =
          command -> {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            command.replyCommitted(1);
          };
      // 150 writes take over a sixteenth of the deadline in OPTIONS.
      sendWrites(client, 8 * WRITES_PER_WINDOW, LONG_DEADLINE).get(150).join();
      CompletableFuture<WriteResult> lateWrite = client.setAsync("late", "v", OPTIONS);
      node.handler = command -> command.replyCommitted(1);
      assertThat(lateWrite.join().version()).isEqualTo(1);
    }
  }

  @Test
  void slowClientThreadDoesNotBlameTheNode() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      FakeNode node = cluster.getNode(0);
      node.handler = command -> command.replyValue("v".repeat(4000), 1);
      CurrantClient client =
          cluster.connectClient(cluster.createConfig().setCallbackExecutor(Runnable::run));
      // The callbacks slow the I/O thread for just over a quarter of the deadline in OPTIONS.
      long slowUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(4_500);
      Runnable callback =
          () -> {
            if (System.nanoTime() - slowUntilNanos < 0
                && Thread.currentThread().getName().startsWith("currant-client-io")) {
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
            }
          };
      List<CompletableFuture<Void>> reads =
          IntStream.range(0, 5_000)
              .mapToObj(
                  index -> client.getAsync("k".repeat(1000) + index, OPTIONS).thenRun(callback))
              .toList();
      reads.forEach(CompletableFuture::join);
    }
  }

  private static List<CompletableFuture<WriteResult>> sendWrites(
      CurrantClient client, int writeCount, RequestOptions options) {
    return IntStream.range(0, writeCount)
        .mapToObj(index -> client.setAsync("key" + index, VALUE, options))
        .toList();
  }
}
