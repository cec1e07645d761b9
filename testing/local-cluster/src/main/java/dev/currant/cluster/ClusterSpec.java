package dev.currant.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.currant.cluster.deployment.Deployment;
import dev.currant.cluster.deployment.SharedSettings;
import dev.currant.cluster.link.DirectedLink;
import dev.currant.cluster.link.LinkSettings;
import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * What a local cluster consists of. Immutable; start from {@link #DEFAULT}.
 *
 * @param basePort the first of the 1,000 ports that the cluster may use
 * @param links one entry per pair of regions, in the order ab, ac, ..., bc, ...; its length
 *     determines the number of regions
 * @param settings server settings by name, for every node
 * @param readReplicaCount per shard and region; if empty, an existing cluster keeps its read
 *     replicas and a new one has none
 * @param emptyRegionCount how many of the last regions have links but no voters, so that they can
 *     become reading regions
 */
public record ClusterSpec(
    int shardCount,
    int basePort,
    List<LinkSettings> links,
    Map<String, String> settings,
    OptionalInt readReplicaCount,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int emptyRegionCount) {
  /** One shard in three regions with round trips of 12, 70 and 62 ms. */
  public static final ClusterSpec DEFAULT =
      new ClusterSpec(1, 7400, List.of(), Map.of()).withRttMs(List.of(12.0, 70.0, 62.0));

  public ClusterSpec {
    links = List.copyOf(links);
    int regionCount = computeRegionCount(links.size());
    if (emptyRegionCount < 0 || emptyRegionCount >= regionCount) {
      throw new IllegalArgumentException(
          "empty-regions is %d; with round trips for %d regions it must be from 0 to %d"
              .formatted(emptyRegionCount, regionCount, regionCount - 1));
    }
    PortLayout.validateBasePort(basePort);
    if (shardCount < 1 || shardCount > Slots.SLOT_COUNT) {
      throw new IllegalArgumentException(
          "shards is %d; it must be from 1 to %d".formatted(shardCount, Slots.SLOT_COUNT));
    }
    readReplicaCount.ifPresent(Deployment::validateReadReplicaCount);
    settings = SharedSettings.normalizeSettings(settings);
  }

  public ClusterSpec(
      int shardCount, int basePort, List<LinkSettings> links, Map<String, String> settings) {
    this(shardCount, basePort, links, settings, OptionalInt.empty(), 0);
  }

  /** Returns the number of region pairs, which is the length of a full list of round trips. */
  public static int computeLinkCount(int regionCount) {
    return regionCount * (regionCount - 1) / 2;
  }

  public ClusterSpec withShardCount(int value) {
    return new ClusterSpec(value, basePort, links, settings, readReplicaCount, emptyRegionCount);
  }

  public ClusterSpec withReadReplicaCount(int value) {
    return new ClusterSpec(
        shardCount, basePort, links, settings, OptionalInt.of(value), emptyRegionCount);
  }

  public ClusterSpec withEmptyRegionCount(int value) {
    return new ClusterSpec(shardCount, basePort, links, settings, readReplicaCount, value);
  }

  public ClusterSpec withBasePort(int value) {
    return new ClusterSpec(shardCount, value, links, settings, readReplicaCount, emptyRegionCount);
  }

  /** Replaces all links by ones with these round trips and no other impairment. */
  public ClusterSpec withRttMs(List<Double> values) {
    List<LinkSettings> newLinks = values.stream().map(LinkSettings::createDelayOnly).toList();
    return new ClusterSpec(
        shardCount, basePort, newLinks, settings, readReplicaCount, emptyRegionCount);
  }

  /** Changes every link, as in {@code withLinks(link -> link.withLossPercent(1))}. */
  public ClusterSpec withLinks(UnaryOperator<LinkSettings> change) {
    return new ClusterSpec(
        shardCount,
        basePort,
        links.stream().map(change).toList(),
        settings,
        readReplicaCount,
        emptyRegionCount);
  }

  /** Adds server settings, replacing those of the same name. */
  public ClusterSpec withSettings(Map<String, String> values) {
    Map<String, String> merged = new HashMap<>(settings);
    merged.putAll(SharedSettings.normalizeSettings(values));
    return new ClusterSpec(shardCount, basePort, links, merged, readReplicaCount, emptyRegionCount);
  }

  /** Returns the region names: a, b, c and so on. */
  public List<String> listRegions() {
    return IntStream.range(0, computeRegionCount(links.size()))
        .mapToObj(index -> Character.toString('a' + index))
        .toList();
  }

  public List<String> listVotingRegions() {
    return listRegions().subList(0, listRegions().size() - emptyRegionCount);
  }

  public List<String> listEmptyRegions() {
    return listRegions().subList(listVotingRegions().size(), listRegions().size());
  }

  /** Returns both directions of every link. */
  public List<DirectedLink> listDirectedLinks() {
    List<String> regions = listRegions();
    List<DirectedLink> directedLinks = new ArrayList<>();
    for (int first = 0; first < regions.size(); first++) {
      for (int second = first + 1; second < regions.size(); second++) {
        LinkSettings link = links.get(directedLinks.size() / 2);
        directedLinks.add(new DirectedLink(regions.get(first), regions.get(second), link));
        directedLinks.add(new DirectedLink(regions.get(second), regions.get(first), link));
      }
    }
    return directedLinks;
  }

  private static int computeRegionCount(int linkCount) {
    for (int regionCount = 1; regionCount <= Limits.MAX_REPLICA_COUNT; regionCount++) {
      if (computeLinkCount(regionCount) == linkCount) {
        return regionCount;
      }
    }
    throw new IllegalArgumentException(
        "rtt-ms has %d values; it must have one per pair of regions: 1, 3, 6 or 10"
            .formatted(linkCount));
  }
}
