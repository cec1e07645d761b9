package dev.currant.bench.scenario;

import dev.currant.client.ClientConfig;
import dev.currant.cluster.ClusterSpec;
import dev.currant.server.config.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One benchmark run. Times are seconds after the end of the warm-up.
 *
 * @param cluster the cluster to start, or the geometry and settings of an existing one
 * @param readReplicaRegions the indexes of the regions that have the read replicas of {@code
 *     cluster}
 * @param durationSeconds the least length of the measurement, which also lasts until every fault
 *     and bulk load has ended
 * @param nearCacheMegabytes the size of each measured client's near cache, or 0
 * @param limits the limits that are in force
 */
public record Scenario(
    ClusterSpec cluster,
    List<Integer> readReplicaRegions,
    Catalog catalog,
    double warmUpSeconds,
    double durationSeconds,
    List<Traffic> traffic,
    List<Fault> faults,
    boolean comparesReplicas,
    int nearCacheMegabytes,
    StockRouting stockRouting,
    Map<Limit, Double> limits) {

  /** Follows the ports of a default {@code cluster start}, so that both can run at once. */
  public static final int DEFAULT_BASE_PORT = 8400;

  /** The keys that are written before the warm-up. A key's index is its popularity rank. */
  public record Catalog(
      int keyCount, int minValueBytes, int maxValueBytes, ValueFormat valueFormat) {}

  public List<Traffic> listTraffic(Traffic.Kind kind) {
    return traffic.stream().filter(entry -> entry.kind() == kind).toList();
  }

  /** Returns the entries that share the report's rows for {@code name}. */
  public Stream<Traffic> streamTraffic(String name) {
    return traffic.stream().filter(entry -> entry.name().equals(name));
  }

  /** Returns a test of key indexes for those of {@code sale} traffic. */
  public IntPredicate selectSaleKeys() {
    return listTraffic(Traffic.Kind.SALE).stream()
        .<IntPredicate>map(sale -> sale::containsKey)
        .reduce(IntPredicate::or)
        .orElse(_ -> false);
  }

  /** Applies the settings of the clients that send measured requests. */
  public ClientConfig.Builder configureClient(ClientConfig.Builder builder) {
    return builder.setNearCacheBytes((long) nearCacheMegabytes << 20);
  }

  public int countReadReplicas(int regionIndex) {
    return readReplicaRegions.contains(regionIndex) ? cluster.readReplicaCount().orElse(0) : 0;
  }

  /** Returns all nodes by shard and region, each voter before its read replicas. */
  public List<Topology.Position> listNodePositions() {
    List<String> regions = cluster.listVotingRegions();
    List<Topology.Position> positions = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < cluster.shardCount(); shardIndex++) {
      for (int regionIndex = 0; regionIndex < regions.size(); regionIndex++) {
        for (int copyIndex = 0; copyIndex <= countReadReplicas(regionIndex); copyIndex++) {
          positions.add(new Topology.Position(shardIndex, regions.get(regionIndex), copyIndex));
        }
      }
    }
    return positions;
  }

  public int getWriteQuorum() {
    String configured = cluster.settings().getOrDefault("write_quorum", "");
    return configured.matches("[1-9]")
        ? Integer.parseInt(configured)
        : cluster.listVotingRegions().size() / 2 + 1;
  }

  public double findNearestRttMillis(int regionIndex) {
    return streamRttMillis(regionIndex).min().orElse(0);
  }

  /** Returns the one-way delay of the region's slowest link. */
  public double findLongestDelayMillis(int regionIndex) {
    return streamRttMillis(regionIndex).max().orElse(0) / 2;
  }

  private DoubleStream streamRttMillis(int regionIndex) {
    String region = cluster.listRegions().get(regionIndex);
    return cluster.listDirectedLinks().stream()
        .filter(link -> link.source().equals(region))
        .mapToDouble(link -> link.settings().rttMs());
  }

  /** Returns the region whose nearest neighbor is farthest away. */
  public int findFarRegionIndex() {
    return IntStream.range(0, cluster.listRegions().size())
        .boxed()
        .max(Comparator.comparingDouble(this::findNearestRttMillis))
        .orElseThrow();
  }
}
