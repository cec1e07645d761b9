package dev.currant.server.command;

import dev.currant.protocol.Slots;
import dev.currant.server.config.Address;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Topology;
import dev.currant.server.config.Topology.Node;
import dev.currant.server.config.Topology.SlotRange;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.RespWriter;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/**
 * Slot discovery. {@code CLUSTER} lists only this region's nodes, each as a primary, so that Redis
 * Cluster clients stay in their region. {@code TOPOLOGY} lists all. Owned by one I/O thread.
 */
final class ClusterCommands {
  private static final int REDIS_NODE_ID_BYTES = 20;

  private final Arguments arguments;
  private final RespWriter writer;
  private final Supplier<NodeConfig> configs;
  private final Node localNode;
  private Topology topology;
  private List<Node> regionNodes;

  ClusterCommands(Arguments arguments, RespWriter writer, Supplier<NodeConfig> configs) {
    this.arguments = arguments;
    this.writer = writer;
    this.configs = configs;
    this.localNode = configs.get().getNode();
    refreshTopology();
  }

  private void refreshTopology() {
    topology = configs.get().getTopology();
    regionNodes = topology.getRegionNodes(localNode.region());
  }

  void executeCluster() {
    refreshTopology();
    switch (arguments.getText(1).toUpperCase(Locale.ROOT) + "/" + arguments.getCount()) {
      case "SLOTS/2" -> writeSlots();
      case "SHARDS/2" -> writeShards();
      case "NODES/2" -> writeNodes();
      case "INFO/2" -> writeInfo();
      case "MYID/2" -> writer.writeBulk(computeRedisId(localNode));
      case "KEYSLOT/3" -> writer.writeInteger(Slots.computeSlot(arguments.copyBytes(2)));
      default ->
          throw UnsupportedCommands.createSubcommandError(
              arguments, "SLOTS, SHARDS, NODES, INFO, MYID and KEYSLOT");
    }
  }

  void executeTopology() {
    refreshTopology();
    if (arguments.getCount() > 2) {
      throw CommandType.TOPOLOGY.createArityError();
    }
    String viewerRegion = arguments.getCount() == 2 ? arguments.getText(1) : localNode.region();
    if (!topology.regions().contains(viewerRegion)) {
      throw new CommandException(
          "region is %s; the regions are %s".formatted(arguments.quoteText(1), topology.regions()));
    }
    writer.writeArrayHeader(5);
    writer.writeBulk(topology.clusterId());
    writer.writeInteger(topology.topologyVersion());
    writer.writeBulk(viewerRegion);
    writer.writeArrayHeader(topology.regions().size());
    topology.regions().forEach(writer::writeBulk);
    List<List<Node>> nodesByRegion =
        topology.regions().stream().map(topology::getRegionNodes).toList();
    writer.writeArrayHeader(regionNodes.size());
    for (Node regionNode : regionNodes) {
      writer.writeArrayHeader(2);
      writer.writeArrayHeader(getSlots(regionNode).size());
      for (SlotRange range : getSlots(regionNode)) {
        writer.writeArrayHeader(2);
        writeRange(range);
      }
      writer.writeArrayHeader(topology.regions().size());
      for (List<Node> nodes : nodesByRegion) {
        Node replica = nodes.get(regionNode.shard());
        writer.writeArrayHeader(4);
        writer.writeBulk(replica.id());
        writer.writeBulk(replica.region());
        writeAddress(replica.getAddress(viewerRegion));
      }
    }
  }

  private void writeSlots() {
    writer.writeArrayHeader(regionNodes.stream().mapToInt(node -> getSlots(node).size()).sum());
    for (Node node : regionNodes) {
      for (SlotRange range : getSlots(node)) {
        writer.writeArrayHeader(3);
        writeRange(range);
        writer.writeArrayHeader(3);
        writeAddress(node.getAddress(node.region()));
        writer.writeBulk(computeRedisId(node));
      }
    }
  }

  private void writeShards() {
    writer.writeArrayHeader(regionNodes.size());
    for (Node node : regionNodes) {
      Address address = node.getAddress(node.region());
      writer.writeMapHeader(2);
      writer.writeBulk("slots");
      writer.writeArrayHeader(2 * getSlots(node).size());
      getSlots(node).forEach(this::writeRange);
      writer.writeBulk("nodes");
      writer.writeArrayHeader(1);
      writer.writeMapHeader(7);
      List.of("id", computeRedisId(node), "port").forEach(writer::writeBulk);
      writer.writeInteger(address.port());
      List.of("ip", address.host(), "endpoint", address.host()).forEach(writer::writeBulk);
      List.of("role", "master", "health", "online").forEach(writer::writeBulk);
      writer.writeBulk("replication-offset");
      writer.writeInteger(0);
    }
  }

  private void writeNodes() {
    StringBuilder text = new StringBuilder();
    for (Node node : regionNodes) {
      Address address = node.getAddress(node.region());
      text.append(computeRedisId(node)).append(' ').append(address.host()).append(':');
      text.append(address.port()).append('@').append(node.getPeerAddress(node.region()).port());
      text.append(node.equals(localNode) ? " myself,master" : " master");
      text.append(" - 0 0 ").append(topology.topologyVersion()).append(" connected");
      for (SlotRange range : getSlots(node)) {
        text.append(' ').append(range.first()).append('-').append(range.last());
      }
      text.append('\n');
    }
    writer.writeVerbatim(text.toString());
  }

  /** The state is always ok: a node forwards around any replica that is down. */
  private void writeInfo() {
    writer.writeVerbatim(
        String.join(
            "\r\n",
            "cluster_state:ok",
            "cluster_slots_assigned:" + Slots.SLOT_COUNT,
            "cluster_slots_ok:" + Slots.SLOT_COUNT,
            "cluster_slots_pfail:0",
            "cluster_slots_fail:0",
            "cluster_known_nodes:" + regionNodes.size(),
            "cluster_size:" + regionNodes.size(),
            "cluster_current_epoch:" + topology.topologyVersion(),
            "cluster_my_epoch:" + topology.topologyVersion(),
            ""));
  }

  private List<SlotRange> getSlots(Node node) {
    return topology.shards().get(node.shard()).slots();
  }

  private void writeRange(SlotRange range) {
    writer.writeInteger(range.first());
    writer.writeInteger(range.last());
  }

  private void writeAddress(Address address) {
    writer.writeBulk(address.host());
    writer.writeInteger(address.port());
  }

  /** Redis clients expect a node id of 40 hex digits. */
  private String computeRedisId(Node node) {
    byte[] name = (topology.clusterId() + "/" + node.id()).getBytes(StandardCharsets.UTF_8);
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(name);
      return HexFormat.of().formatHex(digest, 0, REDIS_NODE_ID_BYTES);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java platform has SHA-256", exception);
    }
  }
}
