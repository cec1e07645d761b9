package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LeaseCommandTest {
  private static final int DURATION_INDEX = 1;

  /** Bugs 1150 and 1725. A lease from before the rise to level 2 could outlast a key's deadline. */
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.RELEASE_0_2, FeatureLevel.NEWEST})
  void onlyAClientThatIsToldDeadlinesGetsALease(int featureLevel, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, List.of("a"), 1, Map.of())) {
      cluster.setSupportedLevel(featureLevel);
      checkLeases(cluster.startAllNodes());
    }
  }

  private static void checkLeases(TestCluster cluster) throws Exception {
    try (TestClient client = cluster.connectTo("a0");
        TestClient earlierClient = cluster.connectTo("a0")) {
      for (int round = 0; round < 10; round++) {
        TestCluster.waitUntil(
            "a lease is granted",
            () -> requestLeaseNanos(client, "TAG 1 LEASE MAXVALUE 1048576") > 0);
        assertThat(requestLeaseNanos(earlierClient, "TAG 1 LEASE")).isZero();
      }
    }
  }

  private static long requestLeaseNanos(TestClient client, String command) throws IOException {
    Object grant = client.getList(command.split(" ", -1)).getLast();
    return (Long) TestClient.castList(grant).get(DURATION_INDEX);
  }
}
