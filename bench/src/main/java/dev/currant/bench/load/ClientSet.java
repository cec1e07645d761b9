package dev.currant.bench.load;

import dev.currant.bench.measure.Analyzer;
import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.server.config.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/** One {@link RecordingClient} per region. */
public final class ClientSet implements AutoCloseable {
  private final List<RecordingClient> clients = new ArrayList<>();

  private ClientSet() {}

  /**
   * Connects from every region of {@code topology}, with {@code configuration} applied to each
   * client.
   */
  public static ClientSet connectClients(
      Topology topology,
      Dataset dataset,
      Analyzer analyzer,
      UnaryOperator<ClientConfig.Builder> configuration) {
    ClientSet set = new ClientSet();
    try {
      for (String region : topology.regions()) {
        ClientConfig.Builder builder = ClientConfig.createBuilder().setRegion(region);
        // The other regions' nodes are seeds too, since this region's may be down.
        topology.nodes().stream()
            .sorted(Comparator.comparing(node -> !node.region().equals(region)))
            .forEach(node -> builder.addSeed(node.getAddress(region).toString()));
        CurrantClient client = CurrantClient.connect(configuration.apply(builder).build());
        set.clients.add(new RecordingClient(client, set.clients.size(), dataset, analyzer));
      }
      return set;
    } catch (CurrantException exception) {
      set.close();
      throw new IllegalStateException(
          "cannot connect to the cluster: " + exception.getMessage(), exception);
    }
  }

  RecordingClient getClient(int regionIndex) {
    return clients.get(regionIndex);
  }

  int getRegionCount() {
    return clients.size();
  }

  @Override
  public void close() {
    clients.forEach(RecordingClient::close);
  }
}
