package dev.currant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a hub and three load processes, as threads, against real nodes. */
class DistributedBenchTest {
  /** Only region a writes and only c reads, so every stale read needs another process's log. */
  private static final String SCENARIO =
      """
      cluster: {shards: 1}
      catalog: {keys: 1000}
      warm_up_s: 0
      duration_s: 3
      compare_replicas: true
      traffic:
        - {kind: standard, reads_per_s: 500, writes_per_s: 50, read_regions: c, write_regions: a}
        - {kind: sale, reads_per_s: 200, writes_per_s: 100, read_regions: c, write_regions: a, confidence: 0}
        - {kind: standard, name: plain, client: shared, reads_per_s: 200, writes_per_s: 0}
        - {kind: checkout, stock: 30, writes_per_s: 60, reads_per_s: 60}
      limits: {read_p99_ms: off, error_percent: off, min_worst_window_stale_reads: 50}
      """;

  @TempDir Path directory;

  @Test
  void keepsPromisesAndDetectsStaleReadsOnNewAndReusedCatalog() throws IOException {
    Files.writeString(directory.resolve("scenario.yaml"), SCENARIO);
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
      // Region c lags acknowledgements by over 100 ms, longer than a busy machine delays a read.
      cluster.startCluster("--set", "ack_hold=off", "--rtt-ms", "12,250,240").assertSuccess();
      for (String option : List.of("--seed=5", "--reuse-catalog=5")) {
        CommandResult result = runHubAndProcesses(option);
        assertThat(result.output())
            .as(result.errorOutput())
            .doesNotContain("BROKEN")
            .containsPattern("met +min_worst_window_stale_reads")
            .containsPattern("met +stock_violations.*30 of 30 sold")
            .containsPattern("met +compare_replicas")
            .containsPattern("(?s)in the clients.*java +slowest 1% +c .*plain +p40-p60 +sent ")
            .containsPattern("(?s)in the nodes.*java +slowest 1% +all .*plain +p40-p60 +all ");
      }
      assertThat(runHubAndProcesses("--reuse-catalog=6").output())
          .containsPattern("BROKEN +certain_reads");
    }
  }

  private CommandResult runHubAndProcesses(String option) throws IOException {
    String hub = findFreeAddress();
    List<List<String>> commands =
        List.of(
            List.of(option),
            List.of(option, "--process-index=0"),
            List.of(option, "--process-index=1"),
            List.of(option, "--process-index=2"));
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      return commands.stream()
          .map(
              options ->
                  CompletableFuture.supplyAsync(() -> runBench(hub, options.toArray()), executor))
          .toList()
          .getFirst()
          .join();
    }
  }

  private CommandResult runBench(String hub, Object... options) {
    Stream<Object> common =
        Stream.of(
            "bench",
            directory.resolve("scenario.yaml"),
            "--topology=" + directory.resolve("cluster/topology.json"),
            "--hub=" + hub,
            "--processes=3",
            "--stages=2");
    return CommandResult.runCommand(Stream.concat(common, Stream.of(options)).toArray());
  }

  private static String findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return "127.0.0.1:" + socket.getLocalPort();
    }
  }
}
