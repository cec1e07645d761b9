package dev.currant.cli;

import dev.currant.cluster.link.DirectedLink;
import dev.currant.cluster.link.LinkSettings;
import dev.currant.cluster.status.NodeState;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.server.config.Topology;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Prints the state of nodes, shards and links as aligned columns. */
final class StatusTables {
  private static final String CATCH_UP_FIELD_PREFIX = "catch_up_";

  private static final List<String> MOVE_FIELDS = List.of("move_phase", "move_copied_slots");

  record NodeRow(NodeStatus status, String address, String pid) {}

  private StatusTables() {}

  static void printNodes(List<NodeRow> nodes, PrintWriter output) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "ADDRESS", "PID", "STATE", "RELEASE", "LEVEL", "DETAIL"));
    for (NodeRow node : nodes) {
      NodeStatus status = node.status();
      String state = status.state().name().toLowerCase(Locale.ROOT);
      rows.add(
          List.of(
              status.nodeId(),
              node.address(),
              node.pid(),
              state,
              status.info().getOrDefault("currant_version", "-").replaceFirst("\\+.*", ""),
              status.info().getOrDefault("feature_level", "-"),
              formatDetail(status)));
    }
    printTable(rows, output);
  }

  static void printShards(Topology topology, PrintWriter output) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SHARD", "SLOTS", "RANGES"));
    for (Topology.Shard shard : topology.shards()) {
      StringJoiner ranges = new StringJoiner(" ");
      shard.slots().forEach(range -> ranges.add(range.first() + "-" + range.last()));
      rows.add(
          List.of(
              Integer.toString(rows.size() - 1),
              Integer.toString(Topology.SlotRange.countSlots(shard.slots())),
              ranges.toString()));
    }
    printTable(rows, output);
  }

  static void printLinks(List<DirectedLink> links, PrintWriter output) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("LINK", "RTT_MS", "JITTER_MS", "LOSS_%", "BURST", "MBIT", "TCP", "STATE"));
    for (DirectedLink link : links) {
      LinkSettings settings = link.settings();
      boolean isSymmetric =
          links.contains(new DirectedLink(link.destination(), link.source(), settings));
      if (isSymmetric && link.source().compareTo(link.destination()) > 0) {
        continue;
      }
      rows.add(
          List.of(
              link.source() + (isSymmetric ? "<->" : "->") + link.destination(),
              formatNumber(settings.rttMs()),
              formatNumber(settings.jitterMs()),
              formatNumber(settings.lossPercent()),
              formatNumber(settings.lossBurstPackets()),
              settings.bandwidthMbit() == 0 ? "-" : formatNumber(settings.bandwidthMbit()),
              settings.congestionControl().name().toLowerCase(Locale.ROOT),
              settings.cut() ? "cut" : "up"));
    }
    printTable(rows, output);
  }

  static String formatDetail(NodeStatus status) {
    StringJoiner detail = new StringJoiner(" ").add(status.detail());
    if (status.state() == NodeState.LOADING) {
      status.info().entrySet().stream()
          .filter(field -> field.getKey().startsWith(CATCH_UP_FIELD_PREFIX))
          .forEach(field -> detail.add(field.toString().substring(CATCH_UP_FIELD_PREFIX.length())));
    }
    String movingCount = status.info().getOrDefault("moving_slots", "0");
    if (!movingCount.equals("0")) {
      detail.add("moving_slots=" + movingCount);
      status.info().entrySet().stream()
          .filter(field -> MOVE_FIELDS.contains(field.getKey()))
          .forEach(field -> detail.add(field.toString()));
    } else if ("0".equals(status.info().get("slots"))) {
      detail.add("no slots");
    }
    return detail.toString().strip();
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  /** Replaces control characters, since some cells hold text from the network. */
  static void printTable(List<List<String>> rows, PrintWriter output) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column).replaceAll("\\p{Cc}", "?");
        line.append(cell).repeat(' ', widths[column] - cell.length() + 2);
      }
      output.println(line.toString().stripTrailing());
    }
  }
}
