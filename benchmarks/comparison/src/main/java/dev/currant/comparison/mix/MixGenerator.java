package dev.currant.comparison.mix;

import dev.currant.comparison.workload.KeyDistribution;
import dev.currant.comparison.workload.Measurement;
import dev.currant.comparison.workload.Parallel;
import dev.currant.comparison.workload.Stopwatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * Sends traffic to one store.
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
    double singlesPerSecond = itemsPerSecond / 2 / clients.readers().size();
    double requestsPerSecond = singlesPerSecond + singlesPerSecond / PAGE_SIZE;
    for (StoreClient client : clients.readers()) {
      IntSupplier keys = distribution.createReadSampler(keyCount);
      LongConsumer sender = dueNanos -> sendRead(client, keys, reads, dueNanos);
      sources.add(() -> runArrivals(requestsPerSecond, duration, sender));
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
      sources.add(() -> runArrivals(SALE_READS_PER_SECOND, duration, readSender));
      sources.add(() -> runArrivals(SALE_WRITES_PER_SECOND, duration, writeSender));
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

  /** Calls {@code sender} with each due time of a Poisson process. */
  public static void runArrivals(double ratePerSecond, Duration duration, LongConsumer sender) {
    long startNanos = System.nanoTime();
    double offsetNanos = 0;
    while (offsetNanos < duration.toNanos()) {
      long dueNanos = startNanos + (long) offsetNanos;
      for (long nanos = dueNanos - System.nanoTime();
          nanos > 0;
          nanos = dueNanos - System.nanoTime()) {
        LockSupport.parkNanos(nanos);
      }
      sender.accept(dueNanos);
      offsetNanos += ThreadLocalRandom.current().nextExponential() * 1e9 / ratePerSecond;
    }
  }

  private List<Runnable> createWriteSources(
      double ratePerRegion, Duration duration, RequestTracker writes) {
    List<Runnable> sources = new ArrayList<>();
    for (StoreClient client : clients.writers()) {
      IntSupplier keys = distribution.createWriteSampler(keyCount);
      LongConsumer sender =
          dueNanos -> writes.sendOrFail(dueNanos, 1, () -> client.writeItem(keys.getAsInt()));
      sources.add(() -> runArrivals(ratePerRegion, duration, sender));
    }
    return sources;
  }

  private static void sendRead(
      StoreClient client, IntSupplier keys, RequestTracker reads, long dueNanos) {
    if (ThreadLocalRandom.current().nextInt(PAGE_SIZE + 1) > 0) {
      reads.sendOrFail(dueNanos, 1, () -> client.readItem(keys.getAsInt()));
    } else {
      int[] keyIndexes = new int[PAGE_SIZE];
      Arrays.setAll(keyIndexes, _ -> keys.getAsInt());
      reads.sendOrFail(dueNanos, PAGE_SIZE, () -> client.readPage(keyIndexes));
    }
  }
}
