package dev.currant.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.cluster.ClusterSpec;
import dev.currant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import site.ycsb.Client;

/** YCSB's own client against real nodes. It verifies every field that it reads. */
class WorkloadsTest {
  /** Between the client and peer ports of cli's reshard tests, which can run at the same time. */
  private static final int BASE_PORT = 12_850;

  @Test
  void workloadsRunWithoutErrors(@TempDir Path directory) throws IOException, InterruptedException {
    ClusterSpec spec =
        ClusterSpec.DEFAULT
            .withRttMs(List.of(2.0, 4.0, 4.0))
            .withBasePort(BASE_PORT)
            .withSettings(Map.of("warm_up", "false"));
    LocalCluster cluster = LocalCluster.startCluster(directory, spec);
    try {
      String seed = cluster.getSeedAddresses("a").getFirst();
      assertThat(runYcsb("-t", "c", seed)).contains("[READ], Return=NOT_FOUND, 1000");
      assertThat(runYcsb("-load", "a", seed)).containsExactly("[INSERT], Return=OK, 1000");
      String farSeed = cluster.getSeedAddresses("c").getFirst();
      for (String workload : List.of("a", "b")) {
        assertThat(runYcsb("-t", workload, farSeed))
            .hasSize(3)
            .allMatch(line -> line.matches("\\[(READ|UPDATE|VERIFY)], Return=OK, \\d+"));
      }
      assertThat(runYcsb("-t", "c", farSeed))
          .containsExactlyInAnyOrder("[READ], Return=OK, 1000", "[VERIFY], Return=OK, 1000");
    } finally {
      cluster.stopCluster();
    }
  }

  /** Returns the lines that count outcomes. */
  private static List<String> runYcsb(String phase, String workload, String seed)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Client.class.getName(),
                "-db",
                CurrantBinding.class.getName(),
                phase,
                "-threads",
                "8",
                "-P",
                "workloads/" + workload + ".properties",
                "-p",
                "currant.seeds=" + seed,
                "-p",
                "currant.deadline_ms=30000")
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output.lines().filter(line -> line.contains("Return=")).toList();
  }
}
