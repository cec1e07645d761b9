package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.estimator.ErrorBudget;
import dev.currant.core.estimator.Estimator;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.replica.ReplicaSupervisor;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only answers that a client receives may move stale estimates out of the window. */
final class BatchErrorBudgetTest {
  private static final int SMALL_ITEM_COUNT = 2048;

  /** The fewest answers that {@code INFO} shows. So small a batch causes no backpressure. */
  private static final int BLOCK_ITEM_COUNT = 512;

  @Test
  void batchPastTheReplyLimitRenewsNoErrorBudget(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of("hold_tokenless_reads", "false"));
        TestClient client = cluster.startAllNodes().connectTo("a0")) {
      client.getList("CSET", "small", "v", "DEADLINE", "20000");
      client.getList("CSET", "large", "v".repeat(1 << 20), "DEADLINE", "20000");
      client.getList("CMGET", "2", "small", "large", "DEADLINE", "20000");

      assertThat(client.runCommand(createBatch(33))).asString().contains("exceeds the limit");
      assertThat(client.getInfo()).containsEntry("audit_counted_reads", "0");

      TestCluster.waitUntil(
          "a delivered batch is counted",
          () -> {
            client.getList(createBatch(0));
            return !client.getInfo().get("audit_counted_reads").equals("0");
          });
    }
  }

  @Test
  void failedForwardedMgetRenewsNoErrorBudget(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 2, Map.of("hold_tokenless_reads", "false"));
        TestClient owner = cluster.startAllNodes().connectTo("a0");
        TestClient forwarder = cluster.connectTo("a1")) {
      String key = cluster.findKey("large", 0);
      owner.getList("CSET", key, "v".repeat(1 << 19), "DEADLINE", "20000");
      String[] command =
          Stream.concat(Stream.of("MGET"), Collections.nCopies(65, key).stream())
              .toArray(String[]::new);

      for (int index = 0; index < 24; index++) {
        assertThat(forwarder.getText(command)).startsWith("-");
      }

      assertThat(owner.getInfo()).containsEntry("audit_counted_reads", "0");
      TestCluster.waitUntil(
          "a direct GET is counted",
          () -> {
            for (int index = 0; index < 256; index++) {
              owner.runCommand("GET", cluster.findKey("small", 0));
            }
            return !owner.getInfo().get("audit_counted_reads").equals("0");
          });
    }
  }

  @Test
  void forwardedAnswerThatNoClientReadsRenewsNoErrorBudget(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 2, Map.of("hold_tokenless_reads", "false"));
        TestClient owner = cluster.startAllNodes().connectTo("a0")) {
      String key = cluster.findKey("small", 0);

      TestCluster.waitUntil(
          "the forwarded reads are answered",
          () -> {
            for (int index = 0; index < 64; index++) {
              try (TestClient closing = cluster.connectTo("a1")) {
                closing.runCommand("PING");
                closing.sendCommand("GET", key);
              }
            }
            return countAnswers(owner) >= SMALL_ITEM_COUNT;
          });

      assertThat(owner.getInfo()).containsEntry("audit_counted_reads", "0");
    }
  }

  @Test
  void replyToAClosedConnectionRenewsNoErrorBudget(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of("hold_tokenless_reads", "false"));
        TestClient client = cluster.startAllNodes().connectTo("a0")) {
      client.getList("CSET", "small", "v", "DEADLINE", "20000");
      CompletableFuture<Void> stallStart = new CompletableFuture<>();
      CompletableFuture<Void> stallEnd = new CompletableFuture<>();
      try {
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
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort("a0"));
            TestClient closing = new TestClient(socket)) {
          socket.setSoLinger(true, 0);
          closing.runCommand("CLIENT", "SETNAME", "closing");
          // The reads wait for the write of their key.
          closing.sendCommand("CSET", "small", "v", "DEADLINE", "20000");
          closing.sendCommand(createBatch(0));
          TestCluster.waitUntil(
              "the batch waits",
              () ->
                  client
                      .getText("CLIENT", "LIST")
                      .matches("(?s).*name=closing[^\n]*tot-net-in=\\d{5}.*"));
        }
        TestCluster.waitUntil(
            "the node sees the reset",
            () -> !client.getText("CLIENT", "LIST").contains("name=closing"));
      } finally {
        stallEnd.complete(null);
      }

      TestCluster.waitUntil(
          "the batch is answered", () -> countAnswers(client) >= SMALL_ITEM_COUNT);
      assertThat(client.getInfo()).containsEntry("audit_counted_reads", "0");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingBatchRenewsErrorBudgetOnlyWithoutANewStaleEstimate(
      boolean findsStaleEstimate, @TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of("hold_tokenless_reads", "false"));
        TestClient client = cluster.startAllNodes().connectTo("a0")) {
      ReplicaSupervisor supervisor = cluster.getNode("a0").getSupervisor();
      // A stale estimate from before the batch must not discard its answers.
      injectStaleEstimate(supervisor);
      CompletableFuture<Void> stallEnd = stallReplica(supervisor);
      try {
        // The reads wait for the write of their key, whether it succeeds or is refused.
        client.sendCommand("CSET", "small", "v", "LOCAL", "DEADLINE", "20000");
        client.sendText(
            "CMGET %d%s DEADLINE 20000\r\n"
                .formatted(BLOCK_ITEM_COUNT, " small".repeat(BLOCK_ITEM_COUNT)));
        assertThat(client.runCommand("TAG", "1", "ECHO", "executed"))
            .isEqualTo(List.of("1", "executed"));
        if (findsStaleEstimate) {
          injectStaleEstimate(supervisor);
        }
      } finally {
        stallEnd.complete(null);
      }

      assertThat(TestClient.castList(client.readReplies(2).getLast())).isNotEmpty();
      assertThat(client.getInfo())
          .containsEntry(
              "audit_counted_reads", Integer.toString(findsStaleEstimate ? 0 : BLOCK_ITEM_COUNT));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unparsedBatchRenewsErrorBudgetOnlyWithoutANewStaleEstimate(
      boolean findsStaleEstimate, @TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of("hold_tokenless_reads", "false"));
        TestClient client = cluster.startAllNodes().connectTo("a0");
        TestClient observer = cluster.connectTo("a0")) {
      ReplicaSupervisor supervisor = cluster.getNode("a0").getSupervisor();
      String batch =
          "CMGET %d%s DEADLINE 20000\r\n"
              .formatted(SMALL_ITEM_COUNT, " small".repeat(SMALL_ITEM_COUNT));
      String pipeline = "CSET small v LOCAL DEADLINE 20000\r\n" + batch + batch;
      CompletableFuture<Void> stallEnd = stallReplica(supervisor);
      try {
        client.sendText(pipeline);
        TestCluster.waitUntil(
            "the first batch fills the pipeline window",
            () ->
                String.valueOf(observer.runCommand("CLIENT", "LIST"))
                    .contains("qbuf=" + batch.length()));
        if (findsStaleEstimate) {
          injectStaleEstimate(supervisor);
        }
      } finally {
        stallEnd.complete(null);
      }

      assertThat(TestClient.castList(client.readReplies(3).getLast())).isNotEmpty();
      assertThat(client.getInfo())
          .containsEntry(
              "audit_counted_reads",
              Integer.toString(findsStaleEstimate ? 0 : 2 * SMALL_ITEM_COUNT));
    }
  }

  /** Each replica counts only its own stale estimates, from 0. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchFromBeforeAReopeningRenewsNoErrorBudget(boolean isParsed, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 2, Map.of("hold_tokenless_reads", "false"));
        TestClient client = cluster.startAllNodes().connectTo("a0");
        TestClient observer = cluster.connectTo("a0")) {
      ReplicaSupervisor supervisor = cluster.getNode("a0").getSupervisor();
      String forwardedKey = cluster.findKey("forwarded", 1);
      TestCluster.waitUntil(
          "a0 forwards", () -> client.getText("SET", forwardedKey, "v").equals("OK"));
      // INFO waits for the forwarded write, and the batch for INFO. A large value between them
      // fills
      // the pipeline window.
      String pipeline =
          TestClient.encodeCommand("CSET", forwardedKey, "v", "DEADLINE", "60000")
              + TestClient.encodeCommand("INFO")
              + TestClient.encodeCommand("SET", forwardedKey, "v".repeat(isParsed ? 1 : 1 << 20));
      String batch =
          "CMGET %d%s DEADLINE 60000\r\n"
              .formatted(
                  BLOCK_ITEM_COUNT, (" " + cluster.findKey("small", 0)).repeat(BLOCK_ITEM_COUNT));
      CompletableFuture<Void> stallEnd = stallReplica(cluster.getNode("a1").getSupervisor());
      try {
        client.runCommand("PING");
        client.sendText(pipeline + batch);
        TestCluster.waitUntil(
            "the pipeline waits",
            () -> observer.getText("CLIENT", "LIST").contains(isParsed ? "cmd=cmget" : "cmd=set"));
        if (!isParsed) {
          injectStaleEstimate(supervisor);
        }
        ReplicaInstance failed = supervisor.getInstance();
        failed.executor().execute(failed.replica()::stopReplica);
        TestCluster.waitUntil(
            "the replica is retired", () -> !failed.equals(supervisor.getInstance()));
        TestCluster.waitUntil("a0 serves", () -> observer.getText("PING").equals("PONG"));
        if (isParsed) {
          injectStaleEstimate(supervisor);
        }
      } finally {
        stallEnd.complete(null);
      }
      assertThat(TestClient.castList(client.readReplies(4).getLast())).isNotEmpty();

      assertThat(countAnswers(client)).isGreaterThanOrEqualTo(BLOCK_ITEM_COUNT);
      assertThat(client.getInfo()).containsEntry("audit_counted_reads", "0");
    }
  }

  /** Blocks the replica thread until the returned future is completed. */
  private static CompletableFuture<Void> stallReplica(ReplicaSupervisor supervisor) {
    CompletableFuture<Void> stallStart = new CompletableFuture<>();
    CompletableFuture<Void> stallEnd = new CompletableFuture<>();
    supervisor
        .getReplicaThread()
        .execute(
            () -> {
              stallStart.complete(null);
              stallEnd.join();
            });
    stallStart.join();
    return stallEnd;
  }

  /** Uses reflection, since a real estimate is stale only if it loses a race with a write. */
  private static void injectStaleEstimate(ReplicaSupervisor supervisor) throws Exception {
    Object parts = readField(supervisor.getInstance().replica(), "parts");
    ErrorBudget budget = ((Estimator) readField(parts, "estimator")).getErrorBudget();
    budget.settleEstimate(0.999, /* stale= */ true);
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  private static long countAnswers(TestClient client) throws IOException {
    Map<String, String> info = client.getInfo();
    return Stream.of("reads_watermark", "reads_quorum")
        .map(info::get)
        .mapToLong(Long::parseLong)
        .sum();
  }

  private static String[] createBatch(int largeItemCount) {
    List<String> command =
        new ArrayList<>(List.of("CMGET", Integer.toString(SMALL_ITEM_COUNT + largeItemCount)));
    command.addAll(Collections.nCopies(SMALL_ITEM_COUNT, "small"));
    command.addAll(Collections.nCopies(largeItemCount, "large"));
    command.addAll(List.of("DEADLINE", "20000"));
    return command.toArray(String[]::new);
  }
}
