package dev.currant.bench.report;

import dev.currant.bench.Measurements;
import dev.currant.bench.scenario.Scenario;
import dev.currant.cluster.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The outcome of a run, as the JSON result file holds it. */
public record BenchmarkResult(
    boolean isPassed, Scenario scenario, List<LimitResult> limits, Measurements measurements) {
  public static BenchmarkResult evaluateRun(Scenario scenario, Measurements measurements) {
    List<LimitResult> limits = LimitChecker.checkLimits(scenario, measurements);
    boolean isPassed =
        measurements.history().findBrokenVerdicts().isEmpty()
            && limits.stream().allMatch(LimitResult::isMet);
    return new BenchmarkResult(isPassed, scenario, limits, measurements);
  }

  public void writeJson(Path file) throws IOException {
    Files.writeString(file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this));
  }
}
