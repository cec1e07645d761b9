package dev.currant.comparison;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.comparison.mix.ClientFleet;
import dev.currant.comparison.mix.ClientGroup;
import dev.currant.comparison.mix.CurrantStoreClient;
import dev.currant.comparison.mix.Loader;
import dev.currant.comparison.mix.MixGenerator;
import dev.currant.comparison.mix.StoreClient;
import dev.currant.comparison.workload.Dataset;
import dev.currant.comparison.workload.Measurement;
import dev.currant.comparison.workload.TcpTraffic;
import dev.currant.comparison.workload.ThreadTimes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fleet",
    description = "Measures a node's CPU time as its region's traffic comes from more TLS clients.")
final class FleetCommand implements Callable<Integer> {
  private static final int LOAD_WINDOW_SIZE = 4096;
  private static final int GENERATOR_THREAD_COUNT = 2;
  private static final int CONNECTING_THREAD_COUNT = 32;

  @Parameters(
      arity = "1..*",
      paramLabel = "HOST:PORT",
      description = "One node per region. The fleet is in the last one's region.")
  private List<String> addresses = List.of();

  @Option(names = "--ca-file", required = true, description = "The cluster's authority.")
  private Path caFile = Path.of("");

  @Option(names = "--clients", split = ",", description = "Each count gets a run.")
  private List<Integer> clientCounts = List.of(16, 1000);

  @Option(names = "--near-cache-mb", split = ",", description = "Each size gets a run.")
  private List<Integer> nearCacheSizesMb = List.of(0, 4);

  @Option(names = "--reads-per-s", description = "The items that the fleet reads.")
  private int readsPerSecond = 83_333;

  @Option(names = "--writes-per-s", description = "The writes of all regions together.")
  private int writesPerSecond = 7_500;

  @Option(names = "--warm-up-s", description = "The untimed seconds before each run.")
  private int warmUpSeconds = 10;

  @Mixin private DatasetOptions datasetOptions = new DatasetOptions(500_000);
  @Mixin private MeasurementOptions measurement = new MeasurementOptions(5);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Dataset dataset = datasetOptions.createDataset();
    List<StoreClient> writers = new ArrayList<>();
    for (String address : addresses.subList(0, addresses.size() - 1)) {
      writers.add(connectClient(address, 0, dataset));
    }
    try (StoreClient loader = connectClient(addresses.getFirst(), 0, dataset)) {
      new Loader(dataset.getKeyCount(), LOAD_WINDOW_SIZE, loader::writeItem).sendWrites();
    }
    for (int nearCacheMb : nearCacheSizesMb) {
      for (int clientCount : clientCounts) {
        try (ClientFleet fleet = connectFleet(clientCount, nearCacheMb, dataset)) {
          System.out.printf("%d clients, near caches of %d MiB: ", clientCount, nearCacheMb);
          measureFleet(fleet, writers, dataset);
        }
      }
    }
    writers.forEach(StoreClient::close);
    return 0;
  }

  /** Concurrently, since each client waits for round trips to the other regions. */
  private ClientFleet connectFleet(int clientCount, int nearCacheMb, Dataset dataset)
      throws InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(CONNECTING_THREAD_COUNT)) {
      Callable<StoreClient> connector =
          () -> connectClient(addresses.getLast(), nearCacheMb, dataset);
      return new ClientFleet(
          executor.invokeAll(Collections.nCopies(clientCount, connector)).stream()
              .map(Future::resultNow)
              .toList());
    }
  }

  private void measureFleet(ClientFleet fleet, List<StoreClient> otherWriters, Dataset dataset)
      throws IOException, InterruptedException {
    List<StoreClient> writers = new ArrayList<>(otherWriters);
    writers.add(fleet);
    MixGenerator generator =
        new MixGenerator(
            new ClientGroup(Collections.nCopies(GENERATOR_THREAD_COUNT, fleet), writers),
            measurement.requireProcesses(),
            dataset.getKeyCount(),
            KeyDistribution.ZIPF);
    generator.runMix(readsPerSecond, writesPerSecond, Duration.ofSeconds(warmUpSeconds));
    List<ThreadTimes> threadTimes = generator.processes().stream().map(ThreadTimes::new).toList();
    long startHitCount = fleet.getCacheHitCount();
    TcpTraffic startTraffic = TcpTraffic.readCounters(addresses.getLast());
    MixGenerator.Result result =
        generator.runMix(readsPerSecond, writesPerSecond, measurement.getDuration());
    TcpTraffic traffic =
        TcpTraffic.readCounters(addresses.getLast()).subtractCounters(startTraffic);
    Measurement reads = result.reads();
    System.out.printf(
        "%.3f cores, read p50 %.2f ms, p99 %.2f ms, %.0f%% hits, %d errors%n"
            + "  %.0f items/s, %.1f MB/s and %.0f packets/s between the fleet and the node%n  %s%n",
        reads.cpuSeconds() / reads.seconds(),
        reads.getLatencyMillis(50),
        reads.getLatencyMillis(99),
        100.0 * (fleet.getCacheHitCount() - startHitCount) / reads.itemCount(),
        reads.errorCount() + result.writes().errorCount(),
        reads.itemCount() / reads.seconds(),
        traffic.byteCount() / 1e6 / reads.seconds(),
        traffic.packetCount() / reads.seconds(),
        ThreadTimes.formatThreadGroups(threadTimes, 3));
  }

  private StoreClient connectClient(String address, int nearCacheMb, Dataset dataset)
      throws IOException {
    ClientConfig.Builder config =
        ClientConfig.createBuilder()
            .addSeed(address)
            .setCaFile(caFile)
            .setIoThreadCount(1)
            .setNearCacheBytes((long) nearCacheMb << 20);
    return new CurrantStoreClient(CurrantClient.connect(config.build()), dataset);
  }
}
