package dev.currant.cli;

import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.process.Polling;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Writers that count up in a few keys from every region, and {@link StockReaders} in each. */
final class StockClientTraffic implements AutoCloseable {
  private static final List<String> KEYS =
      IntStream.range(0, 6).mapToObj(index -> "counter:" + index).toList();

  private final LocalCluster cluster;
  private final List<CurrantClient> clients = new ArrayList<>();
  private final Map<String, StockReaders> readersByRegion = new TreeMap<>();
  private final ExecutorService writers = Executors.newCachedThreadPool();
  private final Set<String> writtenKeys = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  private StockClientTraffic(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Restarts the nodes in turn with SIGTERM under this traffic, and returns the reads by region.
   */
  static Map<String, List<StockReaders.Read>> runRollingRestart(
      LocalCluster cluster, List<String> nodeIds) throws IOException, InterruptedException {
    StockClientTraffic traffic = new StockClientTraffic(cluster);
    try (traffic) {
      traffic.startTraffic();
      for (String nodeId : nodeIds) {
        cluster.stopNode(nodeId);
        cluster.startNode(nodeId);
        cluster.waitUntilServing(List.of(nodeId), TestCluster.TIMEOUT);
      }
      traffic.waitForProgress();
    }
    Map<String, List<StockReaders.Read>> readsByRegion = new TreeMap<>();
    traffic.readersByRegion.forEach(
        (region, readers) -> readsByRegion.put(region, readers.listReads()));
    return readsByRegion;
  }

  @Override
  public void close() throws IOException {
    closed = true;
    writers.close();
    clients.forEach(CurrantClient::close);
    for (StockReaders readers : readersByRegion.values()) {
      readers.close();
    }
  }

  private void startTraffic() throws IOException, InterruptedException {
    List<String> regions = cluster.getSpec().listRegions();
    for (String region : regions) {
      clients.add(
          CurrantClient.connect(
              ClientConfig.createBuilder()
                  .addSeed(cluster.getSeedAddresses(region).getFirst())
                  .build()));
    }
    for (String key : KEYS) {
      writers.execute(() -> writeCounters(clients.get(KEYS.indexOf(key) % clients.size()), key));
    }
    waitForProgress();
    for (String region : regions) {
      readersByRegion.put(
          region,
          new StockReaders(
              Address.parseAddress(cluster.getSeedAddresses(region).getFirst()), KEYS));
    }
    waitForProgress();
  }

  private void waitForProgress() throws IOException {
    writtenKeys.clear();
    if (!Polling.waitUntil(() -> writtenKeys.size() == KEYS.size(), TestCluster.TIMEOUT)) {
      throw new IOException("only these keys are written: " + writtenKeys);
    }
    for (StockReaders readers : readersByRegion.values()) {
      readers.waitForReads();
    }
  }

  private void writeCounters(CurrantClient client, String key) {
    for (long counter = 1; !closed; counter++) {
      try {
        client.set(key, Long.toString(counter));
        writtenKeys.add(key);
      } catch (CurrantException exception) {
        // The next write follows this one whether or not it appears.
      }
    }
  }
}
