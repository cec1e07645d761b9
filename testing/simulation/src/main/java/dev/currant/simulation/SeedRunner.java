package dev.currant.simulation;

import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ScenarioGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds on several threads. Each run stays on one thread. */
public final class SeedRunner {
  private final long firstSeed;
  private final long seedCount;
  private final long maxFailureCount;
  private final Consumer<SimulationResult> resultListener;
  private final AtomicLong startedSeedCount = new AtomicLong();

  /** Guarded by this runner's monitor. */
  private final SeedSummary summary = new SeedSummary();

  /**
   * Creates a runner that starts no further seed after {@code maxFailureCount} have failed.
   *
   * @param resultListener gets each result, on any thread, one at a time
   */
  public SeedRunner(
      long firstSeed,
      long seedCount,
      long maxFailureCount,
      Consumer<SimulationResult> resultListener) {
    this.firstSeed = firstSeed;
    this.seedCount = seedCount;
    this.maxFailureCount = maxFailureCount;
    this.resultListener = resultListener;
  }

  /** Returns the text that reports a failed seed and how to replay it. */
  public static String formatFailure(SimulationResult result) {
    long seed = result.scenario().seed;
    return "seed %d failed: %s%n  replay: ./currant simulate --seed %d --trace"
        .formatted(seed, String.join("\n  ", result.violations()), seed);
  }

  /** Runs the seed's scenarios, and returns the first failed result, or else the first. */
  public static SimulationResult runSeed(long seed, @Nullable Consumer<String> traceConsumer) {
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
      SimulationResult result = runSeed(firstSeed + seedIndex, null);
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
