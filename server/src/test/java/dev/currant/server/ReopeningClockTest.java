package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.replica.ReplicaSupervisor;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReopeningClockTest {
  @Test
  void reopenedReplicaIsNotAheadOfTheWallClock(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
        new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes()) {
      ReplicaSupervisor supervisor = cluster.getNode("a0").getSupervisor();
      ReplicaInstance failed = supervisor.getInstance();
      failed.executor().execute(failed.replica()::stopReplica);
      TestCluster.waitUntil(
          "the replica is retired", () -> !failed.equals(supervisor.getInstance()));
      cluster.waitUntilWritable("a0");

      long clockMillis =
          TimeUnit.NANOSECONDS.toMillis(supervisor.getInstance().replica().getShardClock());
      assertThat(clockMillis - System.currentTimeMillis()).isLessThan(50);
    }
  }
}
