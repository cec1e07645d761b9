package dev.currant.server.config;

import static dev.currant.server.config.JsonFields.parseInteger;
import static dev.currant.server.config.JsonFields.parseList;
import static dev.currant.server.config.JsonFields.parseLong;
import static dev.currant.server.config.JsonFields.removeField;
import static dev.currant.server.config.JsonFields.requireFields;

import dev.currant.core.move.SlotMove;
import dev.currant.server.config.ReshardState.MovedRange;
import dev.currant.server.config.Topology.SlotRange;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The field {@code resharding} of a topology file. */
final class ReshardStateJson {
  private ReshardStateJson() {}

  static void putState(ObjectNode json, ReshardState state) {
    json.put("ballot", state.ballot()).put("applied_step", state.appliedStep());
    ReshardStep proposal = state.proposal();
    if (proposal != null) {
      putStep(json.putObject("proposal"), proposal);
    }
    putMoves(json.putArray("active_moves"), state.activeMoves());
    ArrayNode ranges = json.putArray("moved_ranges");
    for (MovedRange range : state.movedRanges()) {
      ObjectNode item = ranges.addObject();
      TopologyFile.putSlotRange(item.putArray("slots"), range.slots());
      item.put("epoch", range.epoch())
          .put("previous_epoch", range.previousEpoch())
          .put("previous_shard", range.previousShard())
          .put("initial_shard", range.initialShard());
    }
  }

  static ReshardState parseState(JsonNode json) {
    JsonNode proposal = removeField(json, "proposal");
    requireFields(json, "resharding", "ballot", "applied_step", "active_moves", "moved_ranges");
    int appliedStep = parseInteger(json.get("applied_step"), "applied_step");
    return new ReshardState(
        parseLong(json.get("ballot"), "ballot"),
        proposal == null ? null : parseStep(proposal),
        appliedStep,
        parseList(json.get("active_moves"), "active_moves", move -> parseMove(move, appliedStep)),
        parseList(json.get("moved_ranges"), "moved_ranges", ReshardStateJson::parseMovedRange));
  }

  private static void putStep(ObjectNode json, ReshardStep step) {
    json.put("number", step.number())
        .put("ballot", step.ballot())
        .put("shard_count", step.shardCount());
    ArrayNode nodes = json.putArray("added_nodes");
    step.addedNodes().forEach(node -> TopologyFile.putNode(nodes.addObject(), node));
    putMoves(json.putArray("moves"), step.moves());
  }

  private static void putMoves(ArrayNode json, List<SlotMove> moves) {
    for (SlotMove move : moves) {
      ObjectNode item = json.addObject();
      TopologyFile.putSlots(item, SlotRange.listRanges(move.slots()));
      item.put("source", move.sourceShard()).put("destination", move.destinationShard());
    }
  }

  private static ReshardStep parseStep(JsonNode json) {
    requireFields(json, "proposal", "number", "ballot", "shard_count", "added_nodes", "moves");
    int number = parseInteger(json.get("number"), "number");
    return new ReshardStep(
        number,
        parseLong(json.get("ballot"), "ballot"),
        parseInteger(json.get("shard_count"), "shard_count"),
        parseList(json.get("added_nodes"), "added_nodes", TopologyFile::parseNode),
        parseList(json.get("moves"), "moves", move -> parseMove(move, number)));
  }

  private static SlotMove parseMove(JsonNode json, int epoch) {
    requireFields(json, "a move", "slots", "source", "destination");
    List<SlotRange> ranges = TopologyFile.parseSlots(json);
    ranges.forEach(TopologyValidator::validateRange);
    return new SlotMove(
        epoch,
        parseInteger(json.get("source"), "source"),
        parseInteger(json.get("destination"), "destination"),
        SlotRange.buildSlotSet(ranges));
  }

  private static MovedRange parseMovedRange(JsonNode json) {
    requireFields(
        json,
        "a moved range",
        "slots",
        "epoch",
        "previous_epoch",
        "previous_shard",
        "initial_shard");
    return new MovedRange(
        TopologyFile.parseSlotRange(json.get("slots")),
        parseInteger(json.get("epoch"), "epoch"),
        parseInteger(json.get("previous_epoch"), "previous_epoch"),
        parseInteger(json.get("previous_shard"), "previous_shard"),
        parseInteger(json.get("initial_shard"), "initial_shard"));
  }
}
