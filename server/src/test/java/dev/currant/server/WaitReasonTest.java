package dev.currant.server;

import static dev.currant.server.TestClient.castList;
import static dev.currant.server.TestClient.encodeCommand;
import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The slow log, {@code INFO} and {@code CEXPLAIN} name the key and the reason of a wait. */
final class WaitReasonTest {
  @Test
  void readsNameTheirWaitForAWriteAndForSilentPeers(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(
                directory,
                List.of("a", "b", "c"),
                1,
                Map.of("slow_log_threshold_ms", "0", "hold_margin_ms", "100"));
        TestClient writer = cluster.startAllNodes().connectTo("a0");
        TestClient reader = cluster.connectTo("a0")) {
      AtomicInteger writeCount = new AtomicInteger();
      waitUntil(
          "a page waits for its key that was just written",
          () -> {
            String value = "v" + writeCount.incrementAndGet();
            writer.sendCommand("SET", "sale", value);
            // A connection that has seen the new row cannot return the previous one instead.
            List<Object> item = List.of();
            for (int count = 0; count < 1000 && !item.contains(value); count++) {
              item = reader.getList("CGET", "sale", "CONFIDENCE", "0");
            }
            List<Object> explanation = reader.getList("CEXPLAIN", "sale");
            reader.runCommand("MGET", "first", "sale", "last");
            writer.readReply();
            String reason = (String) explanation.get(explanation.lastIndexOf("wait") + 1);
            return reason.matches("due_time|hold")
                && hasEntry(reader, "MGET .*for " + reason + ": sale\\)")
                && hasWaitingKey(reader, reason, "sale");
          });

      cluster.stopNode("b0");
      cluster.stopNode("c0");
      waitUntil(
          "a read fails for lack of watermarks",
          () ->
              String.valueOf(
                          reader.runCommand(
                              "CGET", "first", "CONFIDENCE", "1", "LOCAL", "DEADLINE", "50"))
                      .startsWith("-DEADLINE")
                  && hasEntry(reader, "CGET first \\(waited \\d{5,} us for watermark: first\\)")
                  && hasWaitingKey(reader, "watermark", "first"));
      assertThat(reader.getList("CEXPLAIN", "first", "CONFIDENCE", "1"))
          .containsSequence("wait", "watermark");
    }
  }

  @Test
  void commandsNameTheirWaitForOtherNodesAndEarlierCommands(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 2, Map.of("slow_log_threshold_ms", "0"));
        TestClient client = cluster.startAllNodes().connectTo("a0")) {
      String localKey = cluster.findKey("local", 0);
      String remoteKey = cluster.findKey("remote", 1);
      waitUntil(
          "each command has logged its wait",
          () -> {
            client.runCommand("SET", localKey, "v");
            client.sendText(
                encodeCommand("SET", remoteKey, "v")
                    + encodeCommand("GET", remoteKey)
                    + encodeCommand("CGET", localKey, "QUORUM"));
            client.readReplies(3);
            return hasEntry(client, "SET .*for replication: " + localKey + "\\)")
                && hasEntry(client, "SET .*for forwarding: " + remoteKey + "\\)")
                && hasEntry(client, "GET .*for earlier_command: " + remoteKey + "\\)")
                && hasEntry(client, "CGET .*for earlier_reply\\)");
          });
    }
  }

  private static boolean hasEntry(TestClient client, String pattern) throws IOException {
    return client.getList("SLOWLOG", "GET", "10").stream()
        .map(entry -> castList(castList(entry).get(3)))
        .map(words -> words.stream().map(String::valueOf).collect(Collectors.joining(" ")))
        .anyMatch(text -> text.matches(pattern));
  }

  private static boolean hasWaitingKey(TestClient client, String reasonPattern, String key)
      throws IOException {
    return client.getInfo().values().stream()
        .anyMatch(
            value ->
                value.matches("ms_per_second=[\\d.]+,reason=" + reasonPattern + ",key=" + key));
  }
}
