package dev.currant.server;

import static dev.currant.server.TestClient.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands whose outcome depends on an earlier, slow command of their pipeline. */
final class PipelineEdgeTest {
  private static final String LARGE_VALUE = "v".repeat(1 << 20);

  @TempDir Path directory;

  @Test
  void valueTakenFromAnEarlierReadCountsTowardTheReplyLimit() throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a", "b", "c"), 1, Map.of()).startAllNodes();
        TestClient writer = cluster.connectTo("a0");
        TestClient reader = cluster.connectTo("c0")) {
      writer.getList("CSET", "key", "short", "DEADLINE", "20000");
      reader.getList("CGET", "key", "QUORUM", "DEADLINE", "20000");
      CompletableFuture<Void> pauseEnd = new CompletableFuture<>();
      CompletableFuture<Void> pauseStart = new CompletableFuture<>();
      cluster
          .getNode("c0")
          .getSupervisor()
          .getReplicaThread()
          .execute(
              () -> {
                pauseStart.complete(null);
                pauseEnd.join();
              });
      try {
        // Otherwise the thread may take the quorum read first.
        pauseStart.join();
        reader.sendCommand("CGET", "key", "QUORUM", "DEADLINE", "20000");
        reader.sendText(encodeRepeatedRead(40) + encodeCommand("TAG", "1", "ECHO", "executed"));
        reader.readReply();
        writer.getList("CSET", "key", LARGE_VALUE, "DEADLINE", "20000");
      } finally {
        pauseEnd.complete(null);
      }

      assertThat(TestClient.castList(reader.readReply()).getFirst().equals(LARGE_VALUE)).isTrue();
      assertThat(reader.readReply().toString().length()).isLessThan(33 << 20);
    }
  }

  @Test
  void immediateHalfCloseDropsNoWriteBehindASlowCommand() throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes();
        TestClient writer = cluster.connectTo("a0")) {
      writer.getList("CSET", "key", LARGE_VALUE, "DEADLINE", "20000");
      writer.runCommand("GET", "key");
      String pipeline = encodeRepeatedRead(30) + encodeCommand("SET", "other", "value");
      for (int attemptIndex = 0; attemptIndex < 10; attemptIndex++) {
        try (TestClient client = cluster.connectTo("a0")) {
          long startNanos = System.nanoTime();
          client.sendText(pipeline);
          client.shutDownOutput();
          boolean isImmediate = System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(5);

          Object reply = client.readReplies(2).getLast();

          assertThat(isImmediate && reply.toString().contains("closed the connection"))
              .as("%s", reply)
              .isFalse();
        }
      }
    }
  }

  private static String encodeRepeatedRead(int keyCount) {
    return encodeCommand(
        Stream.of(
                List.of("CMGET", "" + keyCount),
                Collections.nCopies(keyCount, "key"),
                List.of("CONFIDENCE", "0", "DEADLINE", "20000"))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }
}
