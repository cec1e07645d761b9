package dev.currant.bench.scenario;

import dev.currant.cluster.ClusterSpec;
import dev.currant.cluster.link.LinkSettings;
import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import dev.currant.server.config.ReadingRegions;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Reads and validates scenario files. */
public final class ScenarioParser {
  /** Bounds every time in a scenario: one week. */
  static final double MAX_SECONDS = 604_800;

  static final int MAX_KEY_COUNT = 500_000_000;

  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private ScenarioParser() {}

  /** Throws an {@link IllegalArgumentException} that names the file and the field in error. */
  public static Scenario readScenario(Path file, Overrides overrides) throws IOException {
    if (Files.isDirectory(file) || Files.size(file) > MAX_FILE_BYTES) {
      throw new IllegalArgumentException(
          file + " must be a YAML file of at most " + MAX_FILE_BYTES + " bytes");
    }
    try {
      return parseScenario(Files.readString(file), overrides);
    } catch (CharacterCodingException exception) {
      throw new IllegalArgumentException(file + " is not UTF-8 text", exception);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
    }
  }

  public static Scenario parseScenario(String text, Overrides overrides) {
    Fields root =
        overrides.applyOverrides(Overrides.Section.TOP_LEVEL, new Fields("", parseYaml(text)));
    Fields clusterFields = root.getMapping("cluster");
    ClusterSpec cluster = parseCluster(clusterFields, overrides);
    List<Integer> readReplicaRegions =
        clusterFields.getWordIndexes("read_replica_regions", cluster.listVotingRegions());
    clusterFields.rejectUnknownFields();
    Scenario.Catalog catalog =
        parseCatalog(
            overrides.applyOverrides(Overrides.Section.CATALOG, root.getMapping("catalog")));
    // The traffic and the faults are validated against everything else.
    Scenario base =
        new Scenario(
            cluster,
            readReplicaRegions,
            catalog,
            root.getNumber("warm_up_s", 20, 0, MAX_SECONDS),
            root.getNumber("duration_s", 60, 1, MAX_SECONDS),
            List.of(),
            List.of(),
            root.getBoolean("compare_replicas", false),
            root.getInteger("near_cache_mb", 0, 0, 1 << 20),
            root.getOptionalConstant("stock_routing", StockRouting.SHARD),
            parseLimits(
                overrides.applyOverrides(Overrides.Section.LIMITS, root.getMapping("limits"))));
    if (base.stockRouting() == StockRouting.READ_REPLICA
        && IntStream.range(0, cluster.listRegions().size())
            .anyMatch(regionIndex -> base.countReadReplicas(regionIndex) == 0)) {
      throw root.createError("stock_routing", "is read_replica, which needs one in every region");
    }
    TrafficParser trafficParser =
        new TrafficParser(
            base,
            root.getNumbers("confidence", TrafficParser.PLAIN_CONFIDENCES, 0, 1),
            root.getOptionalConstant("client", ClientMode.JAVA));
    List<Fields> trafficFields = root.getMappings("traffic");
    List<Fault> faults =
        root.getMappings("faults").stream().map(new FaultParser(base)::parseFault).toList();
    root.rejectUnknownFields();
    root.requireField("traffic");
    overrides.applyOverrides(Overrides.Section.MAIN_TRAFFIC, trafficFields.getFirst());
    return new Scenario(
        cluster,
        readReplicaRegions,
        catalog,
        base.warmUpSeconds(),
        base.durationSeconds(),
        trafficParser.parseEntries(trafficFields),
        faults,
        base.comparesReplicas(),
        base.nearCacheMegabytes(),
        base.stockRouting(),
        base.limits());
  }

  /** Reads the fields that describe a link, other than its round trip. */
  static LinkSettings parseImpairments(Fields fields, LinkSettings link) {
    return link.withJitterMs(fields.getNumber("jitter_ms", link.jitterMs(), 0, 10_000))
        .withLossPercent(fields.getNumber("loss_percent", link.lossPercent(), 0, 100))
        .withLossBurstPackets(
            fields.getNumber("loss_burst_packets", link.lossBurstPackets(), 1, 10_000))
        .withBandwidthMbit(fields.getNumber("bandwidth_mbit", link.bandwidthMbit(), 0, 1_000_000));
  }

  /** Reads {@code start_s}, which must lie within the run. */
  static double parseStartSeconds(Fields fields, double defaultValue, Scenario base) {
    double startSeconds = fields.getNumber("start_s", defaultValue, 0, MAX_SECONDS);
    if (startSeconds >= base.durationSeconds()) {
      throw fields.createError(
          "start_s",
          "is %s; it must be below the scenario's duration_s, %s"
              .formatted(startSeconds, base.durationSeconds()));
    }
    return startSeconds;
  }

  private static JsonNode parseYaml(String text) {
    try {
      return MAPPER.readTree(text.replace('\u00A0', ' '));
    } catch (JacksonException exception) {
      String line =
          exception.getLocation() == null
              ? ""
              : " near line " + exception.getLocation().getLineNr();
      throw new IllegalArgumentException(
          "invalid YAML" + line + ": " + exception.getOriginalMessage(), exception);
    }
  }

  private static ClusterSpec parseCluster(Fields fields, Overrides overrides) {
    overrides.applyOverrides(Overrides.Section.CLUSTER, fields);
    Fields settings =
        overrides.applyOverrides(Overrides.Section.SETTINGS, fields.getMapping("settings"));
    ClusterSpec spec = ClusterSpec.DEFAULT;
    spec =
        spec.withRttMs(
                fields.getNumbers(
                    "rtt_ms", spec.links().stream().map(LinkSettings::rttMs).toList(), 0, 10_000))
            .withLinks(link -> parseImpairments(fields, link))
            .withShardCount(fields.getInteger("shards", 2, 1, Slots.SLOT_COUNT))
            .withReadReplicaCount(fields.getInteger("read_replicas", 0, 0, 2))
            .withEmptyRegionCount(
                fields.getInteger("empty_regions", 0, 0, ReadingRegions.MAX_REGION_COUNT))
            .withBasePort(fields.getInteger("base_port", Scenario.DEFAULT_BASE_PORT, 1, 65_535))
            .withSettings(settings.getAllTexts());
    return spec;
  }

  private static Scenario.Catalog parseCatalog(Fields fields) {
    ValueFormat format = fields.getOptionalConstant("value_format", ValueFormat.RANDOM);
    int minValueBytes =
        fields.getInteger("min_value_bytes", 100, format.minValueBytes, Limits.MAX_VALUE_BYTES);
    var catalog =
        new Scenario.Catalog(
            fields.getInteger("keys", 1_000_000, 1, MAX_KEY_COUNT),
            minValueBytes,
            fields.getInteger(
                "max_value_bytes",
                Math.max(300, minValueBytes),
                minValueBytes,
                Limits.MAX_VALUE_BYTES),
            format);
    fields.rejectUnknownFields();
    return catalog;
  }

  private static Map<Limit, Double> parseLimits(Fields fields) {
    Map<Limit, Double> limits = new EnumMap<>(Limit.class);
    for (Limit limit : Limit.values()) {
      if (!fields.getText(limit.getFieldName(), "").equalsIgnoreCase("off")) {
        limits.put(limit, fields.getNumber(limit.getFieldName(), limit.defaultValue, 0, 1e9));
      }
    }
    limits.values().removeIf(value -> value.isNaN());
    fields.rejectUnknownFields();
    return limits;
  }
}
