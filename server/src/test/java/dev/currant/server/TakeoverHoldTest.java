package dev.currant.server;

import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bug 279: the voter may not notice a takeover, so that returns only settled rows. */
final class TakeoverHoldTest {
  private static final Duration HOLD = Duration.ofMillis(300);

  @Test
  void takeoverWaitsForTheHoldWithoutHoldTokenlessReads(@TempDir Path directory) throws Exception {
    Map<String, String> settings =
        Map.of("hold_tokenless_reads", "false", "hold_margin_ms", Long.toString(HOLD.toMillis()));
    try (TestCluster cluster = new TestCluster(directory, List.of("a", "b", "c"), 1, settings)) {
      String readReplicaId = cluster.addReadReplica("c0");
      cluster.startAllNodes().startNode(readReplicaId);
      try (TestClient writer = cluster.connectTo("a0");
          TestClient reader = cluster.connectTo(readReplicaId)) {
        waitUntil("the read replica is ready", () -> reader.getText("PING").equals("PONG"));
        cluster.stopNode("c0");
        waitUntil("a takeover succeeds", () -> reader.runCommand("CGET", "key") instanceof List);
        long startNanos = System.nanoTime();

        writer.sendCommand("CSET", "key", "new", "DEADLINE", "20000");
        waitUntil(
            "the takeover returns the write",
            () -> reader.runCommand("CGET", "key", "DEADLINE", "20000").toString().contains("new"));

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(HOLD);
      }
    }
  }
}
