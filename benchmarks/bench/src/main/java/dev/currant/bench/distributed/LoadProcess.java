package dev.currant.bench.distributed;

import dev.currant.bench.Deployment;
import dev.currant.bench.ProgressLog;
import dev.currant.bench.TrafficRun;
import dev.currant.bench.load.BulkOperations;
import dev.currant.bench.load.ClientSet;
import dev.currant.bench.load.Dataset;
import dev.currant.bench.load.LoadGenerator;
import dev.currant.bench.measure.Analyzer;
import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.stages.StageOptions;
import dev.currant.bench.stages.StageSampler;
import dev.currant.history.HistoryChecker;
import dev.currant.history.HistoryPart;
import dev.currant.history.ReadCounter;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** One load process: loads its keys, sends its share of the traffic and checks its own reads. */
public final class LoadProcess {
  /** Enough for 200,000 keys a second at a round trip of 80 ms. */
  private static final int MAX_BULK_KEYS_IN_FLIGHT = 16_384;

  private final DistributedPlan plan;
  private final Scenario scenario;
  private final Deployment deployment;
  private final ProgressLog progress;
  private final long seed;
  private final ReferenceClock clock;
  private final Dataset.Writer writer;
  private final WriteExchange exchange;
  private final ReadCounter readCounter;
  private final Analyzer analyzer;
  private final TaskGroup tasks;

  private LoadProcess(
      DistributedPlan plan,
      Deployment deployment,
      ProgressLog progress,
      int processIndex,
      StageOptions stageOptions,
      Channel dataChannel,
      Channel clockChannel,
      TaskGroup tasks)
      throws IOException {
    this.plan = plan;
    this.scenario = plan.scenario();
    this.deployment = deployment;
    this.progress = progress;
    this.tasks = tasks;
    Channel.Welcome welcome = waitForWelcome(dataChannel);
    seed = welcome.seed();
    clock = new ReferenceClock(clockChannel);
    writer = new Dataset.Writer(welcome.runId(), processIndex, plan.processCount());
    exchange = new WriteExchange(dataChannel, clock, writer);
    readCounter = new ReadCounter(timeNanos -> timeNanos + clock.getEstimate().offsetNanos());
    var part = new HistoryPart(scenario.catalog().keyCount(), writer::ownsIndex, readCounter);
    analyzer =
        new Analyzer(
            new HistoryChecker(scenario.selectSaleKeys(), part),
            exchange,
            new StageSampler(stageOptions, scenario.cluster().listRegions()));
  }

  /** Runs one process of {@code plan}, until the hub has its result. */
  public static void runProcess(
      DistributedPlan plan,
      Deployment deployment,
      Address hub,
      int processIndex,
      StageOptions stageOptions,
      PrintWriter output)
      throws IOException, InterruptedException {
    if (processIndex < 0 || processIndex >= plan.processCount()) {
      throw new IllegalArgumentException(
          "--process-index is %d; it must be from 0 to %d"
              .formatted(processIndex, plan.processCount() - 1));
    }
    int fingerprint = plan.computeFingerprint();
    ProgressLog progress = new ProgressLog(output);
    // The channels close first, which ends the tasks that are blocked on them.
    try (TaskGroup tasks = new TaskGroup();
        Channel clockChannel =
            Channel.connectToHub(hub, new Channel.Hello(processIndex, true, fingerprint));
        Channel dataChannel =
            Channel.connectToHub(hub, new Channel.Hello(processIndex, false, fingerprint))) {
      dataChannel.sendResult(
          new LoadProcess(
                  plan,
                  deployment,
                  progress,
                  processIndex,
                  stageOptions,
                  dataChannel,
                  clockChannel,
                  tasks)
              .connectAndRun());
    }
    progress.printLine("sent the result to the hub, which prints the verdict");
  }

  private static Channel.Welcome waitForWelcome(Channel channel) throws IOException {
    try {
      channel.setReadTimeout(Channel.JOIN_TIMEOUT.plus(Channel.SILENCE_TIMEOUT));
      Channel.Welcome welcome = channel.receiveWelcome();
      channel.setReadTimeout(Channel.SILENCE_TIMEOUT);
      return welcome;
    } catch (IOException exception) {
      throw new IOException("the hub did not start the run; its output says why", exception);
    }
  }

  private ProcessResult connectAndRun() throws IOException, InterruptedException {
    var _ = tasks.startTask(clock::calibrateUntilInterrupted);
    var _ = tasks.startTask(exchange::receiveBatches);
    long salt =
        new SplittableRandom(Objects.requireNonNullElse(plan.reusedCatalogSeed(), seed)).nextLong();
    Dataset dataset =
        new Dataset(salt, scenario.catalog(), deployment.readTopology().buildSlotTable(), writer);
    List<Integer> region = List.of(plan.getRegionIndex(writer.processIndex()));
    // No bulk pass overlaps the traffic, and a second client would double the connections.
    try (ClientSet clients =
        deployment.connectMeasuredClients(region, dataset, analyzer, scenario)) {
      return runPhases(clients, new BulkOperations(clients, tasks, MAX_BULK_KEYS_IN_FLIGHT));
    }
  }

  private ProcessResult runPhases(ClientSet clients, BulkOperations bulk)
      throws IOException, InterruptedException {
    CompletableFuture<Void> analysis = tasks.startTask(analyzer::analyzeUntilDrained);
    if (plan.reusedCatalogSeed() == null) {
      int firstKeyIndex = plan.computeFirstKeyIndex(writer.processIndex());
      int keyCount = plan.computeFirstKeyIndex(writer.processIndex() + 1) - firstKeyIndex;
      progress.printLine("loading %,d keys", keyCount);
      progress.timeKeyPass("saved", keyCount, () -> bulk.writeCatalogKeys(firstKeyIndex, keyCount));
    }
    if (writer.processIndex() == 0) {
      LoadGenerator.writeStocks(scenario, clients);
    }
    TrafficRun run = new TrafficRun(scenario, deployment, bulk, tasks, progress);
    Timeline timeline = tasks.waitForResult(exchange.markReady());
    var _ = clock.takeMaxErrorNanos();
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < writer.processIndex(); index++) {
      var _ = random.split();
    }
    TrafficRun.Result result =
        run.sendTraffic(plan.divideTraffic(), clients, analyzer, timeline, random.split());
    exchange.markTrafficEnded();
    BitSet writtenKeys = tasks.waitForResult(exchange.getWrittenKeys());
    long clockErrorNanos = clock.takeMaxErrorNanos();
    verifyKeys(bulk, writtenKeys);
    analyzer.requestDrain();
    tasks.waitForResult(analysis);
    return new ProcessResult(
        result.measuredSeconds(),
        result.statistics().exportCounts(),
        result.summarizeClients(writer.processIndex()),
        run.summarizeFaults(),
        analyzer.getErrors().buildCounts(),
        analyzer.finishCheck(),
        readCounter.buildCounts(),
        result.clientCpuSeconds(),
        clockErrorNanos,
        result.generator().finishSales(),
        analyzer.getStages().finishSampling());
  }

  private void verifyKeys(BulkOperations bulk, BitSet keys)
      throws IOException, InterruptedException {
    if (plan.verifiesCatalog()) {
      keys.set(0, scenario.catalog().keyCount());
    }
    int[] keyIndexes = keys.stream().filter(writer::ownsIndex).toArray();
    progress.timeKeyPass(
        "verified",
        keyIndexes.length,
        () -> {
          int failedPageCount = bulk.sendFinalReads(keyIndexes.length, index -> keyIndexes[index]);
          // The checker reports unread keys only if the traffic wrote them.
          if (failedPageCount > 0 && plan.verifiesCatalog()) {
            throw new IOException(failedPageCount + " pages of final reads failed for 30 s");
          }
        });
  }
}
