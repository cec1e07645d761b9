package dev.currant.bench;

import dev.currant.bench.load.BulkOperations;
import dev.currant.bench.load.ClientSet;
import dev.currant.bench.load.Dataset;
import dev.currant.bench.load.LoadGenerator;
import dev.currant.bench.measure.Analyzer;
import dev.currant.bench.measure.IntervalStatistics;
import dev.currant.bench.measure.RequestStatistics;
import dev.currant.bench.measure.StockLedger;
import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Fault;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.Traffic;
import dev.currant.bench.series.GapSampler;
import dev.currant.bench.series.TimeSeries;
import dev.currant.bench.stages.NodeStages;
import dev.currant.bench.stages.StageBucket;
import dev.currant.bench.stages.StageOptions;
import dev.currant.bench.stages.StageReport;
import dev.currant.bench.stages.StageSampler;
import dev.currant.history.HistoryChecker;
import dev.currant.protocol.Slots;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one scenario: catalog load, warm-up, measurement, final reads and the history check. */
public final class BenchmarkRun {
  private static final int MAX_BULK_KEYS_IN_FLIGHT_PER_CORE = 1024;

  private final Scenario scenario;
  private final Deployment deployment;
  private final long seed;
  private final StageOptions stageOptions;
  private final ProgressLog progress;
  private final SplittableRandom random;
  private final TaskGroup tasks = new TaskGroup();
  private final Analyzer analyzer;
  private final List<Integer> allRegions;

  public BenchmarkRun(
      Scenario scenario,
      Deployment deployment,
      long seed,
      StageOptions stageOptions,
      PrintWriter output) {
    this.stageOptions = stageOptions;
    this.scenario = scenario;
    this.deployment = deployment;
    this.seed = seed;
    this.progress = new ProgressLog(output);
    this.random = new SplittableRandom(seed);
    this.analyzer =
        new Analyzer(
            new HistoryChecker(scenario.selectSaleKeys()),
            null,
            new StageSampler(stageOptions, scenario.cluster().listRegions()));
    this.allRegions = IntStream.range(0, scenario.cluster().listRegions().size()).boxed().toList();
  }

  /**
   * Runs the scenario. Call it once.
   *
   * @param startTime when the measurement starts at the earliest, so that faults from outside can
   *     be timed; null to start as soon as the warm-up has ended
   */
  public Measurements runScenario(@Nullable Instant startTime)
      throws IOException, InterruptedException {
    // An existing cluster may hold the keys of an earlier run with the same seed.
    long salt =
        random.nextLong()
            ^ (deployment.getLocalCluster() == null ? new SplittableRandom().nextLong() : 0);
    List<Integer> saleKeyIndexes =
        Stream.concat(
                scenario.listTraffic(Traffic.Kind.CHECKOUT).stream()
                    .map(Traffic::computeStockKeyIndex),
                scenario.listTraffic(Traffic.Kind.SALE).stream().map(Traffic::firstKeyIndex))
            .toList();
    if (!saleKeyIndexes.isEmpty()
        && scenario.faults().stream().anyMatch(Fault.Reshard.class::isInstance)) {
      // The last slot moves in the first reshard, whether that adds or removes shards.
      salt = Dataset.findSalt(salt, saleKeyIndexes.getFirst(), Slots.SLOT_COUNT - 1);
    }
    Dataset dataset =
        new Dataset(
            salt,
            scenario.catalog(),
            deployment.readTopology().buildSlotTable(),
            Dataset.Writer.SINGLE_PROCESS);
    int maxKeysInFlight =
        MAX_BULK_KEYS_IN_FLIGHT_PER_CORE
            * Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 32);
    // The tasks close first, so that no thread uses a closed client.
    try (ClientSet clients =
            deployment.connectMeasuredClients(allRegions, dataset, analyzer, scenario);
        ClientSet bulkClients =
            deployment.connectClients(
                allRegions, dataset, analyzer, builder -> builder.setHedgeBudgetRatio(0));
        tasks) {
      return runPhases(clients, new BulkOperations(bulkClients, tasks, maxKeysInFlight), startTime);
    }
  }

  private Measurements runPhases(
      ClientSet clients, BulkOperations bulk, @Nullable Instant startTime)
      throws IOException, InterruptedException {
    CompletableFuture<Void> analysis = tasks.startTask(analyzer::analyzeUntilDrained);
    int catalogKeyCount = scenario.catalog().keyCount();
    progress.printLine("loading %,d keys", catalogKeyCount);
    progress.timeKeyPass(
        "saved", catalogKeyCount, () -> bulk.writeKeys(0, catalogKeyCount, allRegions));
    LoadGenerator.writeStocks(scenario, clients);
    TrafficRun run = new TrafficRun(scenario, deployment, bulk, tasks, progress);
    Timeline timeline = progress.announceTimeline(scenario, startTime);
    GapSampler gaps = new GapSampler(deployment::probeNode, timeline);
    gaps.startSampling(deployment.readTopology(), scenario.cluster().shardCount(), tasks);
    NodeStages nodeStages = new NodeStages(stageOptions, deployment::requestInfo);
    nodeStages.startMeasurement(timeline, tasks);
    TrafficRun.Result result =
        run.sendTraffic(scenario.traffic(), clients, analyzer, timeline, random);
    List<StageBucket> nodeBuckets = nodeStages.finishMeasurement();
    Integer differingShardCount = ReplicaComparison.compareReplicas(scenario, deployment, progress);
    int keyCount =
        scenario.traffic().stream()
            .filter(traffic -> traffic.kind() != Traffic.Kind.IMPORT)
            .mapToInt(traffic -> traffic.firstKeyIndex() + traffic.keyCount())
            .reduce(catalogKeyCount, Math::max);
    progress.printLine("verifying %,d keys by quorum reads", keyCount);
    // The history checker reports the keys that could not be read.
    var _ = bulk.sendFinalReads(keyCount, IntUnaryOperator.identity());
    analyzer.requestDrain();
    analysis.join();
    tasks.throwIfFailed();
    RequestStatistics statistics = result.statistics();
    IntervalStatistics intervals = statistics.getIntervals();
    return new Measurements(
        seed,
        result.measuredSeconds(),
        statistics.buildRows(),
        statistics.buildKindRows(),
        result.summarizeClients(0),
        run.summarizeFaults(),
        analyzer.getErrors().buildCounts(),
        analyzer.finishCheck(),
        differingShardCount,
        statistics.computeSendDelayP99Millis(),
        result.clientCpuSeconds(),
        result.serverCpuSeconds(),
        TimeSeries.buildSeries(
            Stream.concat(intervals.buildPhases().stream(), result.bulkPhases().stream()).toList(),
            intervals.buildSeries(),
            analyzer.buildStaleIntervals(),
            gaps.stopSampling(),
            timeline),
        null,
        result.generator().finishSales().stream()
            .map(part -> StockLedger.summarizeSale(List.of(part)))
            .toList(),
        StageReport.summarizeBuckets(analyzer.getStages().finishSampling(), nodeBuckets));
  }
}
