package dev.currant.client.internal.topology;

import dev.currant.client.internal.platform.Platform;
import dev.currant.protocol.Limits;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.Slots;
import dev.currant.protocol.resp.RespReader;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A reply to TOPOLOGY: the slot map, and node addresses as one region sees them. Immutable once
 * published.
 */
public final class Topology {
  public record NodeAddress(String nodeId, String region, InetSocketAddress socketAddress) {}

  public final String clusterId;
  public final long version;

  /** A reading region is not among {@link #regions}. */
  public final String localRegion;

  /** The regions with voters. */
  public final List<String> regions = new ArrayList<>();

  /** Indexed by shard, then by region. */
  public final List<List<NodeAddress>> shards = new ArrayList<>();

  /** By shard: the read replicas in {@link #localRegion}. */
  public final List<List<NodeAddress>> readReplicas = new ArrayList<>();

  private final short[] shardIndexBySlot = new short[Slots.SLOT_COUNT];

  /** Decodes a reply and resolves its host names, so it may block. */
  Topology(RespReader reader, Platform platform) throws ProtocolException {
    reader.expectArray(5);
    clusterId = reader.readText();
    version = reader.readInteger();
    localRegion = reader.readText();
    for (int remaining = reader.readArrayLength(); remaining > 0; remaining--) {
      regions.add(reader.readText());
    }
    checkField(regions.size() <= Limits.MAX_REPLICA_COUNT, "too many regions");

    Arrays.fill(shardIndexBySlot, (short) -1);
    for (int remaining = reader.readArrayLength(); remaining > 0; remaining--) {
      int elementCount = reader.readArrayLength();
      checkField(
          elementCount == 2 || elementCount == 3, "a shard of " + elementCount + " elements");
      readSlotRanges(reader, shards.size());
      shards.add(readVoters(reader, platform));
      readReplicas.add(elementCount == 2 ? List.of() : readLocalReadReplicas(reader, platform));
    }
    for (short shardIndex : shardIndexBySlot) {
      checkField(shardIndex >= 0, "a slot without a shard");
    }
  }

  public int findShardIndex(byte[] key) {
    return shards.size() == 1 ? 0 : shardIndexBySlot[Slots.computeSlot(key)];
  }

  /** Returns the index of the client's region, which follows all others for a reading region. */
  public int getLocalRegionIndex() {
    return isInReadingRegion() ? regions.size() : regions.indexOf(localRegion);
  }

  public boolean isInReadingRegion() {
    return !regions.contains(localRegion);
  }

  public int getShardIndex(int slot) {
    return shardIndexBySlot[slot];
  }

  public SessionToken createEmptyToken() {
    return new SessionToken(clusterId, regions.size());
  }

  boolean isSameCluster(Topology other) {
    return clusterId.equals(other.clusterId) && regions.equals(other.regions);
  }

  public boolean hasSameSlotMap(Topology other) {
    return Arrays.equals(shardIndexBySlot, other.shardIndexBySlot);
  }

  /**
   * Gives each host name whose lookup failed its address in {@code previous}. Call it before
   * another thread can see this topology.
   */
  void keepResolvedAddresses(Topology previous) {
    for (int shardIndex = 0;
        shardIndex < Math.min(shards.size(), previous.shards.size());
        shardIndex++) {
      keepResolvedAddresses(shards.get(shardIndex), previous.shards.get(shardIndex));
      keepResolvedAddresses(readReplicas.get(shardIndex), previous.readReplicas.get(shardIndex));
    }
  }

  private static void keepResolvedAddresses(List<NodeAddress> nodes, List<NodeAddress> knownNodes) {
    for (int index = 0; index < nodes.size(); index++) {
      InetSocketAddress address = nodes.get(index).socketAddress();
      for (NodeAddress known : knownNodes) {
        if (address.isUnresolved()
            && address.getHostString().equals(known.socketAddress().getHostString())
            && address.getPort() == known.socketAddress().getPort()) {
          nodes.set(index, known);
        }
      }
    }
  }

  private void readSlotRanges(RespReader reader, int shardIndex) throws ProtocolException {
    for (int remaining = reader.readArrayLength(); remaining > 0; remaining--) {
      reader.expectArray(2);
      long firstSlot = reader.readInteger();
      long lastSlot = reader.readInteger();
      checkField(firstSlot <= lastSlot && lastSlot < Slots.SLOT_COUNT, "an invalid slot range");
      Arrays.fill(shardIndexBySlot, (int) firstSlot, (int) lastSlot + 1, (short) shardIndex);
    }
  }

  private List<NodeAddress> readVoters(RespReader reader, Platform platform)
      throws ProtocolException {
    reader.expectArray(regions.size());
    List<NodeAddress> voters = new ArrayList<>();
    for (String region : regions) {
      NodeAddress voter = readNode(reader, platform);
      checkField(voter.region().equals(region), "replicas out of region order");
      voters.add(voter);
    }
    return voters;
  }

  private List<NodeAddress> readLocalReadReplicas(RespReader reader, Platform platform)
      throws ProtocolException {
    List<NodeAddress> nodes = new ArrayList<>();
    for (int remaining = reader.readArrayLength(); remaining > 0; remaining--) {
      nodes.add(readNode(reader, platform));
    }
    nodes.removeIf(node -> !node.region().equals(localRegion));
    return nodes;
  }

  private static NodeAddress readNode(RespReader reader, Platform platform)
      throws ProtocolException {
    reader.expectArray(4);
    String nodeId = reader.readText();
    String region = reader.readText();
    String host = reader.readText();
    long port = reader.readInteger();
    checkField(port <= 65_535, "an invalid port");
    return new NodeAddress(nodeId, region, platform.resolveAddress(host, (int) port));
  }

  private static void checkField(boolean condition, String defect) throws ProtocolException {
    if (!condition) {
      throw new ProtocolException("TOPOLOGY reply has " + defect);
    }
  }
}
