package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeferredReplyTest {
  private static final int HOLD_MILLIS = 40;

  /** In some rounds the write completes just after the last read, so only a timer can send it. */
  @Test
  void writeReplyArrivesWheneverReadsStop(@TempDir Path directory) throws Exception {
    Map<String, String> settings = Map.of("hold_margin_ms", Integer.toString(HOLD_MILLIS));
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a", "b", "c"), 1, settings).startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      for (int readMillis = HOLD_MILLIS - 10; readMillis < HOLD_MILLIS + 15; readMillis++) {
        client.sendCommand("TAG", "7", "SET", "key", "value");
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(readMillis);
        Object reply = "PONG";
        while (reply.equals("PONG") && System.nanoTime() < endNanos) {
          reply = client.runCommand("ECHO", "PONG");
        }
        assertThat(List.of(reply, client.readReply()))
            .containsExactlyInAnyOrder("PONG", List.of("7", "OK"));
      }
    }
  }
}
