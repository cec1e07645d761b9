package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LeaseCommandTest {
  private static final int DURATION_INDEX = 1;

  /** Bug 1150. */
  @Test
  void onlyAClientThatIsToldDeadlinesGetsALease(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of()).startAllNodes();
        TestClient client = cluster.connectTo("a0");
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
