package dev.currant.cluster.reshard;

import dev.currant.server.config.Address;
import dev.currant.server.config.ReshardStep;
import dev.currant.server.config.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Topologies of one region. */
final class TestTopologies {
  private TestTopologies() {}

  static Topology createTopology(int shardCount) {
    return new Topology(
        "test",
        1,
        List.of("a"),
        Topology.createEvenShards(shardCount),
        createNodes("n", 0, shardCount));
  }

  /** Returns the next step, which adds or removes shards. */
  static ReshardStep createResize(Topology topology, int shardCount, String nodeIdPrefix) {
    return new ReshardStep(
        topology.resharding().appliedStep() + 1,
        0,
        shardCount,
        createNodes(nodeIdPrefix, topology.shards().size(), shardCount),
        List.of());
  }

  private static List<Topology.Node> createNodes(String idPrefix, int firstShard, int endShard) {
    return IntStream.range(firstShard, endShard)
        .mapToObj(
            shard ->
                new Topology.Node(
                    idPrefix + shard,
                    "a",
                    shard,
                    Map.of("a", new Address("127.0.0.1", 1)),
                    Map.of("a", new Address("127.0.0.1", 2))))
        .toList();
  }
}
