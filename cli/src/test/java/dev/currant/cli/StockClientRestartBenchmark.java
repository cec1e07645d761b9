package dev.currant.cli;

import dev.currant.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints stock clients' read latency in a rolling restart. See benchmarks/stock-client-restart.sh.
 */
class StockClientRestartBenchmark {
  @Test
  void measureReadLatency(@TempDir Path directory) throws IOException, InterruptedException {
    try (TestCluster cluster = TestCluster.createWithReadReplicaPorts(directory)) {
      cluster
          .startCluster(System.getProperty("currant.startOptions").split(" +", -1))
          .assertSuccess();
      List<String> nodeIds =
          new ArrayList<>(
              cluster.attachCluster().getAllNodes().stream().map(LocalNode::id).toList());
      if ("region".equals(System.getenv("RESTART_ORDER"))) {
        Collections.sort(nodeIds);
      }
      Map<String, List<StockReaders.Read>> readsByRegion =
          StockClientTraffic.runRollingRestart(cluster.attachCluster(), nodeIds);
      System.out.println(
          "| region | client | reads | failed | backward | p50 ms | p99 ms | p99.9 ms | max ms |");
      readsByRegion.forEach(StockClientRestartBenchmark::printRows);
    }
  }

  private static void printRows(String region, List<StockReaders.Read> reads) {
    List<StockReaders.Read> backwardReads = StockReaders.findBackwardReads(reads);
    for (String clientName : StockReaders.CLIENT_NAMES) {
      Predicate<StockReaders.Read> isOfClient = read -> read.clientName().equals(clientName);
      double[] millis =
          reads.stream()
              .filter(isOfClient)
              .mapToDouble(read -> (read.endNanos() - read.startNanos()) / 1e6)
              .sorted()
              .toArray();
      System.out.printf(
          "| %s | %s | %d | %d | %d | %.1f | %.1f | %.1f | %.0f |%n",
          region,
          clientName,
          millis.length,
          reads.stream().filter(isOfClient.and(StockReaders.Read::isFailed)).count(),
          backwardReads.stream().filter(isOfClient).count(),
          millis[millis.length / 2],
          millis[(int) (millis.length * 0.99)],
          millis[(int) (millis.length * 0.999)],
          millis[millis.length - 1]);
    }
  }
}
