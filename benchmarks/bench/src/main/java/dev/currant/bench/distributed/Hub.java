package dev.currant.bench.distributed;

import dev.currant.bench.Deployment;
import dev.currant.bench.Measurements;
import dev.currant.bench.ProgressLog;
import dev.currant.bench.ReplicaComparison;
import dev.currant.bench.measure.ClientSummary;
import dev.currant.bench.measure.RequestStatistics;
import dev.currant.bench.measure.StockLedger;
import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.series.GapSampler;
import dev.currant.bench.series.GapSeries;
import dev.currant.bench.series.TimeSeries;
import dev.currant.bench.stages.NodeStages;
import dev.currant.bench.stages.StageBucket;
import dev.currant.bench.stages.StageOptions;
import dev.currant.bench.stages.StageReport;
import dev.currant.history.MergedHistory;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reference clock of a distributed run, which relays its writes and merges its results. */
public final class Hub {
  /** Lets every process learn the start time before its first request is due. */
  private static final double START_DELAY_SECONDS = 0.5;

  /** Each sample of a gap opens a connection, and a busy hub would answer the clocks late. */
  private static final int MAX_SAMPLED_SHARD_COUNT = 2;

  private final DistributedPlan plan;
  private final Deployment deployment;
  private final long seed;
  private final NodeStages nodeStages;
  private final ProgressLog progress;

  public Hub(
      DistributedPlan plan,
      Deployment deployment,
      long seed,
      StageOptions stageOptions,
      PrintWriter output) {
    this.nodeStages = new NodeStages(stageOptions, deployment::requestInfo);
    this.plan = plan;
    this.deployment = deployment;
    this.seed = seed;
    this.progress = new ProgressLog(output);
  }

  /** Listens on {@code address}, and returns once every load process has sent its result. */
  public Measurements mergeRun(Address address) throws IOException, InterruptedException {
    progress.printLine("waiting for %d load processes on %s", plan.processCount(), address);
    // The connections close first, which ends the tasks that are blocked on them.
    try (TaskGroup tasks = new TaskGroup();
        HubConnections connections = new HubConnections()) {
      connections.acceptProcesses(plan, address);
      for (Channel channel : connections.listClockChannels()) {
        var _ = tasks.startTask(() -> ReferenceClock.answerRequests(channel));
      }
      // The run id is new even if the seed is not, since the keys may hold that run's values.
      var welcome = new Channel.Welcome(seed, new SplittableRandom().nextInt(2, Integer.MAX_VALUE));
      for (Channel channel : connections.listDataChannels()) {
        channel.sendWelcome(welcome);
      }
      return runPhases(new WriteRelay(connections.listDataChannels()), tasks);
    }
  }

  private Measurements runPhases(WriteRelay relay, TaskGroup tasks)
      throws IOException, InterruptedException {
    Scenario scenario = plan.scenario();
    List<ProcessResult> results = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> allResults =
        CompletableFuture.allOf(
            IntStream.range(0, plan.processCount())
                .mapToObj(
                    index -> tasks.startTask(() -> results.add(relay.receiveUntilResult(index))))
                .toArray(CompletableFuture<?>[]::new));
    var _ = tasks.startTask(relay::broadcastUntilEnd);
    if (plan.reusedCatalogSeed() == null) {
      progress.printLine("loading %,d keys", scenario.catalog().keyCount());
      progress.timeKeyPass(
          "saved", scenario.catalog().keyCount(), () -> tasks.waitForResult(relay.getAllReady()));
    }
    tasks.waitForResult(relay.getAllReady());
    Instant earliestStart =
        Instant.now()
            .plusNanos(Timeline.convertToNanos(START_DELAY_SECONDS + scenario.warmUpSeconds()));
    Timeline timeline =
        progress.announceTimeline(
            scenario, Objects.requireNonNullElse(plan.startTime(), earliestStart));
    relay.publishTimeline(timeline);
    GapSampler gaps = new GapSampler(deployment::probeNode, timeline);
    gaps.startSampling(deployment.readTopology(), MAX_SAMPLED_SHARD_COUNT, tasks);
    nodeStages.startMeasurement(timeline, tasks);
    tasks.waitForResult(relay.getAllEnded());
    List<StageBucket> nodeBuckets = nodeStages.finishMeasurement();
    nodeStages.writeSlowReads();
    List<GapSeries> gapSeries = gaps.stopSampling();
    Integer differingShardCount = ReplicaComparison.compareReplicas(scenario, deployment, progress);
    progress.printLine("verifying the keys by quorum reads");
    relay.allowFinalReads();
    tasks.waitForResult(allResults);
    return mergeResults(results, timeline, gapSeries, nodeBuckets, differingShardCount);
  }

  private Measurements mergeResults(
      List<ProcessResult> results,
      Timeline timeline,
      List<GapSeries> gaps,
      List<StageBucket> nodeBuckets,
      @Nullable Integer differingShardCount) {
    RequestStatistics statistics = new RequestStatistics(plan.scenario(), timeline, List.of());
    Map<String, Long> errorCounts = new TreeMap<>();
    for (ProcessResult result : results) {
      statistics.addCounts(result.requests());
      result
          .errorCounts()
          .forEach((message, count) -> errorCounts.merge(message, count, Long::sum));
    }
    long clockErrorNanos =
        results.stream().mapToLong(ProcessResult::clockErrorNanos).max().orElseThrow();
    MergedHistory history =
        MergedHistory.mergeParts(
            results.stream().map(ProcessResult::history).toList(),
            results.stream().flatMap(result -> result.readCounts().stream()).toList(),
            clockErrorNanos);
    return new Measurements(
        seed,
        results.stream().mapToDouble(ProcessResult::measuredSeconds).average().orElseThrow(),
        statistics.buildRows(),
        statistics.buildKindRows(),
        results.stream()
            .flatMap(result -> result.clients().stream())
            .sorted(
                Comparator.comparingInt(ClientSummary::regionIndex)
                    .thenComparingInt(ClientSummary::processIndex))
            .toList(),
        results.getFirst().faults(),
        errorCounts,
        history.report(),
        differingShardCount,
        statistics.computeSendDelayP99Millis(),
        results.stream().mapToDouble(ProcessResult::cpuSeconds).sum(),
        0,
        TimeSeries.buildSeries(
            statistics.getIntervals().buildPhases(),
            statistics.getIntervals().buildSeries(),
            history.staleIntervals(),
            gaps,
            timeline),
        clockErrorNanos / 1e6,
        summarizeSales(results),
        StageReport.summarizeBuckets(
            results.stream().flatMap(result -> result.stages().stream()).toList(), nodeBuckets));
  }

  private static List<StockLedger.Summary> summarizeSales(List<ProcessResult> results) {
    return IntStream.range(0, results.getFirst().checkouts().size())
        .mapToObj(index -> results.stream().map(result -> result.checkouts().get(index)).toList())
        .map(StockLedger::summarizeSale)
        .toList();
  }
}
