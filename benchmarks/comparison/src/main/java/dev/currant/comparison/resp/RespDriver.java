package dev.currant.comparison.resp;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.comparison.workload.Dataset;
import dev.currant.comparison.workload.Measurement;
import dev.currant.comparison.workload.Parallel;
import dev.currant.comparison.workload.Stopwatch;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/**
 * Drives one RESP server, Currant or Valkey, and compares every byte of every value.
 *
 * @param processes whose CPU time the measurements report
 */
public record RespDriver(
    InetSocketAddress address, List<ProcessHandle> processes, Dataset dataset, int threadCount) {
  private static final Duration SCAN_TIMEOUT = Duration.ofHours(1);
  private static final int MAX_SCAN_ATTEMPTS = 3;

  public Measurement measureWorkload(
      RespWorkload workload, KeyDistribution distribution, Duration duration)
      throws IOException, InterruptedException {
    return runWorkload(
        workload, () -> distribution.createReadSampler(dataset.getKeyCount()), duration);
  }

  /** Stores every key, with a shorter pipeline after the server has refused writes. */
  public Measurement loadDataset() throws IOException, InterruptedException {
    int pipelineDepth = Math.clamp((128 << 10) / dataset.getMaxValueBytes(), 1, 256);
    return scanKeys(
        attempt ->
            new RespWorkload(
                RespCommand.SET, 1, Math.max(1, pipelineDepth >> (2 * attempt)), 32, List.of()));
  }

  /** Reads and checks every key, which also fills the server's cache. */
  public Measurement readDataset() throws IOException, InterruptedException {
    return scanKeys(_ -> new RespWorkload(RespCommand.MGET, 20, 4, 16, List.of()));
  }

  private Measurement scanKeys(IntFunction<RespWorkload> workloadOfAttempt)
      throws IOException, InterruptedException {
    for (int attempt = 0; attempt < MAX_SCAN_ATTEMPTS; attempt++) {
      AtomicLong nextIndex = new AtomicLong();
      IntSupplier keys =
          () -> {
            long index = nextIndex.getAndIncrement();
            return index < dataset.getKeyCount() ? (int) index : -1;
          };
      Measurement measurement =
          runWorkload(workloadOfAttempt.apply(attempt), () -> keys, SCAN_TIMEOUT);
      if (measurement.errorCount() == 0 && measurement.itemCount() >= dataset.getKeyCount()) {
        return measurement;
      }
    }
    throw new IOException(
        "%s of all keys had errors in each of %d attempts"
            .formatted(workloadOfAttempt.apply(0), MAX_SCAN_ATTEMPTS));
  }

  private Measurement runWorkload(
      RespWorkload workload, Supplier<IntSupplier> keysOfThread, Duration duration)
      throws IOException, InterruptedException {
    List<DriverThread> threads = new ArrayList<>();
    try {
      for (int index = 0; index < workload.connectionCount(); index++) {
        if (index < threadCount) {
          threads.add(new DriverThread(keysOfThread.get()));
        }
        threads.get(index % threadCount).addConnection(address, dataset, workload);
      }
      Stopwatch stopwatch = new Stopwatch(processes);
      long endNanos = System.nanoTime() + duration.toNanos();
      Parallel.runTasks(threads, thread -> thread.runBatches(endNanos));
      Histogram latencyMicros = Measurement.createHistogram();
      for (DriverThread thread : threads) {
        latencyMicros.add(thread.latencyMicros);
      }
      threads.stream()
          .filter(thread -> thread.errorCount > 0)
          .findFirst()
          .ifPresent(thread -> System.err.println("error reply: " + thread.lastError));
      return stopwatch.createMeasurement(
          threads.stream().mapToLong(thread -> thread.itemCount).sum(),
          threads.stream().mapToLong(thread -> thread.errorCount).sum(),
          latencyMicros);
    } finally {
      for (DriverThread thread : threads) {
        thread.close();
      }
    }
  }
}
