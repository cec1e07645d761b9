package dev.currant.simulation;

import dev.currant.simulation.scenario.ImportScenarioGenerator;
import dev.currant.simulation.scenario.JavaClientScenarioGenerator;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScenarioGenerator;
import dev.currant.simulation.scenario.ServerScenarioGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds on several threads. Each run stays on one thread. */
public final class SeedRunner {
  /** A run with servers takes about as long as the other runs of a seed. */
  private static final int SERVER_SEED_INTERVAL = 2;

  private static final int JAVA_CLIENT_SEED_INTERVAL = 4;
  private static final int IMPORT_SEED_INTERVAL = 8;

  private final long firstSeed;
  private final long seedCount;
  private final long maxFailureCount;
  private final Consumer<SeedResult> resultListener;
  private final AtomicLong startedSeedCount = new AtomicLong();

  /** Guarded by this runner's monitor. */
  private final SeedSummary summary = new SeedSummary();

  /**
   * Creates a runner that starts no further seed after {@code maxFailureCount} have failed.
   *
   * @param resultListener gets each result, on any thread, one at a time
   */
  public SeedRunner(
      long firstSeed, long seedCount, long maxFailureCount, Consumer<SeedResult> resultListener) {
    this.firstSeed = firstSeed;
    this.seedCount = seedCount;
    this.maxFailureCount = maxFailureCount;
    this.resultListener = resultListener;
  }

  /** Returns the text that reports a failed seed and how to replay it. */
  public static String formatFailure(SeedResult result) {
    long seed = result.getSeed();
    return "seed %d failed: %s%n  replay: ./currant simulate --seed %d --trace"
        .formatted(seed, String.join("\n  ", result.violations()), seed);
  }

  /** Runs the seed's scenarios of the replicas alone, and then any with servers. */
  public static SeedResult runSeed(long seed, @Nullable Consumer<String> traceConsumer) {
    return new SeedResult(
        runReplicaScenarios(seed, traceConsumer), runServerScenario(seed, traceConsumer));
  }

  private static ServerSimulation.Result runServerScenario(
      long seed, @Nullable Consumer<String> traceConsumer) {
    if (seed % SERVER_SEED_INTERVAL == 0) {
      return ServerSimulation.runScenario(
          ServerScenarioGenerator.generateFocusedScenario(seed), traceConsumer);
    }
    if (seed % IMPORT_SEED_INTERVAL == 3) {
      return ServerSimulation.runScenario(
          ImportScenarioGenerator.generateScenario(seed), traceConsumer);
    }
    return seed % JAVA_CLIENT_SEED_INTERVAL == 1
        ? ServerSimulation.runScenario(
            JavaClientScenarioGenerator.generateScenario(seed), traceConsumer)
        : ServerSimulation.runUpdates(
            JavaClientScenarioGenerator.generateScenario(seed).servers, traceConsumer);
  }

  private static SimulationResult runReplicaScenarios(
      long seed, @Nullable Consumer<String> traceConsumer) {
    List<SimulationResult> results = new ArrayList<>();
    for (Scenario scenario : ScenarioGenerator.generateScenarios(seed)) {
      results.add(Simulation.runScenario(scenario, traceConsumer));
      if (!results.getLast().violations().isEmpty()) {
        return results.getLast();
      }
    }
    return results.getFirst();
  }

  public SeedSummary runSeeds(int threadCount) {
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      List<CompletableFuture<Void>> workers = new ArrayList<>();
      for (int count = 0; count < threadCount; count++) {
        workers.add(CompletableFuture.runAsync(this::runNextSeeds, executor));
      }
      workers.forEach(CompletableFuture::join);
    }
    return summary;
  }

  private void runNextSeeds() {
    long seedIndex;
    while ((seedIndex = startedSeedCount.getAndIncrement()) < seedCount) {
      SeedResult result = runSeed(firstSeed + seedIndex, null);
      synchronized (this) {
        summary.addResult(result);
        resultListener.accept(result);
        if (summary.getFailedSeedCount() >= maxFailureCount) {
          startedSeedCount.set(seedCount);
        }
      }
    }
  }
}
