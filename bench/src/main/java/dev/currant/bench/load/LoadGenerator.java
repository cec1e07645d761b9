package dev.currant.bench.load;

import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Traffic;
import dev.currant.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Sends the open-loop traffic, with one thread per region. A thread never waits for a reply. When
 * it is late it sends the overdue requests at once, and their latency includes the delay.
 */
public final class LoadGenerator {
  private static final long MAX_PARK_NANOS = 10_000_000;

  private final List<CompletableFuture<Void>> threads = new ArrayList<>();
  private volatile boolean isStopped;

  private LoadGenerator() {}

  public static LoadGenerator startTraffic(
      List<Traffic> traffic,
      ClientSet clients,
      Timeline timeline,
      SplittableRandom random,
      TaskGroup tasks) {
    // The ids below the maximum region count belong to the clients' default sessions.
    AtomicInteger nextSessionId = new AtomicInteger(Limits.MAX_REPLICA_COUNT);
    List<TrafficSource> sources =
        IntStream.range(0, traffic.size())
            .mapToObj(
                index ->
                    new TrafficSource(traffic.get(index), index, clients, tasks, nextSessionId))
            .toList();
    LoadGenerator generator = new LoadGenerator();
    for (int regionIndex : clients.listRegionIndexes()) {
      List<ArrivalProcess> processes = new ArrayList<>();
      for (TrafficSource source : sources) {
        processes.addAll(source.createProcesses(regionIndex, timeline, random));
      }
      if (!processes.isEmpty()) {
        generator.threads.add(tasks.startTask(() -> generator.runProcesses(processes)));
      }
    }
    return generator;
  }

  /** Returns when no thread sends any more. Requests may still be in flight. */
  public void stopTraffic() {
    isStopped = true;
    threads.forEach(CompletableFuture::join);
  }

  private void runProcesses(List<ArrivalProcess> processes) {
    while (!isStopped && !Thread.currentThread().isInterrupted()) {
      ArrivalProcess earliest = processes.getFirst();
      for (ArrivalProcess process : processes) {
        if (process.getNextArrivalNanos() < earliest.getNextArrivalNanos()) {
          earliest = process;
        }
      }
      long nowNanos = System.nanoTime();
      if (earliest.getNextArrivalNanos() <= nowNanos) {
        earliest.runNextArrival();
      } else {
        LockSupport.parkNanos(
            Math.min(earliest.getNextArrivalNanos(), nowNanos + MAX_PARK_NANOS) - nowNanos);
      }
    }
  }
}
