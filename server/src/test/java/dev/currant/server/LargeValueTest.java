package dev.currant.server;

import static dev.currant.server.TestClient.castList;
import static dev.currant.server.TestClient.encodeCommand;
import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.currant.server.io.IoThread;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests for far more 1 MiB values than the row cache and {@code client_memory_mb} hold. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class LargeValueTest {
  private static final String VALUE = "v".repeat(1 << 20);
  private static final String QUORUM_READ = "CGET large QUORUM DEADLINE 60000";

  private TestCluster cluster;
  private TestClient client;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    Map<String, String> settings = Map.of("client_memory_mb", "64", "io_threads", "1");
    cluster = new TestCluster(directory, List.of("a"), 1, settings).startAllNodes();
    client = cluster.connectTo("a0");
    writeValue("large");
  }

  @AfterAll
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void waitingReadsGetTheirValuesAsFastAsTheClientReads() throws Exception {
    client.sendText(encodeLine("TAG 1 " + QUORUM_READ).repeat(200));
    for (int index = 0; index < 200; index++) {
      assertThat(VALUE.equals(castList(castList(client.readReply()).get(1)).getFirst())).isTrue();
    }
    client.sendText(encodeLine(QUORUM_READ).repeat(200));
    for (int index = 0; index < 200; index++) {
      assertThat(VALUE.equals(castList(client.readReply()).getFirst())).isTrue();
    }
  }

  @Test
  void valuesOfAClosedConnectionAreNotCopied() throws Exception {
    long startBytes = getAllocatedBytes();
    String idleRequestBytes = client.getInfo().get("client_request_bytes");
    try (TestClient closing = cluster.connectTo("a0")) {
      closing.sendText(encodeLine("TAG 1 " + QUORUM_READ).repeat(500));
      closing.readLine();
    }
    waitUntil(
        "the requests end",
        () -> client.getInfo().get("client_request_bytes").equals(idleRequestBytes));
    assertThat(getAllocatedBytes() - startBytes).isLessThan(100L * VALUE.length());
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET large", "HGET large field", "HGET hash missing", "HLEN hash"})
  void pipelinesThatReadLargeRowsTakeTurns(String command, @TempDir Path directory)
      throws Exception {
    Map<String, String> settings = Map.of("io_threads", "1", "slow_log_threshold_ms", "0");
    try (TestCluster logging =
            new TestCluster(directory, List.of("a"), 1, settings).startAllNodes();
        TestClient first = logging.connectTo("a0");
        TestClient second = logging.connectTo("a0")) {
      first.getList("CSET", "large", VALUE, "DEADLINE", "60000");
      first.getList("CUPDATE", "4", "HSET", "hash", "f", VALUE.substring(5), "DEADLINE", "60000");
      second.runCommand("SLOWLOG", "RESET");
      // Sent on the I/O thread, so that its next poll reports both sockets.
      Callable<Boolean> sendPipelines =
          () -> {
            first.sendText(encodeLine(command).repeat(3));
            second.sendText(encodeLine(command).repeat(3));
            return true;
          };
      getEventLoop(logging).submit(sendPipelines).get();
      first.readReplies(3);
      second.readReplies(3);
      List<Object> addresses =
          first.getList("SLOWLOG", "GET", "6").stream()
              .map(entry -> castList(entry).get(4))
              .toList();
      assertThat(Set.copyOf(addresses.subList(3, 6))).hasSize(2);
    }
  }

  @Test
  void lateValueFollowsEarlierCommandsAndPrecedesLaterOnes() throws Exception {
    StringBuilder pipeline = new StringBuilder();
    for (int index = 0; index < 60; index++) {
      String key = "ordered" + index % 3;
      pipeline.append(encodeCommand("CSET", key, createValue(index), "DEADLINE", "60000"));
      Stream.of("EXISTS ", "GET ", "MGET large ", "DEL ", "GET ")
          .forEach(name -> pipeline.append(encodeLine(name + key)));
    }
    client.sendText(pipeline);
    for (int index = 0; index < 60; index++) {
      assertThat(client.readReplies(6))
          .endsWith(1L, createValue(index), List.of(VALUE, createValue(index)), 1L, null);
    }
  }

  @Test
  void existsAndDeleteHoldNoValues() throws Exception {
    List<String> keys = IntStream.range(0, 80).mapToObj(index -> "key" + index).toList();
    for (String key : keys) {
      writeValue(key);
    }
    Stream<String> names = Stream.of("EXISTS ", "DEL ", "EXISTS ");
    client.sendText(
        String.join("", names.map(name -> encodeLine(name + String.join(" ", keys))).toList()));
    assertThat(client.readReplies(3)).containsExactly(80L, 80L, 0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " QUORUM DEADLINE 60000"})
  void replyLimitAppliesToTheEncodedFieldsOfHashes(String options) throws Exception {
    StringBuilder fields = new StringBuilder();
    for (int index = 0; index < 100_000; index++) {
      fields.append("\6%06d\1x".formatted(index));
    }
    client.getList("CSET", "wide", fields.toString(), "ATTRIBUTES", "hash", "DEADLINE", "60000");
    client.sendText(encodeLine("CMGET 19" + " wide".repeat(19) + options));
    assertThat(client.readLine()).matches("-ERR reply exceeds the limit.*|-BUSY .*for the reply");
  }

  @Test
  void multiGetCopiesNoHash() throws Exception {
    client.getList("CUPDATE", "4", "HSET", "hash", "f", VALUE.substring(5), "DEADLINE", "60000");
    long startBytes = getCopiedBytes();

    assertThat(client.getList("MGET", "hash", "hash")).containsExactly(null, null);

    assertThat(getCopiedBytes() - startBytes).isLessThan(VALUE.length());
  }

  private long getCopiedBytes() throws Exception {
    IoThread thread = cluster.getNode("a0").getIoThreads().getFirst();
    return thread.getEventLoop().submit(thread.getWriter()::getTotalBulkBytes).get();
  }

  private void writeValue(String key) throws IOException {
    client.getList("CSET", key, VALUE, "DEADLINE", "60000");
  }

  private long getAllocatedBytes() throws Exception {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    return getEventLoop(cluster).submit(threads::getCurrentThreadAllocatedBytes).get();
  }

  private static EventLoop getEventLoop(TestCluster cluster) {
    return cluster.getNode("a0").getIoThreads().getFirst().getEventLoop();
  }

  private static String createValue(int index) {
    return (index + ",").repeat(1000);
  }

  private static String encodeLine(String line) {
    return encodeCommand(line.split(" ", -1));
  }
}
