package dev.currant.cli;

import dev.currant.simulation.SeedResult;
import dev.currant.simulation.SeedRunner;
import dev.currant.simulation.SeedSummary;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs seeds of the fault simulation. */
@Command(
    name = "simulate",
    description = "Runs the replication protocol under seeded faults and checks every promise.")
final class SimulateCommand implements Callable<Integer> {
  private static final int DEFAULT_SEED_COUNT = 1000;
  private static final int MAX_THREAD_COUNT = 1024;
  private static final int PROGRESS_INTERVAL_SEED_COUNT = 5000;

  @Spec
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  private CommandSpec specification;

  @Option(names = "--seed", paramLabel = "S", description = "The first seed (default: 0).")
  private @Nullable Long firstSeed;

  @Option(
      names = "--count",
      paramLabel = "N",
      description =
          "The number of consecutive seeds (default: 1 with --seed, else "
              + DEFAULT_SEED_COUNT
              + ").")
  private @Nullable Long seedCount;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one per core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description =
          "Start no further seed after this many have failed (default: ${DEFAULT-VALUE}).")
  private long maxFailureCount = 20;

  @Option(
      names = "--trace",
      description = "Print the scenario of one seed, and its faults, state changes and requests.")
  private boolean printsTrace;

  private long finishedSeedCount;

  @Override
  public Integer call() {
    long startSeed = firstSeed == null ? 0 : firstSeed;
    long count = seedCount != null ? seedCount : firstSeed != null ? 1 : DEFAULT_SEED_COUNT;
    OptionRanges.checkRange("--count", count, 1, Integer.MAX_VALUE);
    OptionRanges.checkRange("--threads", threadCount, 1, MAX_THREAD_COUNT);
    OptionRanges.checkRange("--max-failures", maxFailureCount, 1, Integer.MAX_VALUE);
    if (printsTrace && count != 1) {
      throw new IllegalArgumentException(
          "--trace needs a single seed; give --seed without --count");
    }
    if (!printsTrace) {
      silenceReplicaLogs();
    }
    boolean hasPassed = printsTrace ? traceSeed(startSeed) : runSeeds(startSeed, count);
    return hasPassed ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private boolean traceSeed(long seed) {
    PrintWriter output = specification.commandLine().getOut();
    SeedResult result = SeedRunner.runSeed(seed, line -> output.print(line + "\n"));
    boolean hasPassed = result.violations().isEmpty();
    output.println(hasPassed ? "seed " + seed + " passed" : SeedRunner.formatFailure(result));
    return hasPassed;
  }

  private boolean runSeeds(long startSeed, long count) {
    PrintWriter output = specification.commandLine().getOut();
    long startNanos = System.nanoTime();
    SeedSummary summary =
        new SeedRunner(startSeed, count, maxFailureCount, this::reportResult).runSeeds(threadCount);
    summary.formatLines().forEach(output::println);
    output.printf(
        "%d s on %d threads%n",
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(), threadCount);
    return summary.getFailedSeedCount() == 0;
  }

  private void reportResult(SeedResult result) {
    if (!result.violations().isEmpty()) {
      specification.commandLine().getOut().println(SeedRunner.formatFailure(result));
    }
    if (++finishedSeedCount % PROGRESS_INTERVAL_SEED_COUNT == 0) {
      specification.commandLine().getErr().println(finishedSeedCount + " seeds done");
    }
  }

  static void silenceReplicaLogs() {
    System.setProperty("org.slf4j.simpleLogger.log.dev.currant.core", "off");
    System.setProperty("org.slf4j.simpleLogger.log.dev.currant.server", "off");
  }
}
