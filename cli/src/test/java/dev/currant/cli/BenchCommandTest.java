package dev.currant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs {@code bench} against real nodes. Latency depends on the machine, so no limit judges it. */
class BenchCommandTest {
  private static final String SCENARIO =
      """
      cluster: {shards: 1, settings: {ack_hold: "off"}}
      catalog: {keys: 2000}
      warm_up_s: 1
      duration_s: 4
      compare_replicas: true
      traffic:
        - {kind: standard, reads_per_s: 1000, writes_per_s: 100, delete_percent: 10}
        - {kind: sessions, reads_per_s: 50, writes_per_s: 50, keys: 5, confidence: 0}
        - {kind: followers, keys: 200, writes_per_s: 100, write_regions: a, confidence: 0}
        - {name: shared, kind: standard, reads_per_s: 100, client: shared, writes_per_s: 30, delete_percent: 50}
        - {name: pool, kind: standard, reads_per_s: 100, client: pool, writes_per_s: 30}
      faults:
        - {kind: pause, node: b0, start_s: 2, duration_s: 0.5}
      limits: {read_p99_ms: off, fault_read_p99_ms: off, error_percent: off, min_fault_success_percent: off}
      """;

  @TempDir Path directory;

  @Test
  void keepsPromisesDetectsStaleReadsAndFailsOnMissedLimit() throws IOException {
    Path scenarioFile = Files.writeString(directory.resolve("scenario.yaml"), SCENARIO);
    Path resultFile = directory.resolve("result.json");
    Path clusterDirectory = directory.resolve("cluster");
    StringWriter output = new StringWriter();
    int exitCode;
    try (TestCluster ports = new TestCluster(clusterDirectory)) {
      exitCode =
          Main.createCommandLine()
              .setOut(new PrintWriter(output))
              .execute(
                  "bench",
                  scenarioFile.toString(),
                  "--base-port=" + ports.getBasePort(),
                  "--dir=" + clusterDirectory,
                  "--json=" + resultFile,
                  "--html=" + directory.resolve("result.html"),
                  "--limit=min_worst_window_stale_reads=1",
                  "--limit=write_p99_ms=1");
    }

    assertThat(exitCode).as(output.toString()).isEqualTo(1);
    assertThat(output.toString()).doesNotContain("BROKEN").contains("pause b0", "FAILED");
    for (String mode : List.of("shared", "pool")) {
      // Each region has a row of reads and a row of writes, with requests and without errors.
      assertThat(
              output
                  .toString()
                  .lines()
                  .filter(line -> line.matches(" *no fault +" + mode + " +[abc] +[1-9]\\d* +0 .*")))
          .as(output.toString())
          .hasSize(6);
    }
    JsonNode limits = Json.MAPPER.readTree(Files.readString(resultFile)).get("limits");
    assertThat(
            limits
                .valueStream()
                .map(limit -> limit.get("name").asString() + "=" + limit.get("is_met")))
        .containsExactly(
            "write_p99_ms=false", "min_worst_window_stale_reads=true", "compare_replicas=true");
    assertThat(LocalCluster.attachCluster(clusterDirectory).getNodes())
        .noneMatch(node -> ProcessHandle.of(node.pid()).isPresent());
    assertThat(directory.resolve("result.html")).content(UTF_8).contains("pause b0");
    assertSeries(Json.MAPPER.readTree(Files.readString(resultFile)).get("measurements"));
  }

  @Test
  void refusesOutputFileBeforeRun() throws IOException {
    Path scenarioFile = Files.writeString(directory.resolve("scenario.yaml"), SCENARIO);
    CommandResult.runCommand("bench", scenarioFile, "--html", directory.resolve("missing/a.html"))
        .assertFailure("must be a file in an existing directory");
    CommandResult.runCommand("bench", scenarioFile, "--html", scenarioFile)
        .assertFailure("would overwrite");
    CommandResult.runCommand("bench", scenarioFile, "--slow-reads", directory.resolve("a.csv"))
        .assertFailure("needs --stages");
  }

  private static void assertSeries(JsonNode measurements) {
    JsonNode series = measurements.get("series");
    assertThat(series.get("gaps"))
        .hasSize(3)
        .allMatch(node -> node.get("gap_millis").valueStream().anyMatch(JsonNode::isNumber));
    assertThat(series.findValuesAsString("traffic_name")).contains("standard", "sessions");
    assertThat(series.findValues("worst_stale_counts").stream().flatMap(JsonNode::valueStream))
        .anyMatch(count -> count.asInt() > 0);
  }
}
