package dev.currant.bench.mix;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/**
 * Runs Poisson arrivals on one thread, which never waits for a reply. When the thread is late it
 * sends the overdue requests at once, and their latency includes the delay.
 */
public final class OpenLoop {
  private static final long MAX_PARK_NANOS = 10_000_000;

  /** A stream of requests. {@code sender} gets each one's scheduled {@link System#nanoTime}. */
  public record Source(double requestsPerSecond, LongConsumer sender) {}

  private final Timeline timeline;
  private final SplittableRandom random;
  private final List<ArrivalProcess> processes = new ArrayList<>();
  private volatile boolean isStopped;

  public OpenLoop(Timeline timeline, SplittableRandom random) {
    this.timeline = timeline;
    this.random = random;
  }

  /** Runs {@code sources} at constant rates, from now on and with a new seed. */
  public static void runSources(Duration duration, List<Source> sources) {
    OpenLoop loop = new OpenLoop(new Timeline(System.nanoTime()), new SplittableRandom());
    double seconds = duration.toNanos() / 1e9;
    loop.addSources(new Traffic.Timing(0, seconds, seconds, 0, 0), sources);
    loop.runArrivals();
  }

  public static void runSource(double requestsPerSecond, Duration duration, LongConsumer sender) {
    runSources(duration, List.of(new Source(requestsPerSecond, sender)));
  }

  /**
   * Returns sources that read half of the items singly and half in pages. {@code sender} gets a
   * request's key indexes and scheduled time.
   */
  public static List<Source> createReadSources(
      double itemsPerSecond, int pageSize, IntSupplier keys, ObjLongConsumer<int[]> sender) {
    List<Source> sources = new ArrayList<>();
    for (int itemCount : new int[] {1, pageSize}) {
      sources.add(
          new Source(
              itemsPerSecond / 2 / itemCount,
              scheduledNanos -> {
                int[] keyIndexes = new int[itemCount];
                Arrays.setAll(keyIndexes, _ -> keys.getAsInt());
                sender.accept(keyIndexes, scheduledNanos);
              }));
    }
    return sources;
  }

  public void addSources(Traffic.Timing timing, List<Source> sources) {
    for (Source source : sources) {
      processes.add(
          new ArrivalProcess(timing, timeline, source.requestsPerSecond, random, source.sender));
    }
  }

  /** Returns after the last arrival, {@link #stopArrivals} or an interrupt. */
  public void runArrivals() {
    while (!processes.isEmpty() && !isStopped && !Thread.currentThread().isInterrupted()) {
      ArrivalProcess earliest = processes.getFirst();
      for (ArrivalProcess process : processes) {
        if (process.getNextArrivalNanos() < earliest.getNextArrivalNanos()) {
          earliest = process;
        }
      }
      long arrivalNanos = earliest.getNextArrivalNanos();
      if (arrivalNanos == Long.MAX_VALUE) {
        return;
      }
      long delayNanos = arrivalNanos - System.nanoTime();
      if (delayNanos <= 0) {
        earliest.runNextArrival();
      } else {
        LockSupport.parkNanos(Math.min(delayNanos, MAX_PARK_NANOS));
      }
    }
  }

  /** Any thread may call this. */
  public void stopArrivals() {
    isStopped = true;
  }
}
