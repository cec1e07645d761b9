package dev.currant.cli;

import dev.currant.bench.BenchmarkRun;
import dev.currant.bench.Deployment;
import dev.currant.bench.Measurements;
import dev.currant.bench.distributed.DistributedPlan;
import dev.currant.bench.distributed.Hub;
import dev.currant.bench.distributed.LoadProcess;
import dev.currant.bench.report.BenchmarkResult;
import dev.currant.bench.report.HtmlReport;
import dev.currant.bench.report.TextReport;
import dev.currant.bench.scenario.Overrides;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.ScenarioParser;
import dev.currant.bench.stages.StageOptions;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code currant bench}. */
@Command(
    name = "bench",
    description =
        "Run a scenario, check its history, and exit with 1 if a promise or limit is broken.")
final class BenchCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec command;

  @Parameters(
      paramLabel = "SCENARIO",
      description = "A YAML file, such as scenarios/standard.yaml.")
  private Path scenarioFile = Path.of("");

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A server setting, such as ack_hold=off.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--limit",
      paramLabel = "NAME=VALUE",
      description = "A limit, such as read_p99_ms=2 or read_p99_ms=off.")
  private Map<String, String> limits = new LinkedHashMap<>();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Fixes the keys, the traffic and the random faults. Default: a new seed.")
  private long seed = new SplittableRandom().nextLong(Long.MAX_VALUE);

  @Option(names = "--duration-s", paramLabel = "S", description = "The length of the measurement.")
  private @Nullable Double durationSeconds;

  @Option(names = "--warm-up-s", paramLabel = "S", description = "The length of the warm-up.")
  private @Nullable Double warmUpSeconds;

  @Option(names = "--keys", paramLabel = "N", description = "The size of the catalog.")
  private @Nullable Integer keyCount;

  @Option(
      names = "--reads-per-s",
      paramLabel = "R",
      description = "Item reads of the first traffic entry.")
  private @Nullable Double readsPerSecond;

  @Option(
      names = "--writes-per-s",
      paramLabel = "R",
      description = "Writes of the first traffic entry.")
  private @Nullable Double writesPerSecond;

  @Option(
      names = "--confidence",
      paramLabel = "P",
      split = ",",
      description = "The p of reads that set none of their own.")
  private @Nullable List<Double> confidences;

  @Option(
      names = "--client",
      paramLabel = "MODE",
      description = "java, or plain commands through a stock client: shared, pool or mixed.")
  private @Nullable String clientMode;

  @Option(
      names = "--stock-routing",
      paramLabel = "MODE",
      description = "Where a stock client sends a page: shard, slot, forward or read_replica.")
  private @Nullable String stockRouting;

  @Option(
      names = "--near-cache-mb",
      paramLabel = "MB",
      description = "The size of each client's near cache; 0 for none.")
  private @Nullable Integer nearCacheMegabytes;

  @Option(
      names = "--read-replicas",
      paramLabel = "R",
      description = "Read replicas per shard and region.")
  private @Nullable Integer readReplicaCount;

  @Option(names = "--quorum", description = "Read the first traffic entry by quorum.")
  private @Nullable Boolean isQuorum;

  @Option(names = "--shards", paramLabel = "S", description = "The number of shards.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--rtt-ms",
      paramLabel = "MS",
      split = ",",
      description = "The round trips ab,ac,bc.")
  private @Nullable List<Double> rttMillis;

  @Option(
      names = "--loss-percent",
      paramLabel = "L",
      description = "The packet loss of every link.")
  private @Nullable Double lossPercent;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of the cluster's 1,000 ports.")
  private @Nullable Integer basePort;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Keep the nodes' data and logs in this new directory.")
  private @Nullable Path keptDirectory;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description =
          "Use the running cluster at the addresses in this topology file. The run's keys stay in it.")
  private @Nullable Path topologyFile;

  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "Start measuring at this time, such as 2030-01-31T12:00:00Z.")
  private @Nullable Instant startTime;

  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Also write the full result to this file.")
  private @Nullable Path jsonFile;

  @Option(
      names = "--html",
      paramLabel = "FILE",
      description = "Also write a self-contained page with charts to this file.")
  private @Nullable Path htmlFile;

  @Option(
      names = "--stages",
      paramLabel = "N",
      description = "Sample one in N reads, such as 100, and report the time in each stage.")
  private @Nullable Integer stageSampleInterval;

  @Option(
      names = "--slow-reads",
      paramLabel = "FILE",
      description =
          "Write the sampled reads of over 5 ms to this CSV file. A hub writes those of the nodes.")
  private @Nullable Path slowReadFile;

  @ArgGroup(exclusive = false, heading = "Load from several processes, with --topology:%n")
  private @Nullable DistributedOptions distributed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = ScenarioParser.readScenario(scenarioFile, collectOverrides());
    validateOptions();
    PrintWriter output = Objects.requireNonNull(command).commandLine().getOut();
    Integer processIndex = distributed == null ? null : distributed.getProcessIndex();
    if (processIndex == null) {
      output.printf("%s, seed %d%n", scenarioFile, seed).flush();
    }
    var stages = new StageOptions(Objects.requireNonNullElse(stageSampleInterval, 0), slowReadFile);
    Measurements measurements;
    try (Deployment deployment =
        topologyFile == null
            ? Deployment.startLocalCluster(scenario, keptDirectory)
            : Deployment.attachCluster(
                topologyFile, credentialOptions.findCredentials(topologyFile), scenario)) {
      if (distributed == null) {
        measurements =
            new BenchmarkRun(scenario, deployment, seed, stages, output).runScenario(startTime);
      } else {
        DistributedPlan plan = distributed.createPlan(scenario, startTime);
        Address hub = distributed.parseHubAddress();
        if (processIndex != null) {
          LoadProcess.runProcess(plan, deployment, hub, processIndex, stages, output);
          return 0;
        }
        measurements = new Hub(plan, deployment, seed, stages, output).mergeRun(hub);
      }
    }
    BenchmarkResult result = BenchmarkResult.evaluateRun(scenario, measurements);
    new TextReport(result, output).printReport();
    if (jsonFile != null) {
      result.writeJson(jsonFile);
    }
    if (htmlFile != null) {
      HtmlReport.writePage(result, scenarioFile.toString(), htmlFile);
    }
    return result.isPassed() ? 0 : 1;
  }

  /** Refuses an output file before the run, and adds it to the {@code usedFiles}. */
  private static void validateOutputFile(String option, @Nullable Path file, Set<Path> usedFiles) {
    if (file == null) {
      return;
    }
    if (Files.isDirectory(file) || !Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
      throw new IllegalArgumentException(
          option + " " + file + " must be a file in an existing directory");
    }
    if (!usedFiles.add(file.toAbsolutePath().normalize())) {
      throw new IllegalArgumentException(
          option + " " + file + " would overwrite the scenario or the other result file");
    }
  }

  private void validateOptions() {
    Set<Path> usedFiles = new HashSet<>(Set.of(scenarioFile.toAbsolutePath().normalize()));
    validateOutputFile("--json", jsonFile, usedFiles);
    validateOutputFile("--html", htmlFile, usedFiles);
    validateOutputFile("--slow-reads", slowReadFile, usedFiles);
    if (stageSampleInterval != null && stageSampleInterval < 1) {
      throw new IllegalArgumentException(
          "--stages is " + stageSampleInterval + "; it must be at least 1");
    }
    if (slowReadFile != null && stageSampleInterval == null) {
      throw new IllegalArgumentException("--slow-reads needs --stages");
    }
    if (distributed != null && topologyFile == null) {
      throw new IllegalArgumentException("--hub needs --topology");
    }
    if (topologyFile != null
        && (keptDirectory != null || basePort != null || lossPercent != null)) {
      throw new IllegalArgumentException(
          "--dir, --base-port and --loss-percent configure a local cluster, and exclude --topology");
    }
  }

  private Overrides collectOverrides() {
    Overrides overrides =
        new Overrides()
            .setField(Overrides.Section.TOP_LEVEL, "duration_s", durationSeconds)
            .setField(Overrides.Section.TOP_LEVEL, "warm_up_s", warmUpSeconds)
            .setField(Overrides.Section.TOP_LEVEL, "confidence", confidences)
            .setField(Overrides.Section.TOP_LEVEL, "client", clientMode)
            .setField(Overrides.Section.TOP_LEVEL, "stock_routing", stockRouting)
            .setField(Overrides.Section.TOP_LEVEL, "near_cache_mb", nearCacheMegabytes)
            .setField(Overrides.Section.CLUSTER, "read_replicas", readReplicaCount)
            .setField(Overrides.Section.CATALOG, "keys", keyCount)
            .setField(Overrides.Section.MAIN_TRAFFIC, "reads_per_s", readsPerSecond)
            .setField(Overrides.Section.MAIN_TRAFFIC, "writes_per_s", writesPerSecond)
            .setField(Overrides.Section.MAIN_TRAFFIC, "quorum", isQuorum)
            .setField(Overrides.Section.CLUSTER, "shards", shardCount)
            .setField(Overrides.Section.CLUSTER, "rtt_ms", rttMillis)
            .setField(Overrides.Section.CLUSTER, "loss_percent", lossPercent)
            .setField(Overrides.Section.CLUSTER, "base_port", basePort);
    settings.forEach((name, value) -> overrides.setField(Overrides.Section.SETTINGS, name, value));
    limits.forEach((name, value) -> overrides.setField(Overrides.Section.LIMITS, name, value));
    return overrides;
  }
}
