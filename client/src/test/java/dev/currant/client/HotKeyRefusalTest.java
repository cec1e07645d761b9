package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.FakeNode.Command;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
final class HotKeyRefusalTest {
  private static final int WRITE_COUNT = 40_000;

  /** Compares CPU times, which do not depend on the machine's load. */
  @Test
  void refusedWritesOfOneKeyCostAboutAsMuchAsThoseOfDistinctKeys() throws Exception {
    long distinctKeysNanos = measureIoThreadCpuNanos(WRITE_COUNT);
    assertThat(measureIoThreadCpuNanos(1)).isLessThan(5 * distinctKeysNanos);
  }

  /** The node refuses every write but the last, and answers no repeated one. */
  private static long measureIoThreadCpuNanos(int keyCount) throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      CompletableFuture<Thread> ioThread =
          client.getAsync("marker", LONG_DEADLINE).thenApply(result -> Thread.currentThread());
      node.takeCommand().replyValue("value", 1);
      RequestOptions options = RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(60));
      for (int index = 0; index < WRITE_COUNT; index++) {
        var unused = client.setAsync("key" + index % keyCount, "value", options);
      }
      List<Command> commands = new ArrayList<>();
      while (commands.size() < WRITE_COUNT) {
        commands.add(node.takeCommand());
      }
      commands.subList(0, WRITE_COUNT - 1).forEach(command -> command.replyError("UNAVAILABLE"));

      // The first read follows the refusals, and the timeout of the second their retry timers.
      node.handler =
          command -> {
            if (command.getKey().equals("marker")) {
              command.replyValue("value", 1);
            }
          };
      client.get("marker", options);
      assertThatThrownBy(() -> client.get("other", options.withDeadline(Duration.ofMillis(100))))
          .isInstanceOf(CurrantException.class);
      return ManagementFactory.getThreadMXBean().getThreadCpuTime(ioThread.get().getId());
    }
  }
}
