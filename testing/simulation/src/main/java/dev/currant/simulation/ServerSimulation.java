package dev.currant.simulation;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.simulation.check.Violation;
import dev.currant.simulation.importer.ImportWorkload;
import dev.currant.simulation.javaclient.JavaClientWorkload;
import dev.currant.simulation.resp.RespWorkload;
import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.runtime.Trace;
import dev.currant.simulation.scenario.ImportScenario;
import dev.currant.simulation.scenario.JavaClientScenario;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerFaultInjector;
import dev.currant.simulation.server.ServerMachine;
import dev.currant.simulation.server.ServerWorkload;
import dev.currant.simulation.update.ServerUpdateWorkload;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one scenario with servers on the calling thread, and checks it. */
public final class ServerSimulation {
  private static final long POLL_INTERVAL_NANOS = 20 * MILLISECOND;
  private static final long RECOVERY_TIMEOUT_NANOS = 20 * SECOND;

  /**
   * The outcome of one run.
   *
   * @param violations empty if every check passed; each starts with the name of its check
   */
  public record Result(
      List<String> violations, long traceHash, long simulatedNanos, long requestCount) {}

  private final ServerScenario scenario;
  private final EventQueue events = new EventQueue();
  private final Trace trace;
  private final ServerCluster cluster;
  private final ServerFaultInjector faults;
  private final ServerWorkload workload;
  private long timeoutNanos = RECOVERY_TIMEOUT_NANOS;

  private ServerSimulation(
      ServerScenario scenario,
      BiFunction<ServerCluster, ServerFaultInjector, ServerWorkload> workloadFactory,
      @Nullable Consumer<String> traceConsumer) {
    this.scenario = scenario;
    trace = new Trace(events, traceConsumer);
    SimulationContext context =
        new SimulationContext(events, new SplittableRandom(scenario.replicas.seed), trace);

    cluster = new ServerCluster(context, scenario);
    faults = new ServerFaultInjector(cluster);
    workload = workloadFactory.apply(cluster, faults);
  }

  /** A non-null {@code traceConsumer} gets a line for each fault, state change and command. */
  public static Result runScenario(
      ServerScenario scenario, @Nullable Consumer<String> traceConsumer) {
    return new ServerSimulation(scenario, RespWorkload::new, traceConsumer).runAndCheck();
  }

  /** As above, with the real importer in place of the RESP clients. */
  public static Result runScenario(
      ImportScenario scenario, @Nullable Consumer<String> traceConsumer) {
    return new ServerSimulation(
            scenario.servers(),
            (cluster, faults) -> new ImportWorkload(cluster, scenario, faults),
            traceConsumer)
        .runAndCheck();
  }

  /** As above, with the real Java client in place of the RESP clients. */
  public static Result runScenario(
      JavaClientScenario scenario, @Nullable Consumer<String> traceConsumer) {
    return new ServerSimulation(
            scenario.servers,
            (cluster, faults) -> new JavaClientWorkload(cluster, scenario, faults),
            traceConsumer)
        .runAndCheck();
  }

  /** As above, with atomic updates from both kinds of client. */
  public static Result runUpdates(
      ServerScenario scenario, @Nullable Consumer<String> traceConsumer) {
    return new ServerSimulation(scenario, ServerUpdateWorkload::new, traceConsumer).runAndCheck();
  }

  /** Runs {@code scenario} with the clients that {@code workloadFactory} creates. */
  public static Result runWorkload(
      ServerScenario scenario,
      BiFunction<ServerCluster, ServerFaultInjector, ServerWorkload> workloadFactory) {
    return new ServerSimulation(scenario, workloadFactory, null).runAndCheck();
  }

  private Result runAndCheck() {
    Throwable failure;
    try {
      runEvents();
      failure = cluster.getFailure();
      if (failure == null) {
        workload.checkHistory();
      }
    } catch (RuntimeException | AssertionError | StackOverflowError error) {
      failure = Objects.requireNonNullElse(cluster.getFailure(), error);
    } finally {
      if (trace.isLogging()) {
        cluster.listMachines().forEach(node -> trace.logLine(node + ": " + node.describeStatus()));
      }
      cluster.killProcesses();
    }
    return new Result(
        failure == null ? List.of() : List.of(describeFailure(failure)),
        trace.getHash(),
        events.getNowNanos(),
        workload.getRequestCount());
  }

  private void runEvents() {
    scenario.describeScenario().forEach(trace::logLine);
    faults.scheduleFaults();
    workload.scheduleTraffic();
    events.scheduleAt(scenario.trafficEndNanos, this::awaitRecovery);
    events.runUntilStopped();
  }

  private void awaitRecovery() {
    awaitCondition("RECOVERY", this::findUnfinishedRecovery, this::awaitClients);
  }

  private Optional<String> findUnfinishedRecovery() {
    int moveCount = cluster.getReplicas().getCompletedMoveCount();
    if (moveCount < scenario.replicas.moves.size()
        || events.getNowNanos() <= faults.getFaultsEndNanos()) {
      return Optional.of("only " + moveCount + " moves have completed");
    }
    return findNode(node -> !node.isReady())
        .map(node -> node + " is not ready: " + node.describeStatus());
  }

  private void awaitClients() {
    timeoutNanos += workload.getFinalTimeoutNanos();
    workload.startFinalRequests();
    awaitCondition("RECOVERY", workload::findUnfinishedWork, this::awaitMemoryRelease);
  }

  private void awaitMemoryRelease() {
    awaitCondition(
        "MEMORY_LEAK",
        () ->
            findNode(node -> node.getChargedBytes() != 0)
                .map(node -> node + " charges idle clients " + node.getChargedBytes() + " bytes"),
        events::stopRun);
  }

  private Optional<ServerMachine> findNode(Predicate<ServerMachine> filter) {
    return cluster.listMachines().stream().filter(filter).findFirst();
  }

  /** Runs {@code continuation} once {@code obstacleFinder} finds nothing left to wait for. */
  private void awaitCondition(
      String checkName, Supplier<Optional<String>> obstacleFinder, Runnable continuation) {
    Optional<String> obstacle = obstacleFinder.get();
    if (obstacle.isEmpty()) {
      continuation.run();
    } else if (events.getNowNanos()
        < Math.max(scenario.trafficEndNanos, faults.getFaultsEndNanos()) + timeoutNanos) {
      events.scheduleAfter(
          POLL_INTERVAL_NANOS, () -> awaitCondition(checkName, obstacleFinder, continuation));
    } else {
      throw new Violation(checkName, obstacle.get());
    }
  }

  private static String describeFailure(Throwable failure) {
    if (failure instanceof Violation) {
      return failure.getMessage() + " (in the run with servers)";
    }
    StringWriter stackTrace = new StringWriter();
    failure.printStackTrace(new PrintWriter(stackTrace));
    return "EXCEPTION: " + String.join("\n", stackTrace.toString().lines().limit(12).toList());
  }
}
