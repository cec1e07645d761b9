package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only answers that a client receives may move stale estimates out of the window. */
final class BatchErrorBudgetTest {
  private static final int SMALL_ITEM_COUNT = 2048;

  @Test
  void batchPastTheReplyLimitRenewsNoErrorBudget(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, List.of("a"), 1, Map.of("hold_tokenless_reads", "false"));
        TestClient client = cluster.startAllNodes().connectTo("a0")) {
      client.getList("CSET", "small", "v", "DEADLINE", "20000");
      client.getList("CSET", "large", "v".repeat(1 << 20), "DEADLINE", "20000");
      client.getList("CMGET", "2", "small", "large", "DEADLINE", "20000");

      assertThat(client.runCommand(createBatch(33))).asString().contains("exceeds the limit");
      assertThat(client.getInfo()).containsEntry("audit_counted_reads", "0");

      TestCluster.waitUntil(
          "a delivered batch is counted",
          () -> {
            client.getList(createBatch(0));
            return !client.getInfo().get("audit_counted_reads").equals("0");
          });
    }
  }

  private static String[] createBatch(int largeItemCount) {
    List<String> command =
        new ArrayList<>(List.of("CMGET", Integer.toString(SMALL_ITEM_COUNT + largeItemCount)));
    command.addAll(Collections.nCopies(SMALL_ITEM_COUNT, "small"));
    command.addAll(Collections.nCopies(largeItemCount, "large"));
    command.addAll(List.of("DEADLINE", "20000"));
    return command.toArray(String[]::new);
  }
}
