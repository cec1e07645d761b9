package dev.currant.server.command;

import dev.currant.protocol.Slots;
import dev.currant.server.config.Address;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Topology;
import dev.currant.server.config.Topology.Node;
import dev.currant.server.config.Topology.SlotRange;
import dev.currant.server.forward.NodeHealth;
import dev.currant.server.resp.RespWriter;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The replies of {@code CLUSTER}. They list only this region's nodes, so that Redis Cluster clients
 * stay in their region. If a reading region lacks a shard, they list its voters instead. A shard's
 * primary is its healthiest copy, and among equals the voter. Immutable.
 */
final class SlotDiscovery {
  private static final int REDIS_NODE_ID_BYTES = 20;

  private final Topology topology;
  private final Node localNode;
  private final Map<String, NodeHealth> healthById;

  /** Each shard's copies in this region, the primary first. */
  private final List<List<Node>> shardCopies;

  /** A node that {@code healthById} lacks counts as down. */
  SlotDiscovery(NodeConfig config, Map<String, NodeHealth> healthById) {
    this.topology = config.getTopology();
    this.localNode = config.getNode();
    this.healthById = healthById;
    Set<Integer> localShards =
        topology.listAllNodes().stream()
            .filter(this::isLocal)
            .map(Node::shard)
            .collect(Collectors.toSet());
    this.shardCopies =
        List.copyOf(
            topology.listAllNodes().stream()
                .filter(
                    node ->
                        localShards.contains(node.shard()) ? isLocal(node) : !node.isReadReplica())
                .filter(node -> topology.hasSlots(node.shard()) || node.equals(localNode))
                .sorted(Comparator.comparing(this::getHealth))
                .collect(Collectors.groupingBy(Node::shard, TreeMap::new, Collectors.toList()))
                .values());
  }

  void writeSlots(RespWriter writer) {
    writer.writeArrayHeader(shardCopies.stream().mapToInt(copies -> getSlots(copies).size()).sum());
    for (List<Node> copies : shardCopies) {
      List<Node> listedCopies =
          copies.stream().filter(node -> node.equals(copies.getFirst()) || !isDown(node)).toList();
      for (SlotRange range : getSlots(copies)) {
        writer.writeArrayHeader(2 + listedCopies.size());
        writeRange(writer, range);
        for (Node node : listedCopies) {
          writer.writeArrayHeader(3);
          writeAddress(writer, node.getAddress(localNode.region()));
          writer.writeBulk(computeRedisId(topology, node));
        }
      }
    }
  }

  void writeShards(RespWriter writer) {
    writer.writeArrayHeader(shardCopies.size());
    for (List<Node> copies : shardCopies) {
      writer.writeMapHeader(2);
      writer.writeBulk("slots");
      writer.writeArrayHeader(2 * getSlots(copies).size());
      getSlots(copies).forEach(range -> writeRange(writer, range));
      writer.writeBulk("nodes");
      writer.writeArrayHeader(copies.size());
      for (Node node : copies) {
        Address address = node.getAddress(localNode.region());
        writer.writeMapHeader(7);
        List.of("id", computeRedisId(topology, node), "port").forEach(writer::writeBulk);
        writer.writeInteger(address.port());
        List.of("ip", address.host(), "endpoint", address.host()).forEach(writer::writeBulk);
        List.of("role", node.equals(copies.getFirst()) ? "master" : "replica")
            .forEach(writer::writeBulk);
        List.of("health", isDown(node) ? "fail" : "online").forEach(writer::writeBulk);
        writer.writeBulk("replication-offset");
        writer.writeInteger(0);
      }
    }
  }

  void writeNodes(RespWriter writer) {
    StringBuilder text = new StringBuilder();
    for (List<Node> copies : shardCopies) {
      for (Node node : copies) {
        boolean isPrimary = node.equals(copies.getFirst());
        Address address = node.getAddress(localNode.region());
        text.append(computeRedisId(topology, node)).append(' ').append(address.host()).append(':');
        text.append(address.port()).append('@').append(node.getPeerAddress(node.region()).port());
        text.append(node.equals(localNode) ? " myself," : " ")
            .append(isPrimary ? "master" : "slave");
        text.append(isDown(node) ? ",fail " : " ")
            .append(isPrimary ? "-" : computeRedisId(topology, copies.getFirst()));
        text.append(" 0 0 ")
            .append(topology.topologyVersion())
            .append(isDown(node) ? " disconnected" : " connected");
        if (isPrimary) {
          getSlots(copies)
              .forEach(
                  range -> text.append(' ').append(range.first()).append('-').append(range.last()));
        }
        text.append('\n');
      }
    }
    writer.writeVerbatim(text.toString());
  }

  /**
   * A node forwards around any fault of a shard that has a ready copy. One with a cold cache
   * counts, since it answers, and clients such as ioredis do not connect to a cluster that has
   * failed.
   */
  private boolean isAvailable(List<Node> members) {
    return members.stream()
        .map(this::getHealth)
        .anyMatch(health -> health == NodeHealth.HEALTHY || health == NodeHealth.COLD_CACHE);
  }

  void writeInfo(RespWriter writer) {
    int healthySlotCount =
        topology.groupMembersByShard().entrySet().stream()
            .filter(members -> isAvailable(members.getValue()))
            .map(Map.Entry::getKey)
            .flatMap(shard -> topology.shards().get(shard).slots().stream())
            .mapToInt(range -> range.last() - range.first() + 1)
            .sum();
    writer.writeVerbatim(
        String.join(
            "\r\n",
            "cluster_state:" + (healthySlotCount == Slots.SLOT_COUNT ? "ok" : "fail"),
            "cluster_slots_assigned:" + Slots.SLOT_COUNT,
            "cluster_slots_ok:" + healthySlotCount,
            "cluster_slots_pfail:0",
            "cluster_slots_fail:" + (Slots.SLOT_COUNT - healthySlotCount),
            "cluster_known_nodes:" + shardCopies.stream().mapToInt(List::size).sum(),
            "cluster_size:" + shardCopies.size(),
            "cluster_current_epoch:" + topology.topologyVersion(),
            "cluster_my_epoch:" + topology.topologyVersion(),
            ""));
  }

  static void writeRange(RespWriter writer, SlotRange range) {
    writer.writeInteger(range.first());
    writer.writeInteger(range.last());
  }

  static void writeAddress(RespWriter writer, Address address) {
    writer.writeBulk(address.host());
    writer.writeInteger(address.port());
  }

  /** Redis clients expect a node id of 40 hex digits. */
  static String computeRedisId(Topology topology, Node node) {
    byte[] name = (topology.clusterId() + "/" + node.id()).getBytes(StandardCharsets.UTF_8);
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(name);
      return HexFormat.of().formatHex(digest, 0, REDIS_NODE_ID_BYTES);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java platform has SHA-256", exception);
    }
  }

  private boolean isLocal(Node node) {
    return node.region().equals(localNode.region());
  }

  private NodeHealth getHealth(Node node) {
    return healthById.getOrDefault(node.id(), NodeHealth.DOWN);
  }

  /** The node that replies can at least forward. */
  private boolean isDown(Node node) {
    return getHealth(node) == NodeHealth.DOWN && !node.equals(localNode);
  }

  private List<SlotRange> getSlots(List<Node> copies) {
    return topology.shards().get(copies.getFirst().shard()).slots();
  }
}
