package dev.currant.server.config;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import dev.currant.server.config.Topology.Node;
import dev.currant.server.config.Topology.Shard;
import dev.currant.server.config.Topology.SlotRange;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The invariants of a {@link Topology}. */
final class TopologyValidator {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private TopologyValidator() {}

  static void validateTopology(
      String clusterId,
      long version,
      List<String> regions,
      List<String> readingRegions,
      List<Shard> shards,
      List<Node> nodes,
      List<Node> readReplicaEntries) {
    validateName("cluster_id", clusterId);
    if (version < 0) {
      throw new ConfigException("topology_version is %d; it must be at least 0".formatted(version));
    }
    if (regions.isEmpty() || regions.size() > Limits.MAX_REPLICA_COUNT) {
      throw new ConfigException(
          "regions has %d entries; it must have from 1 to %d"
              .formatted(regions.size(), Limits.MAX_REPLICA_COUNT));
    }
    List<String> allRegions = Stream.concat(regions.stream(), readingRegions.stream()).toList();
    allRegions.forEach(region -> validateName("region", region));
    if (Set.copyOf(allRegions).size() < allRegions.size()) {
      throw new ConfigException("regions %s has a duplicate".formatted(allRegions));
    }
    validateSlots(shards);
    Set<String> nodeIds = new HashSet<>();
    for (Node node : Stream.concat(nodes.stream(), readReplicaEntries.stream()).toList()) {
      validateNode(node, allRegions, shards.size());
      if (node.joinedVersion() < 0 || node.joinedVersion() > version) {
        throw new ConfigException(
            "joined_version of node '%s' is %d; it must be from 0 to topology_version"
                .formatted(node.id(), node.joinedVersion()));
      }
      if (!nodeIds.add(node.id())) {
        throw new ConfigException("two nodes have the id '%s'".formatted(node.id()));
      }
    }
    validateReplicaCounts(regions, shards.size(), nodes);
    for (Node node : nodes) {
      if (node.copyIndex() != 0 || node.removedVersion() != 0) {
        throw new ConfigException(
            "node '%s' has copy_index or removed_version, so it belongs in read_replicas, not in nodes"
                .formatted(node.id()));
      }
    }
    validateReadReplicas(readReplicaEntries, regions, version);
  }

  private static void validateReadReplicas(List<Node> entries, List<String> regions, long version) {
    Set<List<Integer>> members = new HashSet<>();
    for (Node node : entries) {
      boolean hasVoter = regions.contains(node.region());
      int maxCopyIndex = hasVoter ? Topology.MAX_COPY_INDEX : ReadingRegions.MAX_COPY_INDEX;
      if (node.copyIndex() < 1
          || node.copyIndex() > maxCopyIndex
          || !members.add(
              List.of(node.shard(), Topology.computeMemberId(regions, node.getPosition())))) {
        throw new ConfigException(
            "copy_index of read replica '%s' is %d; it must be from 1 to %d, and unique in its shard and %s"
                .formatted(
                    node.id(),
                    node.copyIndex(),
                    maxCopyIndex,
                    hasVoter ? "region" : "all reading regions"));
      }
      if (node.removedVersion() != 0
          && (node.removedVersion() <= node.joinedVersion() || node.removedVersion() > version)) {
        throw new ConfigException(
            "removed_version of read replica '%s' is %d; it must be above joined_version and at most topology_version"
                .formatted(node.id(), node.removedVersion()));
      }
    }
  }

  private static void validateName(String fieldName, String name) {
    if (!NAME.matcher(name).matches()) {
      throw new ConfigException(
          "%s is '%s'; it must match %s".formatted(fieldName, name, NAME.pattern()));
    }
  }

  private static void validateSlots(List<Shard> shards) {
    BitSet assignedSlots = new BitSet(Slots.SLOT_COUNT);
    for (Shard shard : shards) {
      for (SlotRange range : shard.slots()) {
        validateRange(range);
        int assignedSlot = assignedSlots.nextSetBit(range.first());
        if (assignedSlot >= 0 && assignedSlot <= range.last()) {
          throw new ConfigException("slot %d is in two slot ranges".formatted(assignedSlot));
        }
        assignedSlots.set(range.first(), range.last() + 1);
      }
    }
    if (assignedSlots.nextClearBit(0) < Slots.SLOT_COUNT) {
      throw new ConfigException("slot %d is in no shard".formatted(assignedSlots.nextClearBit(0)));
    }
  }

  static void validateRange(SlotRange range) {
    if (range.first() < 0 || range.first() > range.last() || range.last() >= Slots.SLOT_COUNT) {
      throw new ConfigException(
          "slot range [%d, %d] must be ascending and within [0, %d]"
              .formatted(range.first(), range.last(), Slots.SLOT_COUNT - 1));
    }
  }

  static void validateResharding(ReshardState state, List<Shard> shards) {
    state.movedRanges().forEach(range -> validateRange(range.slots()));
    Set<Integer> movingShards = new HashSet<>();
    for (SlotMove move : state.activeMoves()) {
      for (int shardIndex : List.of(move.sourceShard(), move.destinationShard())) {
        if (shardIndex < 0 || shardIndex >= shards.size() || !movingShards.add(shardIndex)) {
          throw new ConfigException(
              "active_moves names shard %d, which does not exist or is named twice"
                  .formatted(shardIndex));
        }
      }

      BitSet foreignSlots = (BitSet) move.slots().clone();
      foreignSlots.andNot(SlotRange.buildSlotSet(shards.get(move.sourceShard()).slots()));
      if (!foreignSlots.isEmpty()) {
        throw new ConfigException(
            "active_moves takes slot %d from shard %d, which does not own it"
                .formatted(foreignSlots.nextSetBit(0), move.sourceShard()));
      }
    }
  }

  private static void validateNode(Node node, List<String> regions, int shardCount) {
    validateName("node id", node.id());
    Set<String> usedRegions = new HashSet<>(node.addresses().keySet());
    usedRegions.addAll(node.peerAddresses().keySet());
    usedRegions.add(node.region());
    regions.forEach(usedRegions::remove);
    if (!usedRegions.isEmpty()) {
      throw new ConfigException(
          "node '%s' names the regions %s; the topology has the regions %s"
              .formatted(node.id(), usedRegions, regions));
    }
    if (node.shard() < 0 || node.shard() >= shardCount) {
      throw new ConfigException(
          "shard of node '%s' is %d; it must be from 0 to %d"
              .formatted(node.id(), node.shard(), shardCount - 1));
    }
    if (node.getAddress(node.region()).port() == node.getPeerAddress(node.region()).port()) {
      throw new ConfigException(
          "node '%s' has the same port in addresses and peer_addresses".formatted(node.id()));
    }
  }

  private static void validateReplicaCounts(
      List<String> regions, int shardCount, List<Node> nodes) {
    int[][] nodeCounts = new int[shardCount][regions.size()];
    for (Node node : nodes) {
      if (!regions.contains(node.region())) {
        throw new ConfigException(
            "node '%s' is in the reading region '%s', so it belongs in read_replicas, not in nodes"
                .formatted(node.id(), node.region()));
      }
      nodeCounts[node.shard()][regions.indexOf(node.region())]++;
    }
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      for (int regionIndex = 0; regionIndex < regions.size(); regionIndex++) {
        int nodeCount = nodeCounts[shardIndex][regionIndex];
        if (nodeCount != 1) {
          throw new ConfigException(
              "shard %d has %d nodes in region '%s'; it must have 1"
                  .formatted(shardIndex, nodeCount, regions.get(regionIndex)));
        }
      }
    }
  }
}
