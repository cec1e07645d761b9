package dev.currant.server.config;

import dev.currant.server.config.Topology.Node;
import dev.currant.server.config.Topology.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The changes of a {@link Topology} that concern regions without a voter.
 *
 * <p>Such a region has no index, since concurrent additions could draw the same one. Instead, a
 * shard has {@link #MAX_COPY_INDEX} positions that all reading regions share, and the topologies'
 * merge keeps the later entry of each. A region's first copy takes an odd position, and its second
 * an even one. See journal/reading-regions.md.
 */
public final class ReadingRegions {
  /** The most reading regions that have nodes at one time. */
  public static final int MAX_REGION_COUNT = 4;

  /** The most read replicas of a shard in all reading regions. */
  public static final int MAX_COPY_INDEX = MAX_REGION_COUNT * Topology.MAX_COPY_INDEX;

  private ReadingRegions() {}

  /** A name is never dropped, so the clients in a removed region still get topologies. */
  static List<String> collectNames(
      List<String> votingRegions, List<String> declaredNames, List<Node> readReplicaEntries) {
    return Stream.concat(
            declaredNames.stream(),
            readReplicaEntries.stream()
                .map(Node::region)
                .filter(region -> !votingRegions.contains(region)))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the nodes of all shards in {@code region}. */
  public static List<Node> listNodes(Topology topology, String region) {
    return topology.listReadReplicas().stream()
        .filter(node -> node.region().equals(region))
        .toList();
  }

  /**
   * Returns the next version of {@code topology}, in which each shard has at least {@code
   * copyCount} read replicas in {@code region}.
   *
   * @param nodeFactory gets each added position, first copies first and then by shard, and the
   *     topology with the nodes before it
   */
  public static Topology addRegion(
      Topology topology,
      String region,
      int copyCount,
      BiFunction<Position, Topology, Node> nodeFactory) {
    requireNoVoters(topology, region);
    if (copyCount < 1 || copyCount > Topology.MAX_COPY_INDEX) {
      throw new ConfigException(
          "copies is %d; it must be from 1 to %d".formatted(copyCount, Topology.MAX_COPY_INDEX));
    }
    Topology changed = topology.declareReadingRegions(List.of(region));
    for (int copyNumber = 1; copyNumber <= copyCount; copyNumber++) {
      for (int shard = 0; shard < topology.shards().size(); shard++) {
        if (changed.listRegionMembers(shard, region).size() < copyNumber) {
          changed =
              changed.putNode(
                  nodeFactory.apply(selectFreePosition(changed, shard, region), changed));
        }
      }
    }
    if (changed.readReplicaEntries().equals(topology.readReplicaEntries())) {
      throw new ConfigException(
          "region '%s' already has %d or more copies of every shard".formatted(region, copyCount));
    }
    return changed;
  }

  /** Returns the next version of {@code topology}, without the nodes of {@code region}. */
  public static Topology removeRegion(Topology topology, String region) {
    requireNoVoters(topology, region);
    if (!topology.readingRegions().contains(region)) {
      throw new ConfigException(
          "region is '%s'; the reading regions are %s"
              .formatted(region, topology.readingRegions()));
    }
    return topology.putNodes(
        listNodes(topology, region).stream()
            .map(node -> node.withRemovedVersion(topology.topologyVersion() + 1))
            .toList());
  }

  /** Returns 1 for the position of a region's first copy, and 2 for that of its second. */
  public static int computeCopyNumber(int copyIndex) {
    return (copyIndex - 1) % Topology.MAX_COPY_INDEX + 1;
  }

  /** Prefers a position that the region had before, and then one that no region had. */
  static Position selectFreePosition(Topology topology, int shard, String region) {
    List<Integer> freeCopyNumbers =
        new ArrayList<>(IntStream.rangeClosed(1, Topology.MAX_COPY_INDEX).boxed().toList());
    topology.listRegionMembers(shard, region).stream()
        .map(node -> computeCopyNumber(node.copyIndex()))
        .forEach(freeCopyNumbers::remove);
    if (freeCopyNumbers.isEmpty()) {
      throw Topology.createCopyLimitError(shard, region);
    }
    return IntStream.rangeClosed(1, MAX_COPY_INDEX)
        .filter(copyIndex -> computeCopyNumber(copyIndex) == freeCopyNumbers.getFirst())
        .mapToObj(copyIndex -> new Position(shard, region, copyIndex))
        .filter(topology::isVacant)
        .min(Comparator.comparingInt(position -> rankPosition(topology, position)))
        .orElseThrow(
            () ->
                new ConfigException(
                    "shard %d has copies in %d other reading regions, which is the limit"
                        .formatted(shard, MAX_REGION_COUNT)));
  }

  private static int rankPosition(Topology topology, Position position) {
    Node entry = topology.findEntry(position);
    if (entry == null) {
      return 1;
    }
    return entry.region().equals(position.region()) ? 0 : 2;
  }

  private static void requireNoVoters(Topology topology, String region) {
    if (topology.hasVoters(region)) {
      throw new ConfigException(
          "region '%s' has voters, so it is no reading region; 'cluster add-read-replica' and 'cluster remove-read-replica' change its read replicas"
              .formatted(region));
    }
  }
}
