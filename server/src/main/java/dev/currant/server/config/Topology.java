package dev.currant.server.config;

import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The layout of a cluster: every shard has exactly one node in every region. Immutable and valid;
 * the constructor throws {@link ConfigException} otherwise. {@link TopologyFile} has the JSON form.
 *
 * @param regions region names; a replica's index is its region's index
 */
public record Topology(
    String clusterId,
    long topologyVersion,
    List<String> regions,
    List<Shard> shards,
    List<Node> nodes) {

  /** An inclusive range of slots. */
  public record SlotRange(int first, int last) {}

  /** The slots that one group of replicas stores. */
  public record Shard(List<SlotRange> slots) {
    public Shard {
      slots = List.copyOf(slots);
    }
  }

  /**
   * One node. Both maps go from a region to the address that a process in that region connects to.
   * The entry of the node's own region is required: the node listens on its port, and it is the
   * default for the other regions.
   *
   * @param peerAddresses for replication; the port number serves both UDP and TCP
   * @param joinedVersion the topology version in which this node replaced another, or 0
   */
  public record Node(
      String id,
      String region,
      int shard,
      Map<String, Address> addresses,
      Map<String, Address> peerAddresses,
      long joinedVersion) {
    /** Creates a node that replaced none. */
    public Node(
        String id,
        String region,
        int shard,
        Map<String, Address> addresses,
        Map<String, Address> peerAddresses) {
      this(id, region, shard, addresses, peerAddresses, 0);
    }

    public Node {
      addresses = Map.copyOf(addresses);
      peerAddresses = Map.copyOf(peerAddresses);
    }

    /** Returns where a client or a forwarding node in {@code viewerRegion} connects. */
    public Address getAddress(String viewerRegion) {
      return selectAddress(addresses, "addresses", viewerRegion);
    }

    /** Returns where a replica in {@code viewerRegion} connects. */
    public Address getPeerAddress(String viewerRegion) {
      return selectAddress(peerAddresses, "peer_addresses", viewerRegion);
    }

    private Address selectAddress(Map<String, Address> map, String fieldName, String viewerRegion) {
      Address address = map.getOrDefault(viewerRegion, map.get(region));
      if (address == null) {
        throw new ConfigException(
            "%s of node '%s' has no entry for its region '%s'".formatted(fieldName, id, region));
      }
      return address;
    }
  }

  public Topology {
    regions = List.copyOf(regions);
    shards = List.copyOf(shards);
    nodes = List.copyOf(nodes);
    TopologyValidator.validateTopology(clusterId, topologyVersion, regions, shards, nodes);
  }

  /** Splits all slots into {@code shardCount} consecutive ranges of nearly equal size. */
  public static List<Shard> createEvenShards(int shardCount) {
    List<Shard> evenShards = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      int first = shardIndex * Slots.SLOT_COUNT / shardCount;
      int last = (shardIndex + 1) * Slots.SLOT_COUNT / shardCount - 1;
      evenShards.add(new Shard(List.of(new SlotRange(first, last))));
    }
    return evenShards;
  }

  /** Returns the node with the id {@code nodeId}, or throws {@link ConfigException}. */
  public Node getNode(String nodeId) {
    return nodes.stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "node_id is '%s'; the topology has the nodes %s"
                        .formatted(nodeId, nodes.stream().map(Node::id).toList())));
  }

  /** Returns how many nodes answer reads from their own copy, and so share the error budget. */
  public int countAnsweringNodes() {
    return nodes.size();
  }

  /** Returns the nodes of a shard in region order. */
  public List<Node> getReplicas(int shardIndex) {
    Node[] replicas = new Node[regions.size()];
    for (Node node : nodes) {
      if (node.shard() == shardIndex) {
        replicas[regions.indexOf(node.region())] = node;
      }
    }
    return List.of(replicas);
  }

  public Node getReplica(int shardIndex, String region) {
    return getReplicas(shardIndex).get(regions.indexOf(region));
  }

  public boolean hasReplacements() {
    return nodes.stream().anyMatch(node -> node.joinedVersion() > 0);
  }

  /** Returns whether {@code other} differs at most in its version and its nodes. */
  public boolean hasSameLayout(Topology other) {
    return clusterId.equals(other.clusterId)
        && regions.equals(other.regions)
        && shards.equals(other.shards);
  }

  /** Returns this topology with {@code replacement} instead of the node of its shard and region. */
  public Topology replaceNode(Node replacement) {
    Node replaced = getReplica(replacement.shard(), replacement.region());
    return new Topology(
        clusterId,
        Math.max(topologyVersion, replacement.joinedVersion()),
        regions,
        shards,
        nodes.stream().map(node -> node.equals(replaced) ? replacement : node).toList());
  }

  /**
   * Takes from {@code other} each node that joined later than its counterpart here. The order of
   * merges does not matter, so concurrent replacements converge and none is undone.
   */
  public Topology mergeReplacements(Topology other) {
    if (!hasSameLayout(other)) {
      throw new ConfigException("the topologies differ in cluster_id, regions or shards");
    }
    Comparator<Node> joinOrder =
        Comparator.comparingLong(Node::joinedVersion)
            .thenComparing(Node::id)
            .thenComparing(node -> node.getAddress(node.region()).toString());
    Topology merged = this;
    for (Node node : other.nodes) {
      if (node.joinedVersion() > 0
          && joinOrder.compare(node, getReplica(node.shard(), node.region())) > 0) {
        merged = merged.replaceNode(node);
      }
    }
    return merged;
  }

  /** Returns the nodes of a region in shard order. */
  public List<Node> getRegionNodes(String region) {
    return nodes.stream()
        .filter(node -> node.region().equals(region))
        .sorted(Comparator.comparingInt(Node::shard))
        .toList();
  }

  /** Returns a table from each slot to the index of its shard. */
  public int[] buildSlotTable() {
    int[] shardBySlot = new int[Slots.SLOT_COUNT];
    for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
      for (SlotRange range : shards.get(shardIndex).slots()) {
        Arrays.fill(shardBySlot, range.first(), range.last() + 1, shardIndex);
      }
    }
    return shardBySlot;
  }
}
