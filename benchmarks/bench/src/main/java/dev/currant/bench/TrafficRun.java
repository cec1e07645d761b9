package dev.currant.bench;

import dev.currant.bench.fault.FaultSchedule;
import dev.currant.bench.load.BulkOperations;
import dev.currant.bench.load.ClientSet;
import dev.currant.bench.load.LoadGenerator;
import dev.currant.bench.measure.Analyzer;
import dev.currant.bench.measure.ClientSummary;
import dev.currant.bench.measure.CpuMeter;
import dev.currant.bench.measure.FaultPeriod;
import dev.currant.bench.measure.RequestStatistics;
import dev.currant.bench.measure.StealMeter;
import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.Traffic;
import dev.currant.bench.series.TrafficPhase;
import dev.currant.client.ClientStatistics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;

/** The warm-up and the measurement of one process: its open-loop traffic, faults and bulk loads. */
public final class TrafficRun {
  private static final double POLL_SECONDS = 0.25;
  private static final double PROGRESS_INTERVAL_SECONDS = 10;

  /** The traffic goes on for this long after a fault or bulk load that outlasts the duration. */
  private static final double RECOVERY_TAIL_SECONDS = 10;

  /** What the traffic measured. The statistics are complete once the analyzer has drained. */
  public record Result(
      Timeline timeline,
      double measuredSeconds,
      RequestStatistics statistics,
      List<TrafficPhase> bulkPhases,
      double clientCpuSeconds,
      double serverCpuSeconds,
      double stealCores,
      Map<Integer, ClientStatistics> countersByRegion,
      LoadGenerator generator) {
    public List<ClientSummary> summarizeClients(int processIndex) {
      return countersByRegion.entrySet().stream()
          .map(
              entry ->
                  new ClientSummary(
                      processIndex,
                      entry.getKey(),
                      statistics.summarizeReads(entry.getKey()),
                      statistics.computeSendDelayP99Millis(),
                      stealCores,
                      entry.getValue()))
          .toList();
    }
  }

  private final Scenario scenario;
  private final Deployment deployment;
  private final BulkOperations bulk;
  private final TaskGroup tasks;
  private final ProgressLog progress;
  private final CountDownLatch bulkTrafficEnd;
  private final FaultSchedule faults;
  private final List<TrafficPhase> bulkPhases = new CopyOnWriteArrayList<>();
  private volatile Timeline timeline = new Timeline(System.nanoTime());

  /** Prepares the faults. Call it after the catalog load. */
  public TrafficRun(
      Scenario scenario,
      Deployment deployment,
      BulkOperations bulk,
      TaskGroup tasks,
      ProgressLog progress)
      throws IOException {
    this.scenario = scenario;
    this.deployment = deployment;
    this.bulk = bulk;
    this.tasks = tasks;
    this.progress = progress;
    bulkTrafficEnd = new CountDownLatch(listBulkTraffic(scenario).size());
    faults =
        new FaultSchedule(
            scenario,
            deployment.getLocalCluster(),
            deployment.getSnapshotDirectory(),
            bulkTrafficEnd,
            text -> progress.printEvent(timeline, text));
  }

  /** Sends {@code traffic}, this process's share of the scenario's. Call it once. */
  public Result sendTraffic(
      List<Traffic> traffic,
      ClientSet clients,
      Analyzer analyzer,
      Timeline runTimeline,
      SplittableRandom random)
      throws IOException, InterruptedException {
    timeline = runTimeline;
    RequestStatistics statistics = new RequestStatistics(scenario, timeline, faults.getPeriods());
    analyzer.setStatistics(statistics);
    analyzer.getStages().setTimeline(timeline);
    LoadGenerator generator =
        LoadGenerator.startTraffic(traffic, clients, timeline, random.split(), tasks);
    List<CompletableFuture<Void>> events =
        new ArrayList<>(faults.startFaults(timeline, random.split(), tasks));
    long catalogKeyCount = bulk.getCommittedKeyCount();
    for (Traffic entry : listBulkTraffic(scenario)) {
      events.add(tasks.startTask(() -> runBulkTraffic(entry)));
    }
    timeline.sleepUntil(0);
    CpuMeter serverCpu = new CpuMeter(deployment.listNodePids());
    List<Long> ownPid = List.of(ProcessHandle.current().pid());
    CpuMeter clientCpu = new CpuMeter(ownPid);
    StealMeter steal = new StealMeter();
    Map<Integer, ClientStatistics> startCounters = clients.collectStatistics();
    waitUntilTrafficEnds(events, statistics, catalogKeyCount, serverCpu);
    generator.stopTraffic();
    double measuredSeconds = timeline.getElapsedSeconds();
    clientCpu.sampleProcesses(ownPid);
    Map<Integer, ClientStatistics> counters = clients.collectStatistics();
    startCounters.forEach(
        (regionIndex, start) ->
            counters.merge(regionIndex, start, ClientSummary::subtractCounters));
    generator.waitForDecrements();
    return new Result(
        timeline,
        measuredSeconds,
        statistics,
        bulkPhases,
        clientCpu.computeCpuSeconds(),
        serverCpu.computeCpuSeconds(),
        steal.computeStealCores(),
        counters,
        generator);
  }

  /** Returns the faults' times, once the analyzer has drained. */
  public List<FaultPeriod.Summary> summarizeFaults() {
    return faults.getPeriods().stream().map(period -> period.buildSummary(timeline)).toList();
  }

  private static List<Traffic> listBulkTraffic(Scenario scenario) {
    return scenario.traffic().stream().filter(entry -> entry.kind().isBulk()).toList();
  }

  private void runBulkTraffic(Traffic traffic) throws IOException, InterruptedException {
    timeline.sleepUntil(traffic.timing().startSeconds());
    progress.timeKeyPass(
        "saved",
        traffic.keyCount(),
        () -> {
          if (traffic.kind() == Traffic.Kind.IMPORT) {
            bulk.writeCatalogKeys(traffic.firstKeyIndex(), traffic.keyCount());
          } else {
            bulk.writeKeys(traffic.firstKeyIndex(), traffic.keyCount(), traffic.writeRegions());
          }
        });
    bulkPhases.add(
        new TrafficPhase(
            traffic.name(), traffic.timing().startSeconds(), timeline.getElapsedSeconds()));
    bulkTrafficEnd.countDown();
  }

  private void waitUntilTrafficEnds(
      List<CompletableFuture<Void>> events,
      RequestStatistics statistics,
      long catalogKeyCount,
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
        long bulkCount = bulk.getCommittedKeyCount() - catalogKeyCount;
        progress.printEvent(
            timeline,
            statistics.describeProgress()
                + (bulkCount == 0
                    ? ""
                    : String.format(Locale.ROOT, ", %,d bulk writes", bulkCount)));
      }
    }
  }
}
