package dev.currant.cli;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.history.CalibrationBucket;
import dev.currant.history.CalibrationCounter;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.traffic.CatalogSize;
import dev.currant.simulation.traffic.Geometry;
import dev.currant.simulation.traffic.TrafficResult;
import dev.currant.simulation.traffic.TrafficRun;
import dev.currant.simulation.traffic.TrafficScenario;
import dev.currant.simulation.traffic.TrafficSettings;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs every combination of the selected traffic scenarios, policies and links. */
@Command(
    name = "simulate-traffic",
    description = "Runs flash sales and other traffic against the simulated estimator and hold.")
final class SimulateTrafficCommand implements Callable<Integer> {
  private static final long HEAP_BYTES_PER_RUN = 3L << 30;

  @Spec
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  private CommandSpec specification;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      split = ",",
      description = "Default: all of ${COMPLETION-CANDIDATES}.")
  private List<TrafficScenario> scenarios = List.of(TrafficScenario.values());

  @Option(
      names = "--ack-hold",
      paramLabel = "POLICY",
      split = ",",
      description = "Default: all of ${COMPLETION-CANDIDATES}.")
  private List<AckHold> ackHolds = List.of(AckHold.values());

  @Option(
      names = "--geometry",
      paramLabel = "NAME",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES} (default: HEADLINE).")
  private List<Geometry> geometries = List.of(Geometry.HEADLINE);

  @Option(names = "--loss-percent", paramLabel = "L", split = ",", description = "Default: 1.")
  private List<Double> lossPercents = List.of(1.0);

  @Option(
      names = "--catalog",
      paramLabel = "SIZE",
      description = "DENSE (default): 1 million keys. SPARSE: one of 34 shards of 400 million.")
  private CatalogSize catalogSize = CatalogSize.DENSE;

  @Option(
      names = "--warm-up-s",
      paramLabel = "S",
      description = "Default: 20 under always, 40 under off, 90 under adaptive.")
  private @Nullable Integer warmUpSeconds;

  @Option(
      names = "--max-estimate-gap-ms",
      paramLabel = "MS",
      description = "The server setting; 0 disables the estimator (default: ${DEFAULT-VALUE}).")
  private long maxEstimateGapMillis =
      ReplicaConfig.DEFAULT_MAX_ESTIMATE_GAP_NANOS / Durations.MILLISECOND;

  @Option(
      names = "--plain-reads",
      description = "Reads as GET does: without a token, a clock or estimates.")
  private boolean tokenless;

  @Option(
      names = "--confidence",
      paramLabel = "P",
      description = "Of the standard mix's reads (default: ${DEFAULT-VALUE}).")
  private double confidence = 0.999;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The seed of the first run; each further run takes the next (default: 0).")
  private long firstSeed;

  @Option(names = "--count", paramLabel = "N", description = "Runs per combination (default: 1).")
  private int repeatCount = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Default: one per core and per 3 GiB of heap.")
  private int threadCount =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RUN,
          1,
          Runtime.getRuntime().availableProcessors());

  @Override
  public Integer call() {
    OptionRanges.checkRange("--count", repeatCount, 1, 1000);
    OptionRanges.checkRange("--threads", threadCount, 1, 1024);
    OptionRanges.checkRange("--max-estimate-gap-ms", maxEstimateGapMillis, 0, 256);
    OptionRanges.checkRange("--confidence", confidence, 0, 1);
    lossPercents.forEach(percent -> OptionRanges.checkRange("--loss-percent", percent, 0, 50));
    if (warmUpSeconds != null) {
      OptionRanges.checkRange("--warm-up-s", warmUpSeconds, 0, 3600);
    }
    SimulateCommand.silenceReplicaLogs();
    PrintWriter output = specification.commandLine().getOut();
    output.println(TrafficResult.HEADER);
    Map<AckHold, CalibrationCounter> calibrations = new EnumMap<>(AckHold.class);
    boolean hasPassed = true;
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      List<CompletableFuture<TrafficResult>> runs =
          listRuns().stream()
              .map(
                  run -> CompletableFuture.supplyAsync(() -> TrafficRun.runScenario(run), executor))
              .toList();
      for (CompletableFuture<TrafficResult> run : runs) {
        TrafficResult result = run.join();
        output.println(result.formatRow());
        hasPassed &= result.findBrokenPromises().isEmpty();
        calibrations
            .computeIfAbsent(result.settings().ackHold(), _ -> new CalibrationCounter())
            .addBuckets(result.report().calibration());
      }
    }
    printCalibration(calibrations, output);
    return hasPassed ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private List<TrafficSettings> listRuns() {
    List<TrafficSettings> runs = new ArrayList<>();
    for (AckHold ackHold : ackHolds) {
      for (TrafficScenario scenario : scenarios) {
        for (Geometry geometry : geometries) {
          lossPercents.forEach(percent -> addRepeats(runs, scenario, ackHold, geometry, percent));
        }
      }
    }
    return runs;
  }

  private void addRepeats(
      List<TrafficSettings> runs,
      TrafficScenario scenario,
      AckHold ackHold,
      Geometry geometry,
      double lossPercent) {
    for (int index = 0; index < repeatCount; index++) {
      runs.add(
          new TrafficSettings(
              scenario,
              ackHold,
              geometry,
              lossPercent,
              catalogSize,
              warmUpSeconds != null
                  ? warmUpSeconds
                  : TrafficSettings.getDefaultWarmUpSeconds(ackHold),
              maxEstimateGapMillis * Durations.MILLISECOND,
              tokenless,
              confidence,
              firstSeed + runs.size()));
    }
  }

  private static void printCalibration(
      Map<AckHold, CalibrationCounter> calibrations, PrintWriter output) {
    output.println();
    output.println("hold     confidence  estimates   stale stated_risk stale_share 95%_interval");
    calibrations.forEach(
        (ackHold, counter) -> {
          for (CalibrationBucket bucket : counter.buildBuckets()) {
            output.printf(
                Locale.ROOT,
                "%-8s %-10s %10d %7d %11.3e %11.3e %.2e..%.2e%n",
                ackHold.name().toLowerCase(Locale.ROOT),
                bucket.minConfidence(),
                bucket.readCount(),
                bucket.staleCount(),
                bucket.meanStatedRisk(),
                (double) bucket.staleCount() / (double) bucket.readCount(),
                bucket.staleShareLow(),
                bucket.staleShareHigh());
          }
        });
  }
}
