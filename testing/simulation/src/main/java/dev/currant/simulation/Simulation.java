package dev.currant.simulation;

import dev.currant.history.HistoryChecker;
import dev.currant.history.HistoryReport;
import dev.currant.history.Verdict;
import dev.currant.protocol.ReadPath;
import dev.currant.simulation.check.AvailabilityCheck;
import dev.currant.simulation.check.BudgetShareCheck;
import dev.currant.simulation.check.ConvergenceCheck;
import dev.currant.simulation.check.DiskCopyCheck;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.client.AbandoningClient;
import dev.currant.simulation.client.BurstClients;
import dev.currant.simulation.client.CachingWorkload;
import dev.currant.simulation.client.Clients;
import dev.currant.simulation.client.ConditionalWorkload;
import dev.currant.simulation.client.ExpiryWorkload;
import dev.currant.simulation.client.FinalProbes;
import dev.currant.simulation.client.UpdateWorkload;
import dev.currant.simulation.client.Workload;
import dev.currant.simulation.node.Cluster;
import dev.currant.simulation.node.FaultInjector;
import dev.currant.simulation.node.MoveFaultInjector;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.runtime.Trace;
import dev.currant.simulation.scenario.Scenario;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one scenario on the calling thread and checks it. The same scenario gives the same run. */
public final class Simulation {
  private static final long SAMPLE_INTERVAL_NANOS = 20 * Durations.MILLISECOND;
  private static final long STAGE_TIMEOUT_NANOS = 20 * Durations.SECOND;

  /**
   * A step after the traffic. It ends when {@code unmetConditionFinder} finds nothing left to wait
   * for.
   */
  private record Stage(
      String checkName, Runnable start, Supplier<Optional<String>> unmetConditionFinder) {}

  private final Scenario scenario;
  private final EventQueue events = new EventQueue();
  private final Trace trace;
  private final Cluster cluster;
  private final Shard shard;
  private final MoveFaultInjector moveFaults;
  private final DiskCopyCheck diskCopyCheck;
  private final AvailabilityCheck availabilityCheck;
  private final Clients clients;
  private final List<String> violations = new ArrayList<>();
  private double worstBudgetShare;

  private Simulation(Scenario scenario, @Nullable Consumer<String> traceConsumer) {
    this.scenario = scenario;
    trace = new Trace(events, traceConsumer);
    cluster =
        new Cluster(
            new SimulationContext(events, new SplittableRandom(scenario.seed), trace), scenario);
    shard = cluster.getShard(0);
    moveFaults = new MoveFaultInjector(cluster, this::sampleShard);
    diskCopyCheck = new DiskCopyCheck(shard);
    availabilityCheck = new AvailabilityCheck(shard);
    clients = new Clients(shard, diskCopyCheck, availabilityCheck);
  }

  /** Runs {@code scenario}. A non-null {@code traceConsumer} gets a line for each main event. */
  public static SimulationResult runScenario(
      Scenario scenario, @Nullable Consumer<String> traceConsumer) {
    Simulation simulation = new Simulation(scenario, traceConsumer);
    try {
      simulation.runEvents();
      simulation.checkHistory();
      simulation.clients.getWriteOrderCheck().checkAllWrites();
      simulation.clients.getUpdateCheck().checkAllKeys();
      simulation.clients.getExpiryCheck().checkObservations();
      simulation.diskCopyCheck.checkAllKeys();
      simulation.availabilityCheck.checkSuccessRate();
    } catch (Violation violation) {
      simulation.addViolation(violation.getMessage());
    } catch (RuntimeException | AssertionError | StackOverflowError error) {
      StringWriter stackTrace = new StringWriter();
      error.printStackTrace(new PrintWriter(stackTrace));
      simulation.addViolation(
          "EXCEPTION: " + String.join("\n", stackTrace.toString().lines().limit(8).toList()));
    }
    return simulation.buildResult();
  }

  private void runEvents() {
    scenario.describeScenario().forEach(trace::logLine);
    new FaultInjector(shard).scheduleFaults(this::sampleShard);
    new Workload(shard, clients).scheduleTraffic();
    if (scenario.stalledWriteProbability > 0) {
      for (int regionIndex = 0; regionIndex < scenario.replicaCount; regionIndex++) {
        new AbandoningClient(shard, clients, regionIndex).scheduleTraffic();
      }
    }
    if (scenario.conditionalKeyCount > 0) {
      new ConditionalWorkload(shard, clients).scheduleTraffic();
    }
    if (scenario.updateTraffic.keyCount() > 0) {
      new UpdateWorkload(shard, clients).scheduleTraffic();
    }
    new ExpiryWorkload(shard, clients).scheduleTraffic();
    if (scenario.cachedCallsPerSecond > 0) {
      new CachingWorkload(shard, clients).scheduleTraffic();
    }
    scenario.writeBursts.forEach(new BurstClients(shard.getContext(), clients)::scheduleBurst);
    sampleShardPeriodically();
    FinalProbes probes = new FinalProbes(shard, clients);
    List<Stage> stages =
        List.of(
            new Stage("MOVES", () -> {}, this::findUnfinishedMove),
            new Stage("RECOVERY", () -> {}, this::findUnfinishedWork),
            new Stage("LEFTOVER_ROWS", () -> {}, () -> ConvergenceCheck.findLeftoverRow(cluster)),
            new Stage("RECOVERY", probes::probeEveryNode, probes::findOpenProbes),
            new Stage("EXPIRY", () -> {}, () -> ConvergenceCheck.findRowWithDeadline(cluster)),
            new Stage("PURGE", () -> {}, () -> ConvergenceCheck.findTombstone(shard)),
            new Stage(
                "CONVERGENCE",
                () -> {},
                () -> ConvergenceCheck.findDivergence(shard, diskCopyCheck)),
            new Stage(
                "RECOVERY", () -> probes.readWrittenKeys(diskCopyCheck), probes::findOpenProbes));
    long endNanos = Math.max(scenario.getTrafficEndNanos(), scenario.getFaultsEndNanos());
    events.scheduleAt(endNanos + 1, () -> startStage(stages));
    events.runUntilStopped();
  }

  private void sampleShard() {
    availabilityCheck.sampleHealth();
    diskCopyCheck.checkAfterCatchUp();
  }

  private void sampleShardPeriodically() {
    sampleShard();
    events.scheduleAfter(SAMPLE_INTERVAL_NANOS, this::sampleShardPeriodically);
  }

  private void startStage(List<Stage> remainingStages) {
    if (remainingStages.isEmpty()) {
      events.stopRun();
      return;
    }
    remainingStages.getFirst().start().run();
    awaitStage(remainingStages, events.getNowNanos() + STAGE_TIMEOUT_NANOS);
  }

  private void awaitStage(List<Stage> remainingStages, long deadlineNanos) {
    Stage stage = remainingStages.getFirst();
    Optional<String> unmetCondition = stage.unmetConditionFinder().get();
    if (unmetCondition.isEmpty()) {
      startStage(remainingStages.subList(1, remainingStages.size()));
    } else if (events.getNowNanos()
        < Math.max(deadlineNanos, moveFaults.getFaultsEndNanos() + STAGE_TIMEOUT_NANOS)) {
      events.scheduleAfter(SAMPLE_INTERVAL_NANOS, () -> awaitStage(remainingStages, deadlineNanos));
    } else {
      throw new Violation(stage.checkName(), unmetCondition.get());
    }
  }

  private Optional<String> findUnfinishedMove() {
    int completedCount = cluster.getCompletedMoveCount();
    return completedCount == scenario.moves.size()
            && events.getNowNanos() > moveFaults.getFaultsEndNanos()
        ? Optional.empty()
        : Optional.of("move " + (completedCount + 1) + " does not complete");
  }

  private Optional<String> findUnfinishedWork() {
    for (Node node : cluster.listNodes()) {
      if (!node.isServing()) {
        return Optional.of(node + " does not serve");
      }
    }
    int openCallCount = clients.getOpenCallCount();
    return openCallCount == 0
        ? Optional.empty()
        : Optional.of(openCallCount + " requests have no outcome");
  }

  private void checkHistory() {
    HistoryChecker checker = new HistoryChecker(_ -> false, scenario.isWithinTimingAssumption());
    checker.addOperations(clients.getHistory());
    HistoryReport report = checker.finishCheck(0);
    worstBudgetShare = scenario.isWithinTimingAssumption() ? report.findWorstBudgetShare() : 0;
    for (Verdict verdict : report.findBrokenVerdicts()) {
      violations.add(
          "%s: %d violations; the first: %s"
              .formatted(
                  verdict.promise(), verdict.violationCount(), verdict.examples().getFirst()));
    }
    BudgetShareCheck shareCheck = new BudgetShareCheck(scenario, report.staleSeries());
    worstBudgetShare = Math.max(worstBudgetShare, shareCheck.getUsedShare());
    shareCheck.checkUsedShare();
  }

  private void addViolation(@Nullable String description) {
    violations.add(
        "%s (at %d ms)".formatted(description, events.getNowNanos() / Durations.MILLISECOND));
  }

  private SimulationResult buildResult() {
    for (Node node : cluster.listNodes()) {
      NodeProcess process = node.getProcess();
      if (process != null && trace.isLogging()) {
        trace.logLine(node + ": " + process.getReplica().describeStatus());
      }
    }
    Map<ReadPath, Long> readCounts = new EnumMap<>(ReadPath.class);
    for (ReadPath path : ReadPath.values()) {
      readCounts.put(path, clients.getDynamicReadCount(path));
    }
    return new SimulationResult(
        scenario,
        List.copyOf(violations),
        trace.getHash(),
        events.getNowNanos(),
        readCounts,
        clients.getAcknowledgedWriteCount(),
        worstBudgetShare,
        availabilityCheck.getEligibleCount(),
        availabilityCheck.getFailureCount());
  }
}
