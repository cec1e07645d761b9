package dev.currant.bench.scenario;

import dev.currant.cluster.link.LinkSettings;
import dev.currant.protocol.Slots;
import dev.currant.server.config.Topology;
import java.util.ArrayList;
import java.util.List;

/** Parses the entries of {@code faults}. */
final class FaultParser {
  private static final List<Fault.Kind> DRAWN_KINDS =
      List.of(
          Fault.Kind.KILL,
          Fault.Kind.PAUSE,
          Fault.Kind.WIPE,
          Fault.Kind.RESTORE,
          Fault.Kind.LINK,
          Fault.Kind.CUT);

  private final Scenario base;
  private final List<String> regions;

  FaultParser(Scenario base) {
    this.base = base;
    this.regions = base.cluster().listRegions();
  }

  Fault parseFault(Fields fields) {
    Fault.Kind kind = fields.getConstant("kind", List.of(Fault.Kind.values()));
    double start = ScenarioParser.parseStartSeconds(fields, 0, base);
    double defaultDuration =
        switch (kind) {
          case KILL, WIPE, RESTORE, RESTART, ROLLING_RESTART, ROLLING_UPGRADE, SEQUENCE, RESHARD ->
              0;
          case PAUSE,
              SLOW_DISK,
              STARVE,
              REPEATED_PAUSE,
              LINK,
              CUT,
              RANDOM,
              DECLARED,
              READING_REGION ->
              base.durationSeconds() - start;
        };
    double duration =
        kind == Fault.Kind.SEQUENCE || kind == Fault.Kind.RESHARD
            ? 0
            : fields.getNumber("duration_s", defaultDuration, 0, ScenarioParser.MAX_SECONDS);
    Fault fault =
        switch (kind) {
          case KILL, PAUSE, WIPE, RESTORE, RESTART, SLOW_DISK, STARVE, REPEATED_PAUSE ->
              parseNodeFault(
                  fields, kind, start, duration, fields.getBoolean("until_bulk_ends", false));
          case ROLLING_RESTART -> parseRestarts(fields, start, duration);
          case ROLLING_UPGRADE -> new Fault.Upgrade(start, parseRestarts(fields, start, duration));
          case SEQUENCE -> new Fault.Sequence(start, parseGapSeconds(fields), parseSteps(fields));
          case RESHARD ->
              new Fault.Reshard(start, parseGapSeconds(fields), parseShardCounts(fields));
          case READING_REGION ->
              new Fault.ReadingRegion(
                  start,
                  duration,
                  base.cluster().listVotingRegions().size()
                      + fields.getWordIndex("region", base.cluster().listEmptyRegions()),
                  fields.getInteger("copies", 1, 1, Topology.MAX_COPY_INDEX));
          case LINK, CUT -> parseLinkFault(fields, kind, start, duration);
          case RANDOM ->
              new Fault.Drawn(
                  start,
                  duration,
                  fields
                      .getWordIndexes(
                          "kinds", DRAWN_KINDS.stream().map(Fields::formatWord).toList())
                      .stream()
                      .map(DRAWN_KINDS::get)
                      .toList(),
                  fields.getNumber("mean_gap_s", 10, 0.1, ScenarioParser.MAX_SECONDS),
                  fields.getNumber("max_fault_s", 10, 0.1, ScenarioParser.MAX_SECONDS),
                  fields.getInteger("concurrency", 1, 1, 16));
          case DECLARED ->
              new Fault.Declared(
                  start,
                  duration,
                  fields.hasField("node")
                      ? parseNodeFault(fields, kind, start, duration, false)
                      : null);
        };
    fields.rejectUnknownFields();
    boolean losesDisk =
        kind == Fault.Kind.WIPE || kind == Fault.Kind.RESTORE || kind == Fault.Kind.RANDOM;
    if (losesDisk && base.getWriteQuorum() < 2) {
      throw fields.createError("kind", "needs a write_quorum of at least 2");
    }
    return fault;
  }

  private Fault.Sequence parseRestarts(Fields fields, double start, double duration) {
    return new Fault.Sequence(
        start,
        parseGapSeconds(fields),
        base.listNodePositions().stream()
            .map(node -> createNodeFault(Fault.Kind.RESTART, start, duration, node, false))
            .toList());
  }

  private static double parseGapSeconds(Fields fields) {
    return fields.getNumber("gap_s", 0, 0, ScenarioParser.MAX_SECONDS);
  }

  private static List<Integer> parseShardCounts(Fields fields) {
    fields.requireField("shards");
    List<Double> counts = fields.getNumbers("shards", List.of(), 1, Slots.SLOT_COUNT);
    if (counts.stream().anyMatch(count -> count % 1 != 0)) {
      throw fields.createError("shards", "must list whole numbers");
    }
    return counts.stream().map(Double::intValue).toList();
  }

  private List<Fault.OfNode> parseSteps(Fields fields) {
    fields.requireField("faults");
    List<Fault.OfNode> steps = new ArrayList<>();
    for (Fields stepFields : fields.getMappings("faults")) {
      if (!(parseFault(stepFields) instanceof Fault.OfNode step)) {
        throw stepFields.createError("kind", "must be a fault of one node inside a sequence");
      }
      steps.add(step);
    }
    return steps;
  }

  private Fault.OfNode parseNodeFault(
      Fields fields, Fault.Kind kind, double start, double duration, boolean lastsUntilBulkEnds) {
    List<Topology.Position> nodes = base.listNodePositions();
    int nodeIndex =
        fields.getWordIndex("node", nodes.stream().map(Topology.Position::formatNodeId).toList());
    return createNodeFault(kind, start, duration, nodes.get(nodeIndex), lastsUntilBulkEnds);
  }

  private Fault.OfNode createNodeFault(
      Fault.Kind kind,
      double start,
      double duration,
      Topology.Position node,
      boolean lastsUntilBulkEnds) {
    return new Fault.OfNode(
        kind,
        start,
        duration,
        regions.indexOf(node.region()),
        node.shard(),
        node.copyIndex(),
        lastsUntilBulkEnds);
  }

  private Fault.OfLink parseLinkFault(
      Fields fields, Fault.Kind kind, double start, double duration) {
    fields.requireField("regions");
    List<Integer> pair = fields.getWordIndexes("regions", regions);
    if (pair.size() != 2) {
      throw fields.createError("regions", "must name two different regions, as in [a, c]");
    }
    LinkSettings link =
        base.cluster().listDirectedLinks().stream()
            .filter(
                directed ->
                    directed.hasDirection(regions.get(pair.get(0)), regions.get(pair.get(1))))
            .findFirst()
            .orElseThrow()
            .settings();
    LinkSettings changed =
        kind == Fault.Kind.CUT
            ? link.withCut(true)
            : ScenarioParser.parseImpairments(fields, link)
                .withRttMs(fields.getNumber("rtt_ms", link.rttMs(), 0, 10_000));
    return new Fault.OfLink(start, duration, pair, changed);
  }
}
