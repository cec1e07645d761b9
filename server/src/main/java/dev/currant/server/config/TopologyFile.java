package dev.currant.server.config;

import static dev.currant.server.config.JsonFields.parseInteger;
import static dev.currant.server.config.JsonFields.parseList;
import static dev.currant.server.config.JsonFields.parseString;
import static dev.currant.server.config.JsonFields.removeField;
import static dev.currant.server.config.JsonFields.removeOptionalInteger;
import static dev.currant.server.config.JsonFields.requireFields;
import static dev.currant.server.config.JsonFields.requireType;

import dev.currant.server.config.Topology.Node;
import dev.currant.server.config.Topology.Shard;
import dev.currant.server.config.Topology.SlotRange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of a {@link Topology}. */
public final class TopologyFile {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private TopologyFile() {}

  /** Reads and validates {@code file}, or throws {@link ConfigException}. */
  public static Topology readTopology(Path file) {
    return parseTopology(ConfigText.readNormalizedText(file), file.toString());
  }

  /** Validates {@code text}, or throws a {@link ConfigException} that names {@code source}. */
  public static Topology parseTopology(String text, String source) {
    try {
      return parseTopology(MAPPER.readTree(text));
    } catch (JacksonException exception) {
      String position =
          exception.getLocation() == null ? "" : " line " + exception.getLocation().getLineNr();
      throw new ConfigException(
          "%s%s: invalid JSON: %s".formatted(source, position, exception.getOriginalMessage()),
          exception);
    } catch (ConfigException exception) {
      throw new ConfigException(source + ": " + exception.getMessage(), exception);
    }
  }

  /** Replaces {@code file} atomically. */
  public static void writeTopology(Topology topology, Path file) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporaryFile, formatTopology(topology));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  public static String formatTopology(Topology topology) {
    return encodeTopology(topology).toPrettyString() + "\n";
  }

  /** Adds a checksum, for the copies that a node stores and later passes on to the others. */
  public static String formatWithChecksum(Topology topology) {
    ObjectNode root = encodeTopology(topology);
    return root.put("checksum", computeChecksum(root)).toPrettyString() + "\n";
  }

  private static String computeChecksum(JsonNode json) {
    CRC32C checksum = new CRC32C();
    checksum.update(json.toString().getBytes(StandardCharsets.UTF_8));
    return Long.toHexString(checksum.getValue());
  }

  private static ObjectNode encodeTopology(Topology topology) {
    ObjectNode root = MAPPER.createObjectNode();
    root.put("cluster_id", topology.clusterId());
    root.put("topology_version", topology.topologyVersion());
    topology.regions().forEach(root.putArray("regions")::add);
    topology.readingRegions().forEach(name -> root.withArrayProperty("reading_regions").add(name));
    ArrayNode shards = root.putArray("shards");
    for (Shard shard : topology.shards()) {
      ObjectNode json = shards.addObject();
      putSlots(json, shard.slots());
      putOptionalInteger(json, "added_step", shard.addedStep());
    }
    ArrayNode nodes = root.putArray("nodes");
    topology.nodes().forEach(node -> putNode(nodes.addObject(), node));
    for (Node node : topology.readReplicaEntries()) {
      putNode(root.withArrayProperty("read_replicas").addObject(), node);
    }
    if (!topology.resharding().equals(ReshardState.INITIAL)) {
      ReshardStateJson.putState(root.putObject("resharding"), topology.resharding());
    }
    return root;
  }

  static void putSlots(ObjectNode json, List<SlotRange> ranges) {
    ArrayNode slots = json.putArray("slots");
    ranges.forEach(range -> putSlotRange(slots.addArray(), range));
  }

  static void putSlotRange(ArrayNode json, SlotRange range) {
    json.add(range.first()).add(range.last());
  }

  static void putNode(ObjectNode json, Node node) {
    json.put("id", node.id()).put("region", node.region()).put("shard", node.shard());
    putOptionalInteger(json, "copy_index", node.copyIndex());
    putAddresses(json.putObject("addresses"), node.addresses());
    putAddresses(json.putObject("peer_addresses"), node.peerAddresses());
    putOptionalInteger(json, "joined_version", node.joinedVersion());
    putOptionalInteger(json, "removed_version", node.removedVersion());
  }

  private static void putOptionalInteger(ObjectNode json, String name, long value) {
    if (value != 0) {
      json.put(name, value);
    }
  }

  private static void putAddresses(ObjectNode json, Map<String, Address> addresses) {
    new TreeMap<>(addresses).forEach((region, address) -> json.put(region, address.toString()));
  }

  private static Topology parseTopology(JsonNode json) {
    JsonNode checksum = removeField(json, "checksum");
    if (checksum != null && !parseString(checksum, "checksum").equals(computeChecksum(json))) {
      throw new ConfigException("the content does not match its checksum, so the file is damaged");
    }
    JsonNode readReplicas = removeField(json, "read_replicas");
    JsonNode resharding = removeField(json, "resharding");
    JsonNode readingRegions = removeField(json, "reading_regions");
    List<String> declaredNames =
        readingRegions == null ? List.of() : parseRegions(readingRegions, "reading_regions");
    requireFields(
        json, "the topology", "cluster_id", "topology_version", "regions", "shards", "nodes");
    Topology topology =
        new Topology(
            parseString(json.get("cluster_id"), "cluster_id"),
            parseInteger(json.get("topology_version"), "topology_version"),
            parseRegions(json.get("regions"), "regions"),
            declaredNames,
            parseList(json.get("shards"), "shards", TopologyFile::parseShard),
            parseList(json.get("nodes"), "nodes", TopologyFile::parseNode),
            readReplicas == null
                ? List.of()
                : parseList(readReplicas, "read_replicas", TopologyFile::parseNode),
            resharding == null ? ReshardState.INITIAL : ReshardStateJson.parseState(resharding));
    for (Node node : topology.readReplicaEntries()) {
      if (!topology.hasVoters(node.region()) && !declaredNames.contains(node.region())) {
        throw new ConfigException(
            "read replica '%s' names the region '%s', which is in neither regions nor reading_regions"
                .formatted(node.id(), node.region()));
      }
    }
    return topology;
  }

  private static List<String> parseRegions(JsonNode json, String fieldName) {
    return parseList(json, fieldName, region -> parseString(region, "a region"));
  }

  private static Shard parseShard(JsonNode json) {
    int addedStep = removeOptionalInteger(json, "added_step");
    requireFields(json, "a shard", "slots");
    return new Shard(parseSlots(json), addedStep);
  }

  static List<SlotRange> parseSlots(JsonNode json) {
    return parseList(json.get("slots"), "slots", TopologyFile::parseSlotRange);
  }

  static SlotRange parseSlotRange(JsonNode json) {
    requireType(json.isArray() && json.size() == 2, json, "a slot range", "[first, last]");
    return new SlotRange(parseInteger(json.get(0), "a slot"), parseInteger(json.get(1), "a slot"));
  }

  static Node parseNode(JsonNode json) {
    int joinedVersion = removeOptionalInteger(json, "joined_version");
    int copyIndex = removeOptionalInteger(json, "copy_index");
    int removedVersion = removeOptionalInteger(json, "removed_version");
    requireFields(json, "a node", "id", "region", "shard", "addresses", "peer_addresses");
    return new Node(
        parseString(json.get("id"), "id"),
        parseString(json.get("region"), "region"),
        parseInteger(json.get("shard"), "shard"),
        parseAddresses(json.get("addresses"), "addresses"),
        parseAddresses(json.get("peer_addresses"), "peer_addresses"),
        joinedVersion,
        copyIndex,
        removedVersion);
  }

  private static Map<String, Address> parseAddresses(JsonNode json, String name) {
    requireType(json.isObject(), json, name, "an object");
    Map<String, Address> addresses = new HashMap<>();
    json.forEachEntry(
        (region, text) ->
            addresses.put(region, Address.parseAddress(parseString(text, "an address"))));
    return addresses;
  }
}
