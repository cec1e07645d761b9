package dev.currant.bench;

import dev.currant.bench.fault.FaultSchedule;
import dev.currant.bench.load.BulkOperations;
import dev.currant.bench.load.ClientSet;
import dev.currant.bench.load.Dataset;
import dev.currant.bench.load.LoadGenerator;
import dev.currant.bench.measure.Analyzer;
import dev.currant.bench.measure.CpuMeter;
import dev.currant.bench.measure.IntervalStatistics;
import dev.currant.bench.measure.RequestStatistics;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.Traffic;
import dev.currant.bench.series.GapSampler;
import dev.currant.bench.series.StaleWindowSeries;
import dev.currant.bench.series.TimeSeries;
import dev.currant.bench.series.TrafficPhase;
import dev.currant.server.config.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one scenario: catalog load, warm-up, measurement, final reads and the history check. */
public final class BenchmarkRun {
  private static final double POLL_SECONDS = 0.25;
  private static final double PROGRESS_INTERVAL_SECONDS = 10;

  /** The traffic goes on for this long after a fault or bulk load that outlasts the duration. */
  private static final double RECOVERY_TAIL_SECONDS = 10;

  /** Every write's deadline has passed after this long, so that final reads follow all of them. */
  private static final double WRITE_DRAIN_SECONDS = 1.5;

  private final Scenario scenario;
  private final Deployment deployment;
  private final long seed;
  private final PrintWriter progress;
  private final SplittableRandom random;
  private final TaskGroup tasks = new TaskGroup();
  private final Analyzer analyzer;
  private final List<TrafficPhase> bulkPhases = new CopyOnWriteArrayList<>();
  private volatile Timeline timeline = new Timeline(System.nanoTime());

  public BenchmarkRun(Scenario scenario, Deployment deployment, long seed, PrintWriter progress) {
    this.scenario = scenario;
    this.deployment = deployment;
    this.seed = seed;
    this.progress = progress;
    this.random = new SplittableRandom(seed);
    List<Traffic> sales = listTraffic(Traffic.Kind.SALE);
    this.analyzer = new Analyzer(keyIndex -> containsKey(sales, keyIndex));
  }

  /**
   * Runs the scenario. Call it once.
   *
   * @param startTime when the measurement starts at the earliest, so that faults from outside can
   *     be timed; null to start as soon as the warm-up has ended
   */
  public Measurements runScenario(@Nullable Instant startTime)
      throws IOException, InterruptedException {
    Topology topology = deployment.readTopology();
    // An existing cluster may hold the keys of an earlier run with the same seed.
    long salt =
        random.nextLong()
            ^ (deployment.getLocalCluster() == null ? new SplittableRandom().nextLong() : 0);
    Dataset dataset = new Dataset(salt, scenario.catalog(), topology.buildSlotTable());
    // The tasks close first, so that no thread uses a closed client.
    try (ClientSet clients =
            ClientSet.connectClients(topology, dataset, analyzer, deployment::configureClient);
        ClientSet bulkClients =
            ClientSet.connectClients(
                topology,
                dataset,
                analyzer,
                builder -> deployment.configureClient(builder).setHedgeBudgetRatio(0));
        tasks) {
      return runPhases(clients, new BulkOperations(bulkClients, tasks), startTime);
    }
  }

  private Measurements runPhases(
      ClientSet clients, BulkOperations bulk, @Nullable Instant startTime)
      throws IOException, InterruptedException {
    CompletableFuture<Void> analysis = tasks.startTask(analyzer::analyzeUntilDrained);
    List<Integer> allRegions =
        IntStream.range(0, scenario.cluster().listRegions().size()).boxed().toList();
    printLine(String.format(Locale.ROOT, "loading %,d keys", scenario.catalog().keyCount()));
    writeKeys(bulk, 0, scenario.catalog().keyCount(), allRegions);
    CountDownLatch bulkTrafficEnd = new CountDownLatch(listTraffic(Traffic.Kind.BULK).size());
    FaultSchedule faults =
        new FaultSchedule(
            scenario,
            deployment.getLocalCluster(),
            deployment.getSnapshotDirectory(),
            bulkTrafficEnd,
            this::printEvent);
    startTimeline(startTime);
    GapSampler gaps = new GapSampler(deployment::probeNode, timeline);
    gaps.startSampling(deployment.readTopology(), tasks);
    RequestStatistics statistics = new RequestStatistics(scenario, timeline, faults.getPeriods());
    analyzer.setStatistics(statistics);
    LoadGenerator generator =
        LoadGenerator.startTraffic(scenario.traffic(), clients, timeline, random.split(), tasks);
    List<CompletableFuture<Void>> events =
        new ArrayList<>(faults.startFaults(timeline, random.split(), tasks));
    for (Traffic traffic : listTraffic(Traffic.Kind.BULK)) {
      events.add(tasks.startTask(() -> runBulkTraffic(bulk, traffic, bulkTrafficEnd)));
    }
    timeline.sleepUntil(0);
    CpuMeter serverCpu = new CpuMeter(deployment.listNodePids());
    List<Long> ownPid = List.of(ProcessHandle.current().pid());
    CpuMeter clientCpu = new CpuMeter(ownPid);
    waitUntilTrafficEnds(events, statistics, bulk, serverCpu);
    generator.stopTraffic();
    double measuredSeconds = timeline.getElapsedSeconds();
    clientCpu.sampleProcesses(ownPid);
    Integer differingShardCount = verifyKeys(bulk);
    analyzer.requestDrain();
    analysis.join();
    tasks.throwIfFailed();
    return new Measurements(
        seed,
        measuredSeconds,
        statistics.buildRows(),
        faults.getPeriods().stream().map(period -> period.buildSummary(timeline)).toList(),
        analyzer.getErrors().buildCounts(),
        analyzer.finishCheck(),
        differingShardCount,
        statistics.computeSendDelayP99Millis(),
        clientCpu.computeCpuSeconds(),
        serverCpu.computeCpuSeconds(),
        buildSeries(statistics.getIntervals(), gaps));
  }

  private TimeSeries buildSeries(IntervalStatistics intervals, GapSampler gaps) {
    return new TimeSeries(
        TimeSeries.INTERVAL_SECONDS,
        Stream.concat(intervals.buildPhases().stream(), bulkPhases.stream()).toList(),
        intervals.buildSeries(),
        StaleWindowSeries.splitByRegion(analyzer.buildStaleIntervals(), timeline),
        gaps.stopSampling());
  }

  private void startTimeline(@Nullable Instant startTime) {
    Duration warmUp = Duration.ofNanos(Timeline.convertToNanos(scenario.warmUpSeconds()));
    Instant now = Instant.now();
    Duration delay = startTime == null ? warmUp : Duration.between(now, startTime);
    if (delay.compareTo(warmUp) < 0) {
      throw new IllegalStateException(
          "the start time %s leaves no time for the warm-up; the catalog was loaded at %s"
              .formatted(startTime, now));
    }
    timeline = new Timeline(System.nanoTime() + delay.toNanos());
    printLine(
        String.format(
            Locale.ROOT,
            "warming up for %.0f s; the measurement starts at %s",
            scenario.warmUpSeconds(),
            now.plus(delay).truncatedTo(ChronoUnit.MILLIS)));
  }

  private void runBulkTraffic(BulkOperations bulk, Traffic traffic, CountDownLatch end)
      throws InterruptedException {
    timeline.sleepUntil(traffic.timing().startSeconds());

    writeKeys(bulk, traffic.firstKeyIndex(), traffic.keyCount(), traffic.writeRegions());
    bulkPhases.add(
        new TrafficPhase(
            traffic.name(), traffic.timing().startSeconds(), timeline.getElapsedSeconds()));

    end.countDown();
  }

  private void writeKeys(
      BulkOperations bulk, int firstKeyIndex, int keyCount, List<Integer> regionIndexes)
      throws InterruptedException {
    Timeline stopwatch = new Timeline(System.nanoTime());
    bulk.writeKeys(firstKeyIndex, keyCount, regionIndexes);
    double seconds = stopwatch.getElapsedSeconds();
    printLine(
        String.format(
            Locale.ROOT,
            "saved %,d keys in %.1f s (%,.0f writes/s)",
            keyCount,
            seconds,
            keyCount / seconds));
  }

  private void waitUntilTrafficEnds(
      List<CompletableFuture<Void>> events,
      RequestStatistics statistics,
      BulkOperations bulk,
      CpuMeter serverCpu)
      throws IOException, InterruptedException {
    double endSeconds = scenario.durationSeconds();
    double nextProgressSeconds = PROGRESS_INTERVAL_SECONDS;
    double seconds = 0;
    while (seconds < endSeconds) {
      timeline.sleepUntil(Math.min(endSeconds, seconds + POLL_SECONDS));
      seconds = timeline.getElapsedSeconds();
      tasks.throwIfFailed();
      serverCpu.sampleProcesses(deployment.listNodePids());
      if (seconds >= scenario.durationSeconds()
          && !events.stream().allMatch(CompletableFuture::isDone)) {
        endSeconds = seconds + RECOVERY_TAIL_SECONDS;
      }
      if (seconds >= nextProgressSeconds) {
        nextProgressSeconds += PROGRESS_INTERVAL_SECONDS;
        long bulkCount = bulk.getSavedKeyCount() - scenario.catalog().keyCount();
        printEvent(
            statistics.describeProgress()
                + (bulkCount == 0
                    ? ""
                    : String.format(Locale.ROOT, ", %,d bulk writes", bulkCount)));
      }
    }
  }

  /**
   * Returns the result of the replica comparison, which precedes the quorum reads that would
   * repair.
   */
  private @Nullable Integer verifyKeys(BulkOperations bulk) throws InterruptedException {
    int keyCount =
        scenario.traffic().stream()
            .mapToInt(traffic -> traffic.firstKeyIndex() + traffic.keyCount())
            .reduce(scenario.catalog().keyCount(), Math::max);
    Timeline.sleepSeconds(WRITE_DRAIN_SECONDS);
    Integer differingShardCount = null;
    if (scenario.comparesReplicas()) {
      printLine(String.format(Locale.ROOT, "comparing the replicas of %,d keys", keyCount));
      differingShardCount = ReplicaComparison.countDifferingShards(deployment);
      printLine("shards whose replicas differ: " + differingShardCount);
    }
    printLine(String.format(Locale.ROOT, "verifying %,d keys by quorum reads", keyCount));
    bulk.sendFinalReads(keyCount);
    return differingShardCount;
  }

  private List<Traffic> listTraffic(Traffic.Kind kind) {
    return scenario.traffic().stream().filter(traffic -> traffic.kind() == kind).toList();
  }

  private static boolean containsKey(List<Traffic> entries, int keyIndex) {
    for (Traffic traffic : entries) {
      if (traffic.containsKey(keyIndex)) {
        return true;
      }
    }
    return false;
  }

  private void printEvent(String text) {
    printLine(String.format(Locale.ROOT, "%5.0f s  %s", timeline.getElapsedSeconds(), text));
  }

  private void printLine(String line) {
    progress.println(line);
    progress.flush();
  }
}
