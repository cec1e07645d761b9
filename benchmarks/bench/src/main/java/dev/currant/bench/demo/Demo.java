package dev.currant.bench.demo;

import dev.currant.bench.BenchmarkRun;
import dev.currant.bench.Deployment;
import dev.currant.bench.Measurements;
import dev.currant.bench.scenario.Overrides;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.ScenarioParser;
import dev.currant.bench.scenario.Traffic;
import dev.currant.bench.stages.StageOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Runs one scenario without the hold, with it, and with near caches too, then cuts a region off,
 * and prints the results.
 */
public final class Demo {
  /** The traffic names of the scenario, which differ only in how they read. */
  static final String FIRST_REPLICA = "first replica";

  static final String QUORUM = "quorum";
  static final String DYNAMIC = "dynamic";
  static final String RELAXED_DYNAMIC = "dynamic 99%";
  static final String PLAIN = "plain GET";
  static final String WRITES = "writes";

  static final Map<String, Double> CONFIDENCE_BY_READER =
      Map.of(FIRST_REPLICA, 0.0, DYNAMIC, 0.999, RELAXED_DYNAMIC, 0.99);

  private static final int KEY_COUNT_PER_CORE = 2_500;
  private static final int READ_RATE_PER_CORE = 200;
  private static final int MAX_CORE_COUNT = 16;
  private static final int NEAR_CACHE_MEGABYTES = 32;

  private static final String INTRODUCTION =
      """
      Currant demo: three node processes, one copy of a catalog in each region.

          a ---- 12 ms ---- b ---- 62 ms ---- c          (round trips; a to c is 70 ms)

      A write is committed once two of the three copies have it, so the far region c can be behind.
      Clients in every region read the same keys in five ways at once:

        first replica   takes the local copy as it is
        quorum          always asks a second region
        dynamic         takes the local copy when it is at least 99.9% sure to be current,
                        and otherwise waits for another region
        dynamic 99%     the same at 99%, where this short run gives the estimator enough evidence
        plain GET       GET and MGET from a stock Redis client, which does not fail over

      A flash sale starts at 8 s, and the node in c is frozen from 18 s to 26 s. The run happens
      three times: without the hold; with it, which delays a write's acknowledgement until c can know
      of it; and with a near cache in each client too.

      A fourth run cuts c off from both other regions for 20 s. Its dynamic reads must then fail,
      while its reads with FALLBACK 5 take the local copy and state how likely that is current.
      """;

  private Demo() {}

  /**
   * Returns whether all runs kept every promise. Latency depends on the machine and is not judged.
   */
  public static boolean runDemo(int basePort, PrintWriter output)
      throws IOException, InterruptedException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int scale = Math.min(coreCount, MAX_CORE_COUNT);
    Scenario withoutHold = createScenario("off", 0, basePort, coreCount);
    output.print(INTRODUCTION);
    output.printf(
        Locale.ROOT,
        "The load suits %d cores: up to %,.0f reads/s and %,.0f writes/s. It takes about five minutes.%n",
        coreCount,
        withoutHold.traffic().stream().mapToDouble(Traffic::readsPerSecond).sum(),
        withoutHold.traffic().stream().mapToDouble(Traffic::writesPerSecond).sum());
    DemoReport report =
        new DemoReport(
            runScenario("Run 1 of 4: without the hold (ack_hold=off)", withoutHold, output),
            runScenario(
                "Run 2 of 4: with the hold (ack_hold=always)",
                createScenario("always", 0, basePort, coreCount),
                output),
            runScenario(
                "Run 3 of 4: with the hold and near caches",
                createScenario("always", NEAR_CACHE_MEGABYTES, basePort, coreCount),
                output),
            runScenario(
                "Run 4 of 4: region c is cut off",
                CutDemo.createScenario(
                    basePort, KEY_COUNT_PER_CORE * scale, READ_RATE_PER_CORE * scale),
                output));
    report.printReport(output);
    return report.keepsAllPromises();
  }

  static Scenario createScenario(
      String ackHold, int nearCacheMegabytes, int basePort, int coreCount) {
    int scale = Math.min(coreCount, MAX_CORE_COUNT);
    int readRate = READ_RATE_PER_CORE * scale;
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                """
      cluster: {shards: 1, rtt_ms: [12, 70, 62], base_port: %d, settings: {ack_hold: "%s"}}
      near_cache_mb: %d
      catalog: {keys: %d}
      warm_up_s: 12
      duration_s: 32
      faults:
        - {kind: pause, node: c0, start_s: 18, duration_s: 8}
      traffic:
        - {name: writes, kind: standard, writes_per_s: %d}
        - {name: writes, kind: sale, start_s: 8, first_rank: 500, writes_per_s: %d, write_regions: [a, b]}
      """,
                basePort,
                ackHold,
                nearCacheMegabytes,
                KEY_COUNT_PER_CORE * scale,
                5 * readRate * 3 / 100,
                readRate / 4));
    Map<String, String> readers =
        new TreeMap<>(Map.of(QUORUM, "quorum: true", PLAIN, "client: shared"));
    CONFIDENCE_BY_READER.forEach(
        (name, confidence) -> readers.put(name, "confidence: " + confidence));
    readers.forEach(
        (name, option) ->
            text.append(
                String.format(
                    Locale.ROOT,
                    """
        - {name: %1$s, kind: standard, reads_per_s: %3$d, writes_per_s: 0, %2$s}
        - {name: %1$s, kind: sale, start_s: 8, first_rank: 500, reads_per_s: %4$d, %2$s}
      """,
                    name,
                    option,
                    readRate,
                    readRate / 4)));
    return ScenarioParser.parseScenario(text.toString(), new Overrides());
  }

  private static Measurements runScenario(String title, Scenario scenario, PrintWriter output)
      throws IOException, InterruptedException {
    output.printf("%n%s%nstarting the cluster%n", title).flush();
    try (Deployment deployment = Deployment.startLocalCluster(scenario, null)) {
      return new BenchmarkRun(
              scenario, deployment, new SplittableRandom().nextLong(), StageOptions.NONE, output)
          .runScenario(null);
    }
  }
}
