package dev.currant.server;

import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.ErrorDetails;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueuedWriteTest {
  private static final int CLIENT_TIMEOUT_MILLIS = 50;

  /** With a tick of the kernel's clock, such a pause can make a half-close look like a timeout. */
  private static final long MIN_PAUSE_NANOS = 10_000_000;

  @Test
  void pipelineThatEndsWithQuitAndAHalfCloseKeepsItsWrites(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster =
        new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes()) {
      AtomicLong longestPauseNanos = measurePauses(cluster);
      int successCount = 0;
      for (int attemptIndex = 0; attemptIndex < 200 && successCount < 10; attemptIndex++) {
        try (TestClient client = cluster.connectTo("a0")) {
          longestPauseNanos.set(0);
          client.runCommand("PING");
          Thread.sleep(CLIENT_TIMEOUT_MILLIS);
          long sendNanos = System.nanoTime();
          // Each SET waits for the GET before it.
          client.sendText("SET key value\r\nGET key\r\n".repeat(20) + "QUIT\r\n");
          client.shutDownOutput();
          longestPauseNanos.accumulateAndGet(System.nanoTime() - sendNanos, Math::max);
          List<String> errors =
              client.readReplies(41).stream()
                  .map(String::valueOf)
                  .filter(reply -> reply.startsWith("-"))
                  .toList();
          // Lets the timers record a pause that has just ended.
          for (var thread : cluster.getNode("a0").getIoThreads()) {
            thread.getEventLoop().schedule(() -> {}, 2, TimeUnit.MILLISECONDS).get();
          }
          if (errors.isEmpty()) {
            successCount++;
          } else if (longestPauseNanos.get() < MIN_PAUSE_NANOS) {
            assertThat(errors).noneMatch(error -> error.contains(ErrorDetails.ABANDONED_WRITE));
          }
        }
      }
      assertThat(successCount).as("pipelines without an error").isEqualTo(10);
    }
  }

  /** Returns the longest interval in which an I/O thread of a0 did not run its timer. */
  private static AtomicLong measurePauses(TestCluster cluster) {
    AtomicLong longestPauseNanos = new AtomicLong();
    for (var thread : cluster.getNode("a0").getIoThreads()) {
      AtomicLong lastRunNanos = new AtomicLong(System.nanoTime());
      Runnable timer =
          () -> {
            long nowNanos = System.nanoTime();
            longestPauseNanos.accumulateAndGet(
                nowNanos - lastRunNanos.getAndSet(nowNanos), Math::max);
          };
      var _ = thread.getEventLoop().scheduleWithFixedDelay(timer, 0, 1, TimeUnit.MILLISECONDS);
    }
    return longestPauseNanos;
  }

  /** On a busy host, the stall may be so long that the replica refuses the write in any case. */
  @ParameterizedTest
  @CsvSource({
    "a0, false, ''",
    "a0, true, ''",
    "a1, false, ''",
    "a1, true, ''",
    "a0, false, QUIT",
    "a1, false, QUIT",
    "a0, false, GET other",
    "a1, false, GET other"
  })
  void writeThatWaitsInTheReplicaIsDroppedOnceItsClientHasClosed(
      String nodeId, boolean resetsConnection, String lastCommand, @TempDir Path directory)
      throws Exception {
    assertWriteIsDropped(
        nodeId,
        resetsConnection,
        directory,
        (client, key) -> sendTimedOutWrite(client, key, "abandoned", lastCommand));
  }

  @Test
  void quitThatBackpressureLeavesUnexecutedKeepsNoTimedOutWrite(@TempDir Path directory)
      throws Exception {
    assertWriteIsDropped(
        "a0",
        false,
        directory,
        (client, key) -> sendTimedOutWrite(client, key, "x".repeat(600_000), "QUIT"));
  }

  @Test
  void writeOfAForwarderThatEndsDirectlyAfterItIsDropped(@TempDir Path directory) throws Exception {
    assertWriteIsDropped(
        "a0",
        false,
        directory,
        (client, key) ->
            client.sendCommand(
                "CSET",
                key,
                "abandoned",
                "WRITEID",
                "1",
                "BEFORE",
                Long.toString(Long.MAX_VALUE / 2)));
  }

  private static void sendTimedOutWrite(
      TestClient client, String key, String value, String lastCommand) throws Exception {
    client.sendCommand("SET", key, value);
    Thread.sleep(CLIENT_TIMEOUT_MILLIS);
    if (!lastCommand.isEmpty()) {
      client.sendCommand(lastCommand.split(" ", -1));
    }
  }

  private interface WriteSender {
    void sendWrite(TestClient client, String key) throws Exception;
  }

  /** Runs {@code sender} and closes its connection while the replica thread of a0 is stalled. */
  private static void assertWriteIsDropped(
      String nodeId, boolean resetsConnection, Path directory, WriteSender sender)
      throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 2, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo(nodeId)) {
      String key = cluster.findKey("key", 0);
      CompletableFuture<Void> stallStart = new CompletableFuture<>();
      CompletableFuture<Void> stallEnd = new CompletableFuture<>();
      try {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(nodeId));
            TestClient timedOut = new TestClient(socket)) {
          socket.setSoLinger(resetsConnection, 0);
          waitUntil("a0 writes", () -> timedOut.getText("SET", key, "before").equals("OK"));
          cluster
              .getNode("a0")
              .getSupervisor()
              .getReplicaThread()
              .execute(
                  () -> {
                    stallStart.complete(null);
                    stallEnd.join();
                  });
          stallStart.join();
          sender.sendWrite(timedOut, key);
        }
        awaitCancellation(cluster, nodeId, client, key);
      } finally {
        stallEnd.complete(null);
      }

      String laterKey = cluster.findKey("later", 0);
      waitUntil("a0 writes again", () -> client.getText("SET", laterKey, "v").equals("OK"));
      waitUntil("a0 reads", () -> !client.getText("GET", key).startsWith("-"));
      assertThat(client.getText("GET", key)).isEqualTo("before");
    }
  }

  /** Each round passes the I/O threads of {@code nodeId}, its router and its link to a0. */
  private static void awaitCancellation(
      TestCluster cluster, String nodeId, TestClient client, String key) throws Exception {
    for (int round = 0; round < 5; round++) {
      for (var thread : cluster.getNode(nodeId).getIoThreads()) {
        thread.getEventLoop().submit(() -> {}).get();
      }
      client.runCommand("CGET", key, "CONFIDENCE", "0", "DEADLINE", "300");
      Thread.sleep(2);
    }
  }
}
