package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A node sees a stop of its own clock as a rise of {@code CLOCK}, and its sender's as a fall. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class StoppedClockForwardingTest {
  private static final long EPOCH_OFFSET_NANOS =
      TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) - System.nanoTime();

  @AutoClose private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, List.of("a", "b", "c"), 2, Map.of()).startAllNodes();
  }

  @Test
  void forwardedReadAsksAPeerAfterBothNodesLostTime() throws Exception {
    String key = cluster.findKey("forwarded", 0);
    try (TestClient client = cluster.connectTo("c1")) {
      TestCluster.waitUntil("reads are local", () -> readPath(client, key, 0).equals("watermark"));

      for (int lostMinutes = 1; lostMinutes <= 20; lostMinutes++) {
        assertThat(readPath(client, key, lostMinutes)).isEqualTo("quorum");
      }
    }
  }

  @Test
  void probesShowThatTheSendersClockStopped() throws Exception {
    String key = cluster.findKey("probed", 0);
    try (TestClient sender = cluster.connectTo("c0")) {
      readPath(sender, key, 0);
      assertThat(sender.getText("CGET", key, "CLOCK", formatClock(-2))).startsWith("-DEADLINE");

      sender.runCommand("HEALTH", "test");
      sender.runCommand("HEALTH", "test");

      readPath(sender, key, -2);
      String before = Long.toString(Long.MAX_VALUE - 1);
      assertThat(
              sender.runCommand(
                  "CSET",
                  key,
                  "v",
                  "DEADLINE",
                  "20000",
                  "CLOCK",
                  formatClock(-2),
                  "BEFORE",
                  before))
          .isInstanceOf(List.class);
      assertThat(sender.getText("CSET", key, "v", "CLOCK", formatClock(-4)))
          .startsWith("-UNAVAILABLE");
    }
  }

  private static Object readPath(TestClient client, String key, int offsetMinutes)
      throws Exception {
    return client
        .getList(
            "CGET",
            key,
            "CONFIDENCE",
            "1",
            "DEADLINE",
            "20000",
            "CLOCK",
            formatClock(offsetMinutes))
        .get(3);
  }

  private static String formatClock(int offsetMinutes) {
    return Long.toString(
        System.nanoTime() + EPOCH_OFFSET_NANOS + TimeUnit.MINUTES.toNanos(offsetMinutes));
  }
}
