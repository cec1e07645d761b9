package dev.currant.server;

import static dev.currant.server.TestClient.encodeCommand;
import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.replica.ReplicaInstance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node refuses writes after a stall, so no other test may take the cores from these. */
@Tag("exclusive")
final class OverloadTest {
  private static final long BUFFER_BUDGET_BYTES = 32 << 20;

  @TempDir Path directory;

  @Test
  void clientsThatNeverReadCannotExhaustMemory() throws Exception {
    List<TestClient> nonReaders = new ArrayList<>();
    try (TestCluster cluster = startNode(Map.of("client_memory_mb", "64"));
        TestClient client = cluster.connectTo("a0")) {
      String value = "v".repeat(10_000);
      assertThat(client.runCommand("SET", "large", value)).isEqualTo("OK");
      String pipeline = encodeCommand("GET", "large").repeat(500);
      // Together they request 5 GB.
      for (int index = 0; index < 1000; index++) {
        nonReaders.add(cluster.connectTo("a0"));
        nonReaders.getLast().sendText(pipeline);
        if (index % 20 == 0) {
          assertThat(client.runCommand("GET", "large")).isEqualTo(value);
          assertThat(client.runCommand("SET", "small", "v")).isEqualTo("OK");
          assertThat(getNumber(client, "client_buffer_bytes"))
              .isLessThan(BUFFER_BUDGET_BYTES + (1 << 20));
        }
      }
      waitUntil("clients are evicted", () -> getNumber(client, "evicted_clients") > 0);
      closeClients(nonReaders);
      waitUntil("all memory is released", () -> getNumber(client, "client_buffer_bytes") == 0);
    } finally {
      closeClients(nonReaders);
    }
  }

  @Test
  void pipelineLargerThanAllQueuesIsSlowedAndNotRefused() throws Exception {
    int pairCount = 40_000;
    try (TestCluster cluster = startNode(Map.of("client_memory_mb", "64"));
        TestClient client = cluster.connectTo("a0")) {
      StringBuilder pipeline = new StringBuilder();
      for (int index = 0; index < pairCount; index++) {
        pipeline.append(encodeCommand("SET", "key" + index, "v".repeat(500) + index));
        pipeline.append(encodeCommand("GET", "key" + index));
      }
      FutureTask<Boolean> sending =
          new FutureTask<>(
              () -> {
                client.sendText(pipeline);
                return true;
              });
      Thread.ofPlatform().start(sending);
      for (int index = 0; index < pairCount; index++) {
        assertThat(client.readReplies(2)).isEqualTo(List.of("OK", "v".repeat(500) + index));
      }
      assertThat(sending.get()).isTrue();
    }
  }

  @Test
  void writeOverloadRefusesOnlyTheConnectionThatCausesIt() throws Exception {
    CompletableFuture<Boolean> pauseStart = new CompletableFuture<>();
    CompletableFuture<Boolean> pauseEnd = new CompletableFuture<>();
    try (TestCluster cluster = startNode(Map.of("client_memory_mb", "512"));
        TestClient busyClient = cluster.connectTo("a0");
        TestClient otherClient = cluster.connectTo("a0")) {
      cluster
          .getNode("a0")
          .getSupervisor()
          .getReplicaThread()
          .execute(
              () -> {
                pauseStart.complete(true);
                pauseEnd.join();
              });
      pauseStart.join();
      try {
        String value = "v".repeat(1 << 20);
        ReplicaInstance instance = cluster.getNode("a0").getSupervisor().getInstance();
        // After a pause of 0.5 s, only writes with LOCAL still fill the queue of this replica.
        waitUntil("the replica reports the pause", instance.replica()::isResuming);
        while (!instance.replica().isOverloadedByWrites()) {
          busyClient.sendCommand("TAG", "1", "CSET", "key", value, "DEADLINE", "60000", "LOCAL");
          // PING would get LOADING once the paused replica counts as unready.
          busyClient.sendCommand("ECHO", "end");
          while (!busyClient.readReply().equals("end")) {
            // A stall of the I/O thread has refused the write.
          }
        }

        assertThat(busyClient.getList("TAG", "2", "CSET", "key", "v").get(1))
            .isEqualTo("-BUSY too many writes are in progress");
        otherClient.sendCommand("TAG", "3", "CSET", "other", "v", "DEADLINE", "60000");
        otherClient.sendCommand("TAG", "4", "CSET", "other", "v", "DEADLINE", "60000", "LOCAL");
        assertThat(otherClient.runCommand("PING").toString()).doesNotContain("BUSY");
      } finally {
        pauseEnd.complete(true);
      }
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void clientThatSendsItsWholePipelineBeforeReadingNeverDeadlocks() throws Exception {
    try (TestCluster cluster = startNode(Map.of("client_memory_mb", "192"));
        TestClient client = cluster.connectTo("a0")) {
      String key = "k".repeat(1000);
      String value = "v".repeat(10_000);
      assertThat(client.runCommand("SET", key, value)).isEqualTo("OK");
      // 24 MiB of replies pause the connection, and as much input is buffered.
      client.sendText(encodeCommand("GET", key).repeat(18_000));
      for (int index = 0; index < 18_000; index++) {
        assertThat(client.readReply()).isEqualTo(value);
      }

      client.sendText(encodeCommand("GET", key).repeat(80_000));
      Object reply = value;
      while (reply.equals(value)) {
        reply = client.readReply();
      }
      assertThat((String) reply).startsWith("-ERR the pipeline").contains("client_memory_mb");
    }
  }

  @Test
  void untaggedWritesPastTheReplicasCapacityWaitInsteadOfFailing() throws Exception {
    List<TestClient> writers = new ArrayList<>();
    try (TestCluster cluster = startNode(Map.of("client_memory_mb", "1024"))) {
      String command = encodeCommand("CSET", "key", "v".repeat(1 << 20), "DEADLINE", "60000");
      // 96 MiB become complete at once, and a replica admits 64.
      for (int index = 0; index < 96; index++) {
        writers.add(cluster.connectTo("a0"));
        writers.getLast().sendText(command.substring(0, command.length() - 1));
      }
      for (TestClient writer : writers) {
        writer.sendText("\n");
      }
      for (TestClient writer : writers) {
        assertThat(writer.readReply()).isInstanceOf(List.class);
      }
    } finally {
      closeClients(writers);
    }
  }

  @Test
  void oversizedReplyAndExcessConnectionAreRefused() throws Exception {
    try (TestCluster cluster = startNode(Map.of("max_connections", "2"));
        TestClient client = cluster.connectTo("a0")) {
      client.runCommand("SET", "large", "v".repeat(100_000));
      List<String> command = new ArrayList<>(Collections.nCopies(400, "large"));
      command.addFirst("MGET");
      assertThat(client.getText(command.toArray(String[]::new))).startsWith("-ERR reply exceeds");
      waitUntil("one client remains", () -> getNumber(client, "connected_clients") == 1);
      try (TestClient second = cluster.connectTo("a0")) {
        assertThat(second.getText("PING")).isEqualTo("PONG");
        try (TestClient third = cluster.connectTo("a0")) {
          assertThat(third.readReply()).isEqualTo("-BUSY max_connections is 2");
        }
      }
    }
  }

  @Test
  void halfClosedClientReceivesRepliesThatFillTheSocket() throws Exception {
    try (TestCluster cluster = startNode(Map.of());
        TestClient client = cluster.connectTo("a0")) {
      String value = "v".repeat(1 << 20);
      client.sendText(encodeCommand("SET", "large", value) + "GET large\r\n".repeat(20));
      client.shutDownOutput();
      assertThat(client.readReply()).isEqualTo("OK");
      assertThat(client.readReplies(20).stream().filter(value::equals).count()).isEqualTo(20);
    }
  }

  private TestCluster startNode(Map<String, String> settings) throws Exception {
    return new TestCluster(directory, List.of("a"), 1, settings).startAllNodes();
  }

  @Test
  void socketsServedTogetherGetTheirOwnRepliesThroughIoUring() throws Exception {
    checkConcurrentSockets("true");
  }

  @Test
  void socketsServedTogetherGetTheirOwnRepliesWithoutIoUring() throws Exception {
    checkConcurrentSockets("false");
  }

  /** Mixes split commands, replies that fill a socket, and closed sockets into one poll. */
  private void checkConcurrentSockets(String ioUring) throws Exception {
    List<TestClient> clients = new ArrayList<>();
    List<String> values = new ArrayList<>();
    Random random = new Random(1);
    try (TestCluster cluster = startNode(Map.of("io_uring", ioUring, "io_threads", "1"))) {
      for (int index = 0; index < 80; index++) {
        clients.add(cluster.connectTo("a0"));
        values.add((index + ",").repeat(index % 8 == 0 ? 10_000 : 1 + index));
        assertThat(clients.getLast().runCommand("SET", "key" + index, values.getLast()))
            .isEqualTo("OK");
      }
      for (int round = 0; round < 30; round++) {
        int replyCount = round % 10 == 9 ? 100 : 1 + round % 3;
        List<String> remainders = new ArrayList<>();
        for (int index = 0; index < clients.size(); index++) {
          String commands = encodeCommand("GET", "key" + index).repeat(replyCount);
          int split = random.nextInt(commands.length());
          clients.get(index).sendText(commands.substring(0, split));
          remainders.add(commands.substring(split));
        }
        try (TestClient abandoned = cluster.connectTo("a0")) {
          assertThat(abandoned.runCommand("PING")).isEqualTo("PONG");
          abandoned.sendText(encodeCommand("GET", "key0").repeat(50));
        }
        for (int index = 0; index < clients.size(); index++) {
          clients.get(index).sendText(remainders.get(index));
        }
        for (int index = 0; index < clients.size(); index++) {
          assertThat(clients.get(index).readReplies(replyCount)).containsOnly(values.get(index));
        }
      }
      waitUntil(
          "all memory is released",
          () -> getNumber(clients.getFirst(), "client_buffer_bytes") == 0);
    } finally {
      closeClients(clients);
    }
  }

  private static long getNumber(TestClient client, String infoField) throws IOException {
    return Long.parseLong(client.getInfo().get(infoField));
  }

  private static void closeClients(List<TestClient> clients) throws IOException {
    for (TestClient client : clients) {
      client.close();
    }
  }
}
