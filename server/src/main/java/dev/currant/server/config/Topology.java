package dev.currant.server.config;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a cluster: every shard has exactly one voter in each of {@code regions}, and
 * optionally read replicas, which may also be in {@link ReadingRegions}. Immutable and valid; the
 * constructor throws {@link ConfigException} otherwise. {@link TopologyFile} has the JSON form.
 *
 * @param regions region names; a voter's index is its region's index
 * @param readingRegions every region without a voter that was declared or has had a read replica
 * @param nodes the voters
 * @param readReplicaEntries the read replicas, and the last removed one of each vacant position
 */
public record Topology(
    String clusterId,
    long topologyVersion,
    List<String> regions,
    List<String> readingRegions,
    List<Shard> shards,
    List<Node> nodes,
    List<Node> readReplicaEntries,
    ReshardState resharding) {
  /** The most read replicas of a shard in one region. */
  public static final int MAX_COPY_INDEX = 2;

  /** Of two entries for one position, the greater one is the later. */
  private static final Comparator<Node> CHANGE_ORDER =
      Comparator.comparingLong(Node::getChangeVersion)
          .thenComparingLong(Node::removedVersion)
          .thenComparing(Node::id)
          .thenComparing(node -> node.getAddress(node.region()).toString());

  /** A role that one node has at a time. {@code copyIndex} is 0 for the voter. */
  public record Position(int shard, String region, int copyIndex) {
    /** Returns the default id of the node, such as a0, east-0 or east-0-r1. */
    public String formatNodeId() {
      return region
          + (region.length() == 1 ? "" : "-")
          + shard
          + (copyIndex == 0 ? "" : "-r" + copyIndex);
    }
  }

  /** Equal for all nodes that cannot be in a topology together. */
  private record MemberKey(int shard, int memberId) {}

  /** An inclusive range of slots. */
  public record SlotRange(int first, int last) {
    public static BitSet buildSlotSet(List<SlotRange> ranges) {
      BitSet slots = new BitSet(Slots.SLOT_COUNT);
      ranges.forEach(range -> slots.set(range.first(), range.last() + 1));
      return slots;
    }

    /** Returns the fewest ranges that hold {@code slots}, in ascending order. */
    public static List<SlotRange> listRanges(BitSet slots) {
      List<SlotRange> ranges = new ArrayList<>();
      for (int first = slots.nextSetBit(0); first >= 0; ) {
        int end = slots.nextClearBit(first);
        ranges.add(new SlotRange(first, end - 1));
        first = slots.nextSetBit(end);
      }
      return ranges;
    }

    public static int countSlots(List<SlotRange> ranges) {
      return ranges.stream().mapToInt(range -> range.last() - range.first() + 1).sum();
    }
  }

  /**
   * The slots that one group of replicas owns, which may be none.
   *
   * @param addedStep the {@link ReshardStep} that added the shard, or 0. It tells the shard from a
   *     removed one with the same index.
   */
  public record Shard(List<SlotRange> slots, int addedStep) {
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
   * @param joinedVersion the topology version in which this node was added or replaced another, or
   *     0
   * @param copyIndex 0 for a voter; from 1 for the read replicas of its shard and region. All
   *     reading regions share one range.
   * @param removedVersion the topology version in which this read replica was removed, or 0
   */
  public record Node(
      String id,
      String region,
      int shard,
      Map<String, Address> addresses,
      Map<String, Address> peerAddresses,
      long joinedVersion,
      int copyIndex,
      long removedVersion) {
    public Node(
        String id,
        Position position,
        Map<String, Address> addresses,
        Map<String, Address> peerAddresses,
        long joinedVersion) {
      this(
          id,
          position.region(),
          position.shard(),
          addresses,
          peerAddresses,
          joinedVersion,
          position.copyIndex(),
          0);
    }

    /** Creates a voter that replaced none. */
    public Node(
        String id,
        String region,
        int shard,
        Map<String, Address> addresses,
        Map<String, Address> peerAddresses) {
      this(id, new Position(shard, region, 0), addresses, peerAddresses, 0);
    }

    public Node {
      addresses = Map.copyOf(addresses);
      peerAddresses = Map.copyOf(peerAddresses);
    }

    public boolean isReadReplica() {
      return copyIndex > 0;
    }

    public Position getPosition() {
      return new Position(shard, region, copyIndex);
    }

    /** Returns a text that differs among all nodes that ever have this position. */
    public String formatIdentity() {
      return id + " " + joinedVersion + " " + getAddress(region);
    }

    public Node withRemovedVersion(long version) {
      return new Node(
          id, region, shard, addresses, peerAddresses, joinedVersion, copyIndex, version);
    }

    private long getChangeVersion() {
      return Math.max(joinedVersion, removedVersion);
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
    readingRegions = ReadingRegions.collectNames(regions, readingRegions, readReplicaEntries);
    shards = List.copyOf(shards);
    nodes = List.copyOf(nodes);
    readReplicaEntries =
        readReplicaEntries.stream()
            .sorted(
                Comparator.comparingInt(Node::copyIndex)
                    .thenComparingInt(Node::shard)
                    .thenComparing(Node::region))
            .toList();
    TopologyValidator.validateTopology(
        clusterId, topologyVersion, regions, readingRegions, shards, nodes, readReplicaEntries);
    TopologyValidator.validateResharding(resharding, shards);
  }

  /** Creates a topology without read replicas. */
  public Topology(
      String clusterId,
      long topologyVersion,
      List<String> regions,
      List<Shard> shards,
      List<Node> nodes) {
    this(
        clusterId,
        topologyVersion,
        regions,
        List.of(),
        shards,
        nodes,
        List.of(),
        ReshardState.INITIAL);
  }

  /** Splits all slots into {@code shardCount} consecutive ranges of nearly equal size. */
  public static List<Shard> createEvenShards(int shardCount) {
    List<Shard> evenShards = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      int first = shardIndex * Slots.SLOT_COUNT / shardCount;
      int last = (shardIndex + 1) * Slots.SLOT_COUNT / shardCount - 1;
      evenShards.add(new Shard(List.of(new SlotRange(first, last)), 0));
    }
    return evenShards;
  }

  public List<Node> listReadReplicas() {
    return readReplicaEntries.stream().filter(node -> node.removedVersion() == 0).toList();
  }

  /** Returns the voters, then the read replicas. */
  public List<Node> listAllNodes() {
    return Stream.concat(nodes.stream(), listReadReplicas().stream()).toList();
  }

  /** Returns the voters of a shard, then its read replicas. */
  public List<Node> listMembers(int shardIndex) {
    return listAllNodes().stream().filter(node -> node.shard() == shardIndex).toList();
  }

  /** Returns {@link #listMembers} of every shard by its index, in one pass over the nodes. */
  public Map<Integer, List<Node>> groupMembersByShard() {
    return listAllNodes().stream().collect(Collectors.groupingBy(Node::shard));
  }

  /** Returns the number of a node within its shard. A voter's is the index of its region. */
  public int getMemberId(Node node) {
    return computeMemberId(regions, node.getPosition());
  }

  static int computeMemberId(List<String> regions, Position position) {
    int regionIndex = regions.indexOf(position.region());
    return regionIndex >= 0
        ? position.copyIndex() * regions.size() + regionIndex
        : (1 + MAX_COPY_INDEX) * regions.size() + position.copyIndex() - 1;
  }

  private MemberKey createMemberKey(Position position) {
    return new MemberKey(position.shard(), computeMemberId(regions, position));
  }

  private Map<MemberKey, Node> indexEntries(Stream<Node> entries) {
    return entries.collect(
        Collectors.toMap(node -> createMemberKey(node.getPosition()), node -> node));
  }

  public boolean hasVoters(String region) {
    return regions.contains(region);
  }

  /** Returns the regions with voters, then the reading regions. */
  public List<String> listAllRegions() {
    return Stream.concat(regions.stream(), readingRegions.stream()).toList();
  }

  /**
   * Returns the voter of a shard in {@code region} if there is one, then its read replicas there.
   */
  public List<Node> listRegionMembers(int shardIndex, String region) {
    return listMembers(shardIndex).stream().filter(node -> node.region().equals(region)).toList();
  }

  /** Returns the exclusive upper bound of member ids. */
  public int getMemberIdCount() {
    return (1 + MAX_COPY_INDEX) * regions.size() + ReadingRegions.MAX_COPY_INDEX;
  }

  /** Returns, by member id, the nodes that {@code node} exchanges streams with. */
  public Map<Integer, Node> getPeers(Node node) {
    return listMembers(node.shard()).stream()
        .filter(peer -> !peer.equals(node) && !(peer.isReadReplica() && node.isReadReplica()))
        .collect(Collectors.toUnmodifiableMap(this::getMemberId, peer -> peer));
  }

  /** Returns the node with the id {@code nodeId}, or throws {@link ConfigException}. */
  public Node getNode(String nodeId) {
    return listAllNodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "node_id is '%s'; the topology has the nodes %s"
                        .formatted(nodeId, listAllNodes().stream().map(Node::id).toList())));
  }

  /** Returns how many nodes answer reads from their own copy, and so share the error budget. */
  public int countAnsweringNodes() {
    return nodes.size();
  }

  /** Returns the voters of a shard in region order. */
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

  /**
   * Returns the node with the shard and member id of {@code position}, which may be a removed one,
   * or null.
   */
  public @Nullable Node findEntry(Position position) {
    MemberKey key = createMemberKey(position);
    return streamEntries()
        .filter(node -> createMemberKey(node.getPosition()).equals(key))
        .findFirst()
        .orElse(null);
  }

  /** Returns the entries that were written after the cluster's creation. */
  public List<Node> listChangedEntries() {
    return streamEntries().filter(node -> node.getChangeVersion() > 0).toList();
  }

  private Stream<Node> streamEntries() {
    return Stream.concat(nodes.stream(), readReplicaEntries.stream());
  }

  /** Returns a vacant position for a read replica in the shard and region of a node. */
  public Position getFreePosition(String nodeId) {
    Node node = getNode(nodeId);
    if (!hasVoters(node.region())) {
      return ReadingRegions.selectFreePosition(this, node.shard(), node.region());
    }
    for (int copyIndex = 1; copyIndex <= MAX_COPY_INDEX; copyIndex++) {
      Position position = new Position(node.shard(), node.region(), copyIndex);
      if (isVacant(position)) {
        return position;
      }
    }
    throw createCopyLimitError(node.shard(), node.region());
  }

  boolean isVacant(Position position) {
    Node entry = findEntry(position);
    return entry == null || entry.removedVersion() > 0;
  }

  static ConfigException createCopyLimitError(int shardIndex, String region) {
    return new ConfigException(
        "shard %d has %d read replicas in region '%s', which is the limit"
            .formatted(shardIndex, MAX_COPY_INDEX, region));
  }

  /**
   * Returns the positions of the shards that are missing from {@code shardCount}, the voters first.
   * Each has the read replicas of shard 0.
   */
  public List<Position> listAddedPositions(int shardCount) {
    return IntStream.range(shards.size(), shardCount)
        .boxed()
        .flatMap(
            shard ->
                listMembers(0).stream()
                    .map(node -> new Position(shard, node.region(), node.copyIndex())))
        .sorted(Comparator.comparingInt(Position::copyIndex))
        .toList();
  }

  /** Returns whether {@code other} has the same cluster id, regions and initial slot map. */
  public boolean hasSameOrigin(Topology other) {
    return clusterId.equals(other.clusterId)
        && regions.equals(other.regions)
        && Arrays.equals(
            new SlotMap(this).getInitialOwners(), new SlotMap(other).getInitialOwners());
  }

  /** Returns whether both topologies have a shard at {@code shardIndex}, and the same one. */
  public boolean hasSameShard(Topology other, int shardIndex) {
    return shardIndex < Math.min(shards.size(), other.shards.size())
        && shards.get(shardIndex).addedStep() == other.shards.get(shardIndex).addedStep();
  }

  public boolean hasSlots(int shardIndex) {
    return !shards.get(shardIndex).slots().isEmpty();
  }

  /**
   * Returns whether the shard has given up slots. The record of a slot names only its first and its
   * previous owner, so this misses an added shard whose former slots have all moved again.
   */
  public boolean hasFormerSlots(int shardIndex) {
    int addedStep = shards.get(shardIndex).addedStep();
    return resharding.movedRanges().stream()
        .anyMatch(
            range ->
                (range.previousShard() == shardIndex && range.epoch() > addedStep)
                    || (range.initialShard() == shardIndex && addedStep == 0));
  }

  /** Returns the moves that have been chosen, and whose slots have not been handed off yet. */
  public List<SlotMove> listActiveMoves() {
    return resharding.activeMoves();
  }

  /** Returns the active move from or to a shard, or null. */
  public @Nullable SlotMove findActiveMove(int shardIndex) {
    return listActiveMoves().stream()
        .filter(move -> move.sourceShard() == shardIndex || move.destinationShard() == shardIndex)
        .findFirst()
        .orElse(null);
  }

  /** Adds or removes the shards of a chosen step, and makes its moves active. Idempotent. */
  public Topology applyStep(ReshardStep step) {
    return ShardChanges.applyStep(this, step);
  }

  /** Returns a step number that rises whenever a shard is removed, and rarely otherwise. */
  public int findLastRemovalStep() {
    return ShardChanges.findLastRemovalStep(this);
  }

  /** Gives the slots of {@code move} to its destination, if that move is active. */
  public Topology completeMove(SlotMove move) {
    return ShardChanges.completeMoves(this, List.of(move));
  }

  /** See {@link ReshardState#raiseRegisters}. */
  public Topology raiseRegisters(long ballot, @Nullable ReshardStep proposal) {
    ReshardState raised = resharding.raiseRegisters(ballot, proposal);
    return raised.equals(resharding)
        ? this
        : new Topology(
            clusterId,
            topologyVersion,
            regions,
            readingRegions,
            shards,
            nodes,
            readReplicaEntries,
            raised);
  }

  /** Returns this topology with {@code entry} instead of any other at its position. */
  public Topology putNode(Node entry) {
    return putNodes(List.of(entry));
  }

  /** As {@link #putNode} for {@code entries} at distinct positions, but validates only once. */
  Topology putNodes(List<Node> entries) {
    if (entries.isEmpty()) {
      return this;
    }
    Map<MemberKey, Node> entriesByKey = indexEntries(entries.stream());
    return new Topology(
        clusterId,
        entries.stream().mapToLong(Node::getChangeVersion).reduce(topologyVersion, Math::max),
        regions,
        readingRegions,
        shards,
        nodes.stream()
            .map(node -> entriesByKey.getOrDefault(createMemberKey(node.getPosition()), node))
            .toList(),
        Stream.concat(
                readReplicaEntries.stream()
                    .filter(node -> !entriesByKey.containsKey(createMemberKey(node.getPosition()))),
                entries.stream().filter(Node::isReadReplica))
            .toList(),
        resharding);
  }

  /** Returns the next version of this topology, without the read replica {@code nodeId}. */
  public Topology removeReadReplica(String nodeId) {
    Node node = getNode(nodeId);
    if (!node.isReadReplica()) {
      throw new ConfigException(
          "node %s is a voter, which can be replaced but not removed".formatted(nodeId));
    }
    if (listRegionMembers(node.shard(), node.region()).size() == 1) {
      throw new ConfigException(
          "node %s is the only copy of shard %d in reading region '%s'; add another first, or run 'cluster remove-reading-region'"
              .formatted(nodeId, node.shard(), node.region()));
    }
    return putNode(node.withRemovedVersion(topologyVersion + 1));
  }

  /** Returns this topology with {@code names} among its reading regions. */
  public Topology declareReadingRegions(List<String> names) {
    return readingRegions.containsAll(names)
        ? this
        : new Topology(
            clusterId,
            topologyVersion,
            regions,
            Stream.concat(readingRegions.stream(), names.stream()).toList(),
            shards,
            nodes,
            readReplicaEntries,
            resharding);
  }

  /**
   * Takes from {@code other} each entry that changed later than its counterpart here. The order of
   * merges does not matter, so concurrent changes converge and none is undone.
   */
  public Topology mergeChanges(Topology other) {
    return mergeChanges(other, _ -> true);
  }

  /** As {@link #mergeChanges(Topology)}, without the changed nodes that fail {@code nodeFilter}. */
  public Topology mergeChanges(Topology other, Predicate<Node> nodeFilter) {
    if (!hasSameOrigin(other)) {
      throw new ConfigException("the topologies differ in cluster_id, regions or shards");
    }
    Topology merged =
        ShardChanges.mergeResharding(declareReadingRegions(other.readingRegions), other);
    Map<MemberKey, Node> counterparts = indexEntries(merged.streamEntries());
    List<Node> laterEntries = new ArrayList<>();
    for (Node node : other.listChangedEntries()) {
      Node counterpart = counterparts.get(createMemberKey(node.getPosition()));
      if (nodeFilter.test(node)
          && merged.hasSameShard(other, node.shard())
          && (counterpart == null || CHANGE_ORDER.compare(node, counterpart) > 0)) {
        laterEntries.add(node);
      }
    }
    return merged.putNodes(laterEntries);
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
