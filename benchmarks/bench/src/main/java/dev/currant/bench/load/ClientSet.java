package dev.currant.bench.load;

import dev.currant.bench.measure.Analyzer;
import dev.currant.bench.scenario.ClientMode;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.Traffic;
import dev.currant.bench.stock.StockClient;
import dev.currant.client.ClientConfig;
import dev.currant.client.ClientStatistics;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.server.config.Topology;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** One {@link RecordingClient} for each region that this process sends from. */
public final class ClientSet implements AutoCloseable {
  private final Map<Integer, RecordingClient> clients = new LinkedHashMap<>();

  private ClientSet() {}

  /**
   * Connects from the regions in {@code regionIndexes}, with {@code configuration} applied to each
   * client.
   */
  public static ClientSet connectClients(
      Topology topology,
      List<Integer> regionIndexes,
      Dataset dataset,
      Analyzer analyzer,
      UnaryOperator<ClientConfig.Builder> configuration) {
    ClientSet set = new ClientSet();
    try {
      for (int regionIndex : regionIndexes) {
        String region = topology.listAllRegions().get(regionIndex);
        ClientConfig.Builder builder = ClientConfig.createBuilder().setRegion(region);
        // The other regions' nodes are seeds too, since this region's may be down.
        topology.nodes().stream()
            .sorted(Comparator.comparing(node -> !node.region().equals(region)))
            .forEach(node -> builder.addSeed(node.getAddress(region).toString()));
        CurrantClient client = CurrantClient.connect(configuration.apply(builder).build());
        set.clients.put(regionIndex, new RecordingClient(client, regionIndex, dataset, analyzer));
      }
      return set;
    } catch (CurrantException exception) {
      set.close();
      throw new IllegalStateException(
          "cannot connect to the cluster: " + exception.getMessage(), exception);
    }
  }

  /** Connects the stock clients that the traffic of {@code scenario} needs. */
  public void connectStockClients(
      Topology topology, Scenario scenario, ClientCredentials credentials) {
    for (ClientMode mode : scenario.traffic().stream().map(Traffic::client).distinct().toList()) {
      if (mode != ClientMode.JAVA) {
        clients.forEach(
            (regionIndex, client) ->
                client.addStockClient(
                    mode,
                    new StockClient(
                        topology,
                        topology.listAllRegions().get(regionIndex),
                        mode,
                        scenario.stockRouting(),
                        credentials)));
      }
    }
  }

  /** Returns each client's counters by the index of its region. */
  public Map<Integer, ClientStatistics> collectStatistics() {
    Map<Integer, ClientStatistics> statistics = new LinkedHashMap<>();
    clients.forEach((regionIndex, client) -> statistics.put(regionIndex, client.getStatistics()));
    return statistics;
  }

  RecordingClient getClient(int regionIndex) {
    return Objects.requireNonNull(clients.get(regionIndex));
  }

  List<Integer> listRegionIndexes() {
    return List.copyOf(clients.keySet());
  }

  @Override
  public void close() {
    clients.values().forEach(RecordingClient::close);
  }
}
