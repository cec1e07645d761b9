package dev.currant.client;

import dev.currant.protocol.Limits;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.Slots;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A reply to TOPOLOGY: the slot map, and node addresses as one region sees them. Immutable once
 * published.
 */
final class Topology {
  record NodeAddress(String nodeId, InetSocketAddress socketAddress) {}

  final String clusterId;
  final long version;
  final String localRegion;
  final List<String> regions = new ArrayList<>();

  /** Indexed by shard, then by region. */
  final List<List<NodeAddress>> shards = new ArrayList<>();

  private final short[] shardIndexBySlot = new short[Slots.SLOT_COUNT];

  /** Decodes a reply and resolves its host names, so it may block. */
  Topology(RespReader reader) throws ProtocolException {
    reader.expectArray(5);
    clusterId = reader.readText();
    version = reader.readInteger();
    localRegion = reader.readText();
    for (int remaining = reader.readArrayLength(); remaining > 0; remaining--) {
      regions.add(reader.readText());
    }
    checkField(regions.size() <= Limits.MAX_REPLICA_COUNT, "too many regions");
    checkField(regions.contains(localRegion), "no region named " + localRegion);
    Arrays.fill(shardIndexBySlot, (short) -1);
    for (int remaining = reader.readArrayLength(); remaining > 0; remaining--) {
      reader.expectArray(2);
      readSlotRanges(reader, shards.size());
      shards.add(readReplicas(reader));
    }
    for (short shardIndex : shardIndexBySlot) {
      checkField(shardIndex >= 0, "a slot without a shard");
    }
  }

  int findShardIndex(byte[] key) {
    return shards.size() == 1 ? 0 : shardIndexBySlot[Slots.computeSlot(key)];
  }

  int getShardIndex(int slot) {
    return shardIndexBySlot[slot];
  }

  SessionToken createEmptyToken() {
    return new SessionToken(clusterId, regions.size());
  }

  /** Returns whether {@code other} differs at most in its version and its nodes. */
  boolean hasSameLayout(Topology other) {
    return clusterId.equals(other.clusterId)
        && regions.equals(other.regions)
        && shards.size() == other.shards.size()
        && Arrays.equals(shardIndexBySlot, other.shardIndexBySlot);
  }

  /**
   * Gives each host name whose lookup failed its address in {@code previous}, which has the same
   * layout. Call it before another thread can see this topology.
   */
  void keepResolvedAddresses(Topology previous) {
    for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
      List<NodeAddress> replicas = shards.get(shardIndex);
      for (int regionIndex = 0; regionIndex < replicas.size(); regionIndex++) {
        InetSocketAddress address = replicas.get(regionIndex).socketAddress();
        NodeAddress known = previous.shards.get(shardIndex).get(regionIndex);
        if (address.isUnresolved()
            && address.getHostString().equals(known.socketAddress().getHostString())
            && address.getPort() == known.socketAddress().getPort()) {
          replicas.set(regionIndex, known);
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

  private List<NodeAddress> readReplicas(RespReader reader) throws ProtocolException {
    reader.expectArray(regions.size());
    List<NodeAddress> replicas = new ArrayList<>();
    for (String region : regions) {
      reader.expectArray(4);
      String nodeId = reader.readText();
      checkField(reader.readText().equals(region), "replicas out of region order");
      String host = reader.readText();
      long port = reader.readInteger();
      checkField(port <= 65_535, "an invalid port");
      replicas.add(new NodeAddress(nodeId, new InetSocketAddress(host, (int) port)));
    }
    return replicas;
  }

  private static void checkField(boolean condition, String defect) throws ProtocolException {
    if (!condition) {
      throw new ProtocolException("TOPOLOGY reply has " + defect);
    }
  }
}
