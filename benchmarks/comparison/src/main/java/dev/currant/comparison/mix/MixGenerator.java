package dev.currant.comparison.mix;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.bench.mix.OpenLoop;
import dev.currant.comparison.workload.Measurement;
import dev.currant.comparison.workload.Parallel;
import dev.currant.comparison.workload.Stopwatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * Measures one store under the traffic of {@code bench}'s generator.
 *
 * @param processes whose CPU time the measurements report
 */
public record MixGenerator(
    ClientGroup clients,
    List<ProcessHandle> processes,
    int keyCount,
    KeyDistribution distribution) {
  private static final int PAGE_SIZE = 20;
  private static final double WRITES_PER_READ = 0.03;
  private static final int SALE_KEY_INDEX = 0;
  private static final double SALE_READS_PER_SECOND = 30_000;
  private static final double SALE_WRITES_PER_SECOND = 5_000;
  private static final int MAX_OUTSTANDING_REQUESTS = 32_768;

  /** What the reads and the writes of one run achieved. */
  public record Result(Measurement reads, Measurement writes, long lateRequestCount) {}

  /**
   * Runs the standard mix in open loop: half of the items are read singly and half in pages. Only
   * the far region reads, but each region writes 3% of that rate, so the far node does the work
   * that it would do if all regions read alike.
   */
  public Result runMix(double itemsPerSecond, Duration duration) throws InterruptedException {
    return runMix(itemsPerSecond, computeWriteRate(itemsPerSecond), duration);
  }

  /** As {@link #runMix(double, Duration)}, with {@code writesPerSecond} in all regions together. */
  public Result runMix(double itemsPerSecond, double writesPerSecond, Duration duration)
      throws InterruptedException {
    return runSources(itemsPerSecond, writesPerSecond, /* hasSale= */ false, duration);
  }

  /** As {@link #runMix(double, Duration)}, beside a flash sale of one key. */
  public Result runMixWithSale(double itemsPerSecond, Duration duration)
      throws InterruptedException {
    return runSources(
        itemsPerSecond, computeWriteRate(itemsPerSecond), /* hasSale= */ true, duration);
  }

  private double computeWriteRate(double itemsPerSecond) {
    return WRITES_PER_READ * itemsPerSecond * clients.writers().size();
  }

  private Result runSources(
      double itemsPerSecond, double writesPerSecond, boolean hasSale, Duration duration)
      throws InterruptedException {
    RequestTracker reads = new RequestTracker(MAX_OUTSTANDING_REQUESTS);
    RequestTracker writes = new RequestTracker(MAX_OUTSTANDING_REQUESTS);
    List<Runnable> sources = new ArrayList<>();
    for (StoreClient client : clients.readers()) {
      List<OpenLoop.Source> readSources =
          OpenLoop.createReadSources(
              itemsPerSecond / clients.readers().size(),
              PAGE_SIZE,
              distribution.createReadSampler(keyCount),
              (keyIndexes, dueNanos) ->
                  reads.sendOrFail(
                      dueNanos, keyIndexes.length, () -> sendRead(client, keyIndexes)));
      sources.add(() -> OpenLoop.runSources(duration, readSources));
    }
    sources.addAll(
        createWriteSources(writesPerSecond / clients.writers().size(), duration, writes));
    if (hasSale) {
      StoreClient reader = clients.readers().getFirst();
      StoreClient writer = clients.writers().getFirst();
      LongConsumer readSender =
          dueNanos -> reads.sendOrFail(dueNanos, 1, () -> reader.readItem(SALE_KEY_INDEX));
      LongConsumer writeSender =
          dueNanos -> writes.sendOrFail(dueNanos, 1, () -> writer.writeItem(SALE_KEY_INDEX));
      sources.add(() -> OpenLoop.runSource(SALE_READS_PER_SECOND, duration, readSender));
      sources.add(() -> OpenLoop.runSource(SALE_WRITES_PER_SECOND, duration, writeSender));
    }
    Stopwatch stopwatch = new Stopwatch(processes);
    Parallel.runTasks(sources, Runnable::run);
    return new Result(
        reads.finishRun(stopwatch), writes.finishRun(stopwatch), reads.getLateRequestCount());
  }

  /** Writes from all regions in open loop, at {@code writesPerSecond} in all. */
  public Measurement runSteadyWrites(double writesPerSecond, Duration duration)
      throws InterruptedException {
    RequestTracker writes = new RequestTracker(MAX_OUTSTANDING_REQUESTS);
    Stopwatch stopwatch = new Stopwatch(processes);
    Parallel.runTasks(
        createWriteSources(writesPerSecond / clients.writers().size(), duration, writes),
        Runnable::run);
    return writes.finishRun(stopwatch);
  }

  /** Writes from all regions in closed loop, with {@code windowSize} writes outstanding in all. */
  public Measurement runWrites(int windowSize, Duration duration) throws InterruptedException {
    RequestTracker writes = new RequestTracker(windowSize);
    Stopwatch stopwatch = new Stopwatch(processes);
    long endNanos = System.nanoTime() + duration.toNanos();
    IntSupplier keys = distribution.createWriteSampler(keyCount);
    while (System.nanoTime() - endNanos < 0) {
      for (StoreClient client : clients.writers()) {
        writes.sendWhenAdmitted(() -> client.writeItem(keys.getAsInt()));
      }
    }
    return writes.finishRun(stopwatch);
  }

  private List<Runnable> createWriteSources(
      double ratePerRegion, Duration duration, RequestTracker writes) {
    List<Runnable> sources = new ArrayList<>();
    for (StoreClient client : clients.writers()) {
      IntSupplier keys = distribution.createWriteSampler(keyCount);
      LongConsumer sender =
          dueNanos -> writes.sendOrFail(dueNanos, 1, () -> client.writeItem(keys.getAsInt()));
      sources.add(() -> OpenLoop.runSource(ratePerRegion, duration, sender));
    }
    return sources;
  }

  private static CompletionStage<?> sendRead(StoreClient client, int[] keyIndexes) {
    return keyIndexes.length == 1 ? client.readItem(keyIndexes[0]) : client.readPage(keyIndexes);
  }
}
