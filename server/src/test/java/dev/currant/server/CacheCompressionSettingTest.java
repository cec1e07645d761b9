package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CacheCompressionSettingTest {
  @TempDir private Path directory;

  @Test
  void disabledNodeCompressesNoneOfTheRowsThatADefaultNodeDoes() throws Exception {
    try (TestCluster disabled = startCluster("disabled", Map.of("cache_compression", "false"));
        TestCluster enabled = startCluster("default", Map.of());
        TestClient disabledClient = disabled.connectTo("a0");
        TestClient enabledClient = enabled.connectTo("a0")) {
      TestCluster.waitUntil(
          "the default node compresses rows",
          () -> {
            writeRows(disabledClient);
            writeRows(enabledClient);
            return !enabledClient.getInfo().get("cache_compressed_rows").equals("0");
          });

      writeRows(disabledClient);
      assertThat(disabledClient.getInfo()).containsEntry("cache_compressed_rows", "0");
      assertThat(disabledClient.getText("GET", "item:0")).contains("price");
    }
  }

  private TestCluster startCluster(String name, Map<String, String> settings) throws Exception {
    return new TestCluster(directory.resolve(name), List.of("a"), 1, settings).startAllNodes();
  }

  private static void writeRows(TestClient client) throws IOException {
    List<String> command = new ArrayList<>(List.of("MSET"));
    for (int index = 0; index < 5000; index++) {
      command.addAll(
          List.of("item:" + index, ("{price: " + index + ", seller: active}").repeat(8)));
    }
    client.runCommand(command.toArray(String[]::new));
  }
}
