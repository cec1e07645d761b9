package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.awaitErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.FakeNode.Command;
import dev.currant.client.internal.connection.SendWindow;
import dev.currant.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private static final String VALUE = "v".repeat(16 << 10);
  private static final int WRITES_PER_WINDOW = (int) (SendWindow.MIN_BYTES / VALUE.length());

  @Test
  void unansweredRequestsTakeNoRoomInTheWindow() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      List<CompletableFuture<WriteResult>> writes =
          sendWrites(client, 10 * WRITES_PER_WINDOW, LONG_DEADLINE);
      List<Command> commands = new ArrayList<>();
      while (commands.size() < writes.size()) {
        commands.add(cluster.getNode(0).takeCommand());
      }
      commands.forEach(command -> command.replyCommitted(1));
      assertThat(writes).allSatisfy(write -> assertThat(write.join().version()).isEqualTo(1));
    }
  }

  @Test
  void writesBeyondASlowNodesRateAreRefusedWithoutBeingSent() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      FakeNode node = cluster.getNode(0);
      Set<String> receivedKeys = ConcurrentHashMap.newKeySet();
      node.handler =
          command -> {
            receivedKeys.add(command.getKey());
            command.replyCommitted(1);
          };
      CurrantClient client = cluster.connectClient();
      // The node now confirms at most one window in 100 ms, so it would need 4 s for all writes.
      node.probeDelayMillis = 100;
      RequestOptions options = RequestOptions.DEFAULT.withDeadline(Duration.ofSeconds(4));
      List<CompletableFuture<WriteResult>> writes =
          sendWrites(client, 40 * WRITES_PER_WINDOW, options);
      Set<String> committedKeys = new HashSet<>();
      for (int index = 0; index < writes.size(); index++) {
        if (writes.get(index).handle((result, failure) -> failure == null).get()) {
          committedKeys.add("key" + index);
        } else {
          assertThat(awaitErrorCode(writes.get(index))).isEqualTo(ErrorCode.BUSY);
        }
      }
      assertThat(committedKeys).hasSizeBetween(1, writes.size() - 1).isEqualTo(receivedKeys);
    }
  }

  private static List<CompletableFuture<WriteResult>> sendWrites(
      CurrantClient client, int writeCount, RequestOptions options) {
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int index = 0; index < writeCount; index++) {
      writes.add(client.setAsync("key" + index, VALUE, options));
    }
    return writes;
  }
}
