package dev.currant.comparison;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.client.CurrantClient;
import dev.currant.comparison.mix.ClientGroup;
import dev.currant.comparison.mix.CurrantStoreClient;
import dev.currant.comparison.mix.LettuceStoreClient;
import dev.currant.comparison.mix.Loader;
import dev.currant.comparison.mix.MixGenerator;
import dev.currant.comparison.mix.StoreClient;
import dev.currant.comparison.workload.Dataset;
import dev.currant.comparison.workload.ThreadTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cpu-time",
    description = "Measures the CPU time of one shard's nodes under steady traffic in each region.")
final class CpuTimeCommand implements Callable<Integer> {
  /** Items read and written per second, in all regions together. */
  enum Mix {
    /** One shard's share of scenarios/standard.yaml. */
    STANDARD(50_000, 1_500),
    WRITE_HEAVY(15_000, 15_000);

    final int readsPerSecond;
    final int writesPerSecond;

    Mix(int readsPerSecond, int writesPerSecond) {
      this.readsPerSecond = readsPerSecond;
      this.writesPerSecond = writesPerSecond;
    }
  }

  enum ClientKind {
    JAVA,
    /** Several connections, so that requests rarely share a packet. */
    RESP
  }

  private static final int RESP_CONNECTIONS_PER_REGION = 8;
  private static final int LOAD_WINDOW_SIZE = 4096;

  @Parameters(arity = "1..*", paramLabel = "HOST:PORT", description = "One node per region.")
  private List<String> addresses = List.of();

  @Option(names = "--mixes", split = ",", description = "${COMPLETION-CANDIDATES}.")
  private List<Mix> mixes = List.of(Mix.values());

  @Option(names = "--clients", split = ",", description = "${COMPLETION-CANDIDATES}.")
  private List<ClientKind> clientKinds = List.of(ClientKind.values());

  @Mixin private DatasetOptions datasetOptions = new DatasetOptions(200_000);

  @Option(names = "--warm-up-s", description = "The untimed seconds of each mix and client.")
  private int warmUpSeconds = 8;

  @Mixin private MeasurementOptions measurement = new MeasurementOptions(8);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Dataset dataset = datasetOptions.createDataset();
    int keyCount = dataset.getKeyCount();
    try (StoreClient client =
        connectClient(clientKinds.getFirst(), addresses.getFirst(), dataset)) {
      new Loader(keyCount, LOAD_WINDOW_SIZE, client::writeItem).sendWrites();
    }
    List<ProcessHandle> nodes = measurement.requireProcesses();
    for (boolean timed : List.of(false, true)) {
      for (ClientKind kind : clientKinds) {
        try (ClientGroup clients = connectClients(kind, dataset)) {
          MixGenerator generator = new MixGenerator(clients, nodes, keyCount, KeyDistribution.ZIPF);
          for (Mix mix : mixes) {
            runMix(generator, mix, Duration.ofSeconds(timed ? 1 : warmUpSeconds));
            if (timed) {
              measureMix(generator, mix, kind);
            }
          }
        }
      }
    }
    return 0;
  }

  private void measureMix(MixGenerator generator, Mix mix, ClientKind kind)
      throws InterruptedException {
    List<ThreadTimes> threadTimes = generator.processes().stream().map(ThreadTimes::new).toList();
    MixGenerator.Result result = runMix(generator, mix, measurement.getDuration());
    System.out.printf(
        "%s %s: %.3f cores, read p99 %.2f ms, write p50 %.1f ms, %d errors%n  %s%n",
        mix,
        kind,
        result.reads().cpuSeconds() / result.reads().seconds(),
        result.reads().getLatencyMillis(99),
        result.writes().getLatencyMillis(50),
        result.reads().errorCount() + result.writes().errorCount(),
        ThreadTimes.formatThreadGroups(threadTimes, 8));
  }

  private static MixGenerator.Result runMix(MixGenerator generator, Mix mix, Duration duration)
      throws InterruptedException {
    return generator.runMix(mix.readsPerSecond, mix.writesPerSecond, duration);
  }

  private ClientGroup connectClients(ClientKind kind, Dataset dataset) {
    ClientGroup clients = new ClientGroup(new ArrayList<>(), new ArrayList<>());
    int readerCount = kind == ClientKind.JAVA ? 1 : RESP_CONNECTIONS_PER_REGION;
    for (String address : addresses) {
      clients.writers().add(connectClient(kind, address, dataset));
      for (int index = 0; index < readerCount; index++) {
        clients.readers().add(connectClient(kind, address, dataset));
      }
    }
    return clients;
  }

  private static StoreClient connectClient(ClientKind kind, String address, Dataset dataset) {
    return kind == ClientKind.JAVA
        ? new CurrantStoreClient(CurrantClient.connect(address), dataset)
        : new LettuceStoreClient(address, dataset);
  }
}
