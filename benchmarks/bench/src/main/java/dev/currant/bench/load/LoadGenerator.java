package dev.currant.bench.load;

import dev.currant.bench.measure.StockLedger;
import dev.currant.bench.mix.OpenLoop;
import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.Traffic;
import dev.currant.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Sends a scenario's traffic, with one {@link OpenLoop} thread per region. */
public final class LoadGenerator {
  private final List<CompletableFuture<Void>> threads = new ArrayList<>();
  private final List<OpenLoop> loops = new ArrayList<>();

  private final List<TrafficSource> sources;

  private LoadGenerator(List<TrafficSource> sources) {
    this.sources = sources;
  }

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
    LoadGenerator generator = new LoadGenerator(sources);
    for (int regionIndex : clients.listRegionIndexes()) {
      OpenLoop loop = new OpenLoop(timeline, random.split());
      sources.forEach(source -> source.addSourcesTo(loop, regionIndex, random.split()));
      generator.loops.add(loop);
      generator.threads.add(tasks.startTask(loop::runArrivals));
    }
    return generator;
  }

  /** Returns when no thread sends any more. Requests may still be in flight. */
  public void stopTraffic() {
    loops.forEach(OpenLoop::stopArrivals);
    threads.forEach(CompletableFuture::join);
  }

  /** Writes each checkout's counter. One process calls it, before any sends traffic. */
  public static void writeStocks(Scenario scenario, ClientSet clients) {
    for (Traffic traffic : scenario.listTraffic(Traffic.Kind.CHECKOUT)) {
      new CheckoutSource(traffic, clients).writeStock();
    }
  }

  /** Call it once, after {@link #stopTraffic}. */
  public void waitForDecrements() {
    sources.stream()
        .flatMap(TrafficSource::streamCheckout)
        .forEach(CheckoutSource::waitForDecrements);
  }

  /** Reads each checkout's counter. Call it after the decrements of all processes have ended. */
  public List<StockLedger.Part> finishSales() {
    return sources.stream()
        .flatMap(TrafficSource::streamCheckout)
        .map(CheckoutSource::finishSale)
        .toList();
  }
}
