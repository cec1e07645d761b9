package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageMemoryTest {
  private static final int PAGE_COUNT = 12;

  @Test
  void pagesInProgressLeaveTheirConnectionRoomForARead(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of("client_memory_mb", "64"))
                .startAllNodes();
        TestClient client = cluster.connectTo("a0")) {
      client.sendText(
          TestClient.encodeCommand("TAG", "page", "CSCAN", "0", "WITHVALUES").repeat(PAGE_COUNT)
              + TestClient.encodeCommand(
                  "TAG", "read", "CGET", "key", "QUORUM", "DEADLINE", "30000"));

      assertThat(client.readReplies(PAGE_COUNT + 1))
          .map(TestClient::castList)
          .filteredOn(reply -> reply.getFirst().equals("read"))
          .singleElement()
          .satisfies(reply -> assertThat(reply.getLast()).isInstanceOf(List.class));
    }
  }
}
